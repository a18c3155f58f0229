package org.harbinger.transfer;

import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.harbinger.api.Refusal;
import org.jspecify.annotations.Nullable;

/** Reads numbers and flags as people and spreadsheets spell them. A blank is never zero. */
final class Numbers {
    private static final Set<String> BLANKS =
            Set.of("", "-", "--", "–", "—", "?", "na", "n/a", "#n/a", "nan", "null", "none", "\\n");
    private static final Set<String> PLACEHOLDERS =
            Set.of("tba", "tbc", "tbd", "todo", "unknown", "missing", "pending");
    private static final Pattern PLAIN = Pattern.compile("[+-]?(\\d++[.]?\\d*+|[.]\\d++)([eE][+-]?\\d{1,3})?");
    private static final Pattern BRACKETED = Pattern.compile("\\((.*)\\)");
    private static final Pattern HEMISPHERE = Pattern.compile("([\\d.,]++)\\h*+°?\\h*+([NSEW]?)");
    private static final Pattern GROUPED =
            Pattern.compile("([+-]?[1-9]\\d{0,2}([.,'’\\h])\\d{3}(?:\\2\\d{3}){0,5})(?:(?!\\2)[.,](\\d*+))?");
    private static final Pattern EITHER_WAY = Pattern.compile("[+-]?[1-9]\\d{0,2}[.,]\\d{3}");

    private Numbers() {}

    static boolean isBlank(String text) {
        return text.length() <= 4 && BLANKS.contains(text.strip().toLowerCase(Locale.ROOT));
    }

    /** Whether a word stands in for a number that is not known yet. */
    static boolean isPlaceholder(String text) {
        return PLACEHOLDERS.contains(text.strip().toLowerCase(Locale.ROOT));
    }

    static boolean isPlain(String text) {
        return PLAIN.matcher(text.strip().replace(',', '.')).matches();
    }

    /** Degrees never reach a thousand, so a comma can only be the decimal mark. */
    static double degrees(Column column, String text) {
        if (PLAIN.matcher(text).matches()) {
            return Double.parseDouble(text);
        }
        Matcher parts = HEMISPHERE.matcher(text.strip());
        if (!parts.matches()) {
            return decimal(column, text.replace("°", ""));
        }
        String side = parts.group(2);
        Refusal.require(
                (column == Column.LAT ? "NS" : "EW").contains(side),
                column.key(),
                "names the other axis; lat and lon look swapped");
        return decimal(column, parts.group(1)) * (side.equals("S") || side.equals("W") ? -1 : 1);
    }

    /** Null for a blank. A count has no fraction, so 1.234 can only be grouped, while 1.000 may also be one. */
    static @Nullable Integer count(Column column, String text) {
        if (isBlank(text)) {
            return null;
        }
        Refusal.require(
                !(text.endsWith(".000") && EITHER_WAY.matcher(text).matches()),
                column.key(),
                "may be units or thousands; write it in digits alone");
        double number = grouped(column, text);
        Refusal.require(number == (int) number, column.key(), "must be a whole number");
        return (int) number;
    }

    /** A reading, which may have both thousands and a fraction. */
    static double value(Row row, @Nullable Character decimalMark) {
        String text = row.text(Column.VALUE).strip();
        Refusal.require(!isBlank(text), "value", "is missing");
        if (!EITHER_WAY.matcher(text).matches()) {
            return grouped(Column.VALUE, text);
        }
        char mark = text.charAt(text.length() - 4);
        if (decimalMark == null && (mark == ',' || row.pointMayGroup())) {
            throw new BadFile(
                    row.line(),
                    "the value " + text
                            + " may have a fraction or thousands; give --decimal-mark . or --decimal-mark ,");
        }
        return decimalMark == null || decimalMark == mark ? decimal(Column.VALUE, text) : grouped(Column.VALUE, text);
    }

    /** Null for a blank. */
    static @Nullable Boolean flag(String name, String text) {
        if (isBlank(text)) {
            return null;
        }
        return switch (text.strip().toLowerCase(Locale.ROOT)) {
            case "true", "t", "yes", "y", "1", "1.0", "wahr", "vrai", "verdadero" -> true;
            case "false", "f", "no", "n", "0", "0.0", "falsch", "faux", "falso" -> false;
            default -> throw Refusal.invalid(name, "must be true or false");
        };
    }

    private static double grouped(Column column, String text) {
        Matcher parts = GROUPED.matcher(text.strip());
        if (!parts.matches()) {
            return decimal(column, text);
        }
        return decimal(
                column,
                parts.group(1).replace(parts.group(2), "") + "." + Objects.requireNonNullElse(parts.group(3), ""));
    }

    private static double decimal(Column column, String text) {
        String plain = text.strip().replace(',', '.').replace('−', '-');
        Matcher accounting = BRACKETED.matcher(plain);
        plain = accounting.matches() ? "-" + accounting.group(1) : plain;
        Refusal.require(PLAIN.matcher(plain).matches(), column.key(), "is not a number");
        return Double.parseDouble(plain);
    }
}

package org.harbinger.transfer;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Keeps text as text in spreadsheets and terminals.
 *
 * <p>A spreadsheet runs a cell that starts like a formula, and rewrites one that looks like a number or a date. An
 * export puts an apostrophe before such text, and an import takes it off. Text that is already apostrophes followed by
 * such text gets one more, which makes the two exact inverses and leaves a name like {@code 't Zand} alone. A formula
 * after a semicolon, tab or line break is guarded too, since some spreadsheets start a new cell there.
 *
 * <p>An export does not name its release, so what is guarded must never change: older exports would be misread.
 */
final class CellText {
    private static final String FORMULA = "[=+\\-@＝＋－＠]";
    private static final String SPACE = "[\\s\\p{Z}\\p{Cc}]";
    private static final String ALTERED_NUMBER = "(?!(?:0|[1-9]\\d{0,10})\\z)[\\d.][\\d.,:/%eE+\\- ]*+\\z";
    private static final Pattern RISKY = Pattern.compile(
            "'*+(?:" + FORMULA + "|" + SPACE + "|" + ALTERED_NUMBER + "|.*" + SPACE + "\\z)", Pattern.DOTALL);
    private static final String INNER_FORMULA = "(?=['\" ]*+" + FORMULA + ")";
    private static final Pattern INNER_RISK = Pattern.compile("(?<=[;\\t\\r\\n])" + INNER_FORMULA);
    private static final Pattern INNER_GUARD = Pattern.compile("(?<=[;\\t\\r\\n])'" + INNER_FORMULA);
    private static final Pattern TEXT_FORMULA = Pattern.compile("=\"([^\"]*)\"");
    private static final Pattern ROUNDED = Pattern.compile("\\s*\\d([.,]\\d+)?[eE]\\+\\d+\\s*");
    private static final Pattern POINT_ZERO = Pattern.compile("\\s*\\d+[.,]0\\s*");
    private static final Pattern UNPRINTABLE = Pattern.compile("[\\p{Cc}\\p{Cf}]");

    private CellText() {}

    static String guard(String text) {
        if (isOrdinary(text)) {
            return text;
        }
        String inner = INNER_RISK.matcher(text).replaceAll("'");
        return RISKY.matcher(inner).lookingAt() ? "'" + inner : inner;
    }

    /** The text that a cell stands for. Spaces around it count only behind a guard. */
    static String unguard(String cell) {
        if (cell.indexOf('\'') < 0 && !cell.startsWith("=")) {
            return trim(cell);
        }
        Matcher formula = TEXT_FORMULA.matcher(cell);
        if (formula.matches()) {
            return formula.group(1);
        }
        boolean guarded = cell.startsWith("'") && RISKY.matcher(cell).lookingAt();
        return INNER_GUARD.matcher(guarded ? cell.substring(1) : trim(cell)).replaceAll("");
    }

    /** Whether a cell is what a spreadsheet leaves of a long number, such as 1.93359E+10. */
    static boolean isRounded(String cell) {
        return cell.indexOf('+') >= 0 && ROUNDED.matcher(cell).matches();
    }

    /** Whether a cell is a whole number that a program wrote as a fraction, such as 7.0. */
    static boolean gainedPoint(String cell) {
        return (cell.indexOf('.') >= 0 || cell.indexOf(',') >= 0)
                && POINT_ZERO.matcher(cell).matches();
    }

    static String printable(String text, int maxChars) {
        String shown = text.length() > maxChars ? text.substring(0, maxChars) + "..." : text;
        return UNPRINTABLE.matcher(shown).replaceAll("?");
    }

    /** A quick test for most text: it starts with a letter, ends in a letter or digit, and cannot be split. */
    private static boolean isOrdinary(String text) {
        for (int i = 0; i < text.length(); i++) {
            if (text.charAt(i) < ' ' || text.charAt(i) == ';') {
                return false;
            }
        }
        return text.isEmpty()
                || (Character.isLetter(text.charAt(0)) && Character.isLetterOrDigit(text.charAt(text.length() - 1)));
    }

    /** Unlike {@link String#strip}, takes no-break spaces too. */
    private static String trim(String cell) {
        int from = 0;
        int to = cell.length();
        while (from < to && isSpace(cell.charAt(from))) {
            from++;
        }
        while (from < to && isSpace(cell.charAt(to - 1))) {
            to--;
        }
        return cell.substring(from, to);
    }

    private static boolean isSpace(char c) {
        return Character.isWhitespace(c) || Character.isSpaceChar(c);
    }
}

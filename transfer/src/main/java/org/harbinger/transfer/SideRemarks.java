package org.harbinger.transfer;

import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The titles and comments that put a file's coordinates south or west. They may be about anything, so they only stop a guess. */
final class SideRemarks {
    /** Not a letter of "e.g.", "it's", "e-bike" or "N/A". */
    private static final String SIDE =
            "(?<![\\w'’])(?<!\\b\\p{L}\\.)(?:[nsew]|(?:north|south|east|west)(?:ern|wards?)?)"
                    + "\\b(?!\\.\\p{L}\\b|-(?:bike|mail|bound)|/[ao]\\b)";

    private static final String SIGN = "\\b(?:positive|negative)\\b";
    private static final String MEANS =
            "[^\\w.;,]++(?:(?:values?|numbers?|l(?:at|ong)itudes?|is|are|means?|if|for|to|towards?|in|the) )*+";

    /**
     * A sign and its side, in either order. In "degrees east (negative west)" the sign goes with the second side, and
     * in "west positive, east negative" with the first.
     */
    private static final Pattern CONVENTION =
            Pattern.compile(("%2$s(?:(?<=positive),)?%3$s%1$s(?:(?: and |/)%1$s(?!%3$s%2$s))?"
                            + "|%1$s%3$s(?:positive|negative(?=\\h*+(?:[,;.)/]|$|and |%1$s)))(?!%3$s%1$s(?!%3$s%2$s))")
                    .formatted(SIDE, SIGN, MEANS));

    private static final Pattern SIGN_PAIR = Pattern.compile("(%1$s)(?: ?/ ?| or )%1$s".formatted(SIGN));
    private static final Pattern SIDE_PAIR = Pattern.compile("(%1$s)(?: ?/ ?| or )%1$s".formatted(SIDE));
    private static final Pattern SIDES = Pattern.compile(SIDE);
    private static final Pattern OF_COORDINATES =
            Pattern.compile("\\b(?:l(?:at|ong)itudes?|lat|lon|lng|coordinates?)\\b");
    private static final Pattern PLUS = Pattern.compile("(?<=[:(\\[,/] ?)\\+(?=" + SIDE + ")");
    private static final Pattern MINUS = Pattern.compile("negative|minus");
    private static final Pattern UNSIGNED = Pattern.compile(
            "\\b(?:no|not|non|never|without)\\W++(?:\\w++ )?(?:negative|minus)|\\b(?:omitted|dropped|left o(?:ut|ff))\\b");

    /**
     * The ways to speak of one axis.
     *
     * @param stated as "degrees west" or "west longitude", but not a place such as "122°W"
     * @param either the other side, stated too or offered as in "east or west"
     */
    private record Wording(Pattern stated, Pattern either) {
        static Wording of(String negativeSide, String positiveSide, String axis) {
            String negative = negativeSide + "\\b(?!/ )";
            String positive = positiveSide + "\\b(?!\\.\\p{L}\\b|-\\p{L}|/a\\b)";
            return new Wording(
                    Pattern.compile(stating(negative, axis)),
                    Pattern.compile(stating(positive, axis)
                            + "|\\b(?:%1$s%3$s%2$s|%2$s%3$s%1$s)"
                                    .formatted(
                                            negative,
                                            positiveSide + "\\b(?!\\.\\p{L}\\b|/a\\b)",
                                            "(?: ?[/&-] ?| or | and | to )°?")));
        }

        private static String stating(String side, String axis) {
            return String.join(
                    "|",
                    "(?<!\\d)(?<!\\d )(?:[°º] ?|\\bdeg(?:rees?)?+[ _.]*+)" + side,
                    "\\b" + axis + "s?[ :=,]++\\(?(?:(?:are|is|in|all) )*+" + side,
                    "(?<![\\w'’])" + side + " (?:" + axis + "|hemisphere)");
        }
    }

    private static final Map<Column, Wording> WORDINGS = Map.of(
            Column.LAT, Wording.of("s(?:outh(?:ern)?)?", "n(?:orth(?:ern)?)?", "latitude"),
            Column.LON, Wording.of("w(?:est(?:ern)?)?", "e(?:ast(?:ern)?)?", "longitude"));

    private final Map<Column, Long> stated = new EnumMap<>(Column.class);
    private final Map<Column, Long> reversed = new EnumMap<>(Column.class);

    void note(long line, String text) {
        String said = PLUS.matcher(text.toLowerCase(Locale.ROOT)).replaceAll("positive ");
        Set<Column> usual = noteConventions(line, said);
        boolean signed = MINUS.matcher(said).find() && !UNSIGNED.matcher(said).find();
        WORDINGS.forEach((axis, wording) -> {
            if (wording.stated.matcher(said).find()
                    && !signed
                    && !usual.contains(axis)
                    && !wording.either.matcher(said).find()) {
                stated.putIfAbsent(axis, line);
            }
        });
    }

    /** Notes the axes whose signs are said to be reversed, and returns those whose signs are said to be as usual. */
    private Set<Column> noteConventions(long line, String said) {
        Set<Column> usual = EnumSet.noneOf(Column.class);
        Matcher convention = CONVENTION.matcher(firstOfPairs(said));
        while (convention.find()) {
            boolean positive = convention.group().contains("positive");
            // "Tested positive in the South West" is about something else.
            boolean meant = OF_COORDINATES.matcher(said).find()
                    || (positive && !convention.group().contains(" in "));
            SIDES.matcher(convention.group()).results().forEach(side -> {
                char letter = side.group().charAt(0);
                Column axis = letter == 'n' || letter == 's' ? Column.LAT : Column.LON;
                if (positive == (letter == 'n' || letter == 'e')) {
                    usual.add(axis);
                } else if (meant) {
                    reversed.putIfAbsent(axis, line);
                }
            });
        }
        return usual;
    }

    /** "Positive/negative for north/south" says "positive for north". */
    private static String firstOfPairs(String said) {
        String signs = SIGN_PAIR.matcher(said).replaceAll("$1");
        return signs.equals(said) ? said : SIDE_PAIR.matcher(signs).replaceAll("$1");
    }

    /** The line of a remark by which a number of this sign would lie on the other side. 0 if there is none. */
    long against(Column axis, boolean negative) {
        return reversed.getOrDefault(axis, negative ? 0 : stated.getOrDefault(axis, 0L));
    }
}

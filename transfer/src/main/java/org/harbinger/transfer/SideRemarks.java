package org.harbinger.transfer;

import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;

/** The titles and comments that put a file's coordinates south or west. They may be about anything, so they only stop a guess. */
final class SideRemarks {
    /**
     * The ways to speak of one axis.
     *
     * @param stated as "degrees west" or "west longitude", but not a place such as "122°W"
     * @param explained a minus or the other side, with which a remark only explains the sign
     */
    private record Wording(Pattern stated, Pattern reversed, Pattern usual, Pattern explained) {
        Wording(String negative, String positive, String axis) {
            this(
                    Pattern.compile(String.join(
                            "|",
                            "(?<!\\d)(?<!\\d )(?:[°º] ?|\\bdeg(?:rees?)?+[ _.]*+)" + negative,
                            "\\b" + axis + "s?[ :=,]++\\(?(?:(?:are|is|in|all) )*+" + negative,
                            "(?<![\\w'’])" + negative + " (?:" + axis + "|hemisphere)")),
                    isPositive(negative),
                    isPositive(positive),
                    Pattern.compile("negative|minus|(?<![a-z])" + positive));
        }

        private static Pattern isPositive(String side) {
            return Pattern.compile("\\bpositive\\W++(?:is |to the )?%1$s|\\b%1$s\\W++(?:is )?positive".formatted(side));
        }
    }

    private static final Map<Column, Wording> WORDINGS = Map.of(
            Column.LAT, new Wording("s(?:outh(?:ern)?)?\\b", "n(?:orth(?:ern)?)?\\b", "latitude"),
            Column.LON, new Wording("w(?:est(?:ern)?)?\\b", "e(?:ast(?:ern)?)?\\b", "longitude"));

    private final Map<Column, Long> stated = new EnumMap<>(Column.class);
    private final Map<Column, Long> reversed = new EnumMap<>(Column.class);

    void note(long line, String text) {
        String said = text.toLowerCase(Locale.ROOT);
        WORDINGS.forEach((axis, wording) -> {
            if (wording.reversed.matcher(said).find()
                    && !wording.usual.matcher(said).find()) {
                reversed.putIfAbsent(axis, line);
            } else if (wording.stated.matcher(said).find()
                    && !wording.explained.matcher(said).find()) {
                stated.putIfAbsent(axis, line);
            }
        });
    }

    /** The line of a remark by which a number of this sign would lie on the other side. 0 if there is none. */
    long against(Column axis, boolean negative) {
        return reversed.getOrDefault(axis, negative ? 0 : stated.getOrDefault(axis, 0L));
    }
}

package org.harbinger.transfer;

import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;

/** The titles and comments that put a file's coordinates south or west. They may be about anything, so they only stop a guess. */
final class SideRemarks {
    /** As "degrees west" or "west longitude", but not a place such as "122°W". */
    private static final String STATED = "(?<!\\d)(?<!\\d )(?:[°º] ?|\\bdeg(?:rees?)?+[ _.]*+)%1$s"
            + "|\\b%3$ss?[ :=,]++\\(?(?:(?:are|is|in|all) )*+%1$s|(?<![\\w'’])%1$s (?:%3$s|hemisphere)";

    private static final String REVERSED = "\\bpositive\\W++(?:is |to the )?%1$s|\\b%1$s\\W++(?:is )?positive";

    /** A remark that names both sides, or a minus, only explains the sign. */
    private static final String EXPLAINED = "negative|minus|(?<![a-z])%2$s";

    private record Wording(Pattern stated, Pattern reversed, Pattern usual, Pattern explained) {
        Wording(String negative, String positive, String axis) {
            this(
                    Pattern.compile(STATED.formatted(negative, positive, axis)),
                    Pattern.compile(REVERSED.formatted(negative)),
                    Pattern.compile(REVERSED.formatted(positive)),
                    Pattern.compile(EXPLAINED.formatted(negative, positive)));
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

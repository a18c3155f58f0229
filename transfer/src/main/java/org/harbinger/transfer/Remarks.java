package org.harbinger.transfer;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.harbinger.api.Kind;

/** The units that a file's titles and comments name. They may be about anything, so they only stop a guess. */
final class Remarks {
    private static final int LONGEST_CHARS = 400;

    /** A word that follows no number: "values in cm" names a unit, and "zero at 350 cm" does not. */
    private static final Pattern WORD =
            Pattern.compile("(?<!\\d\\h?|hh:|HH:|dd )(?<![^\\s,;:=|(\\[#_\"])[^\\s,;:=|()\\[\\]#_\"]++");

    private final Map<String, Long> lines = new LinkedHashMap<>();

    void note(long line, String text) {
        Matcher words = WORD.matcher(text).region(0, Math.min(text.length(), LONGEST_CHARS));
        while (words.find()) {
            String word = words.group().replaceFirst("\\.$", "");
            // In capitals, MM is more likely a month, unless the values are "IN MM".
            boolean abbreviation =
                    word.matches("[A-Z]{1,2}") && !text.regionMatches(true, words.start() - 3, "in ", 0, 3);
            if (Units.isUnit(word) && !word.matches("(?i:in|c|f)") && !abbreviation) {
                lines.putIfAbsent(Units.canonical(word), line);
            }
        }
    }

    /** Refuses to take values that state no unit for the kind's, if the remarks name only others of that quantity. */
    void requireNoOtherUnit(Kind kind) {
        if (lines.containsKey(Units.canonical(kind.unit()))) {
            return;
        }
        lines.forEach((unit, line) -> {
            if (Units.areComparable(unit, kind.unit())) {
                throw new BadFile(
                        line,
                        "the values may be in " + unit + ", but " + kind.name() + " reads in " + kind.unit()
                                + "; give " + Units.advice(unit, kind.unit()).replace(unit + "=", "")
                                + ", or --convert 1 if they are not");
            }
        });
    }
}

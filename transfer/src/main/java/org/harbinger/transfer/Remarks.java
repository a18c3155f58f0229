package org.harbinger.transfer;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.harbinger.api.Kind;

/** The units that a file's titles and comments name. They may be about anything, so they only stop a guess. */
final class Remarks {
    private static final int CONTEXT_CHARS = 40;
    private static final Pattern WORD = Pattern.compile("[^\\s\\h,;:=|()\\[\\]#_\"]++");

    /** What comes before an amount's unit or a time's minutes: "zero at 350 cm" says nothing of the values. */
    private static final Pattern AFTER_AMOUNT = Pattern.compile("(?:(?<![\\p{L}\\d.])\\d[\\d.,]*+\\h?|hh:|HH:|dd )$");

    /** What announces a unit, perhaps with a factor, as in "in 0.01 m" or "stage (CM)". */
    private static final Pattern ANNOUNCED = Pattern.compile(
            "(?i)(?:\\b(?:in|units?(?: of)?|levels?|stage|height|depth|elevation|values?|readings?)\\W++|[(\\[])"
                    + "(?<factor>(?:0[.,]0*+1|1/10++)\\h?)?$");

    private static final Pattern OF_VALUES =
            Pattern.compile("(?i)(?:^\\W*+|[.;] |\\ball )(?:values?|readings?|units?)\\W++(?:(?:are|is) )?(?:in )?$");

    /** As in "Ft. Collins" and "foot bridge", but not "foot above datum". */
    private static final Pattern NAME = Pattern.compile(
            "(?:Ft\\.?(?= \\p{Lu}\\p{Ll})|(?i:foot|inch|meter|metre)) (?!(?i:above|below|over|from|rel|datum|unit))\\p{L}");

    private final Map<String, Long> lines = new LinkedHashMap<>();

    /** Those that are said to be the values' own, and so count whatever they measure. */
    private final Map<String, Long> ofValues = new LinkedHashMap<>();

    void note(long line, String text) {
        Matcher words = WORD.matcher(text);
        while (words.find()) {
            String word = words.group().replaceFirst("\\.$", "");
            if (!Units.isUnit(word)) {
                continue;
            }
            String before = text.substring(Math.max(0, words.start() - CONTEXT_CHARS), words.start());
            Matcher announcement = ANNOUNCED.matcher(before);
            boolean announced = announcement.find();
            // In capitals, MM is more likely a month.
            boolean otherwiseAWord = word.matches("[A-Z]{1,2}|c|f")
                    || AFTER_AMOUNT.matcher(before).find()
                    || NAME.matcher(text).region(words.start(), text.length()).lookingAt();
            boolean preposition = word.equalsIgnoreCase("in")
                    && !(announced && text.substring(words.end()).matches("(?s)\\h*+([^\\h\\p{L}\\d(\\[:].*)?"));
            if ((announced || !otherwiseAWord) && !preposition) {
                String factor = announced ? announcement.group("factor") : null;
                String unit = (factor == null ? "" : factor.strip() + " ") + Units.canonical(word);
                lines.putIfAbsent(unit, line);
                if (OF_VALUES.matcher(before).find()) {
                    ofValues.putIfAbsent(unit, line);
                }
            }
        }
    }

    /** Refuses to take values that state no unit for the kind's, if the remarks name another that they may be in. */
    void requireNoOtherUnit(Kind kind) {
        String own = Units.canonical(Units.within(kind.unit()));
        lines.forEach((unit, line) -> {
            String unscaled = unit.substring(unit.indexOf(' ') + 1);
            if (!unit.equals(own) && (ofValues.containsKey(unit) || Units.areComparable(unscaled, own))) {
                throw new BadFile(
                        ofValues.getOrDefault(unit, line),
                        "the values may be in " + unit + ", but " + kind.name() + " reads in " + kind.unit()
                                + "; give " + Units.advice(unit, kind.unit()).replace(unit + "=", "")
                                + ", or --convert 1 if they are not");
            }
        });
    }
}

package org.harbinger.transfer;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The units that a file's titles and comments name. They may be about anything, so they only stop a guess. */
final class Remarks {
    private static final int CONTEXT_CHARS = 40;
    private static final String UNIT =
            "(?:units?(?:[ _]of(?:[ _]measure(?:ment)?)?)?|uom|(?:ma(?:ss|ß))?einheit|unit[éeà]s?|unidad(?:es?)?|eenheid)";
    private static final String QUANTITY = "(?:levels?|stage|height|depth|elevation|values?|readings?"
            + "|rain(?:fall)?|precipitation|temp(?:erature)?|concentration|wasserstand|pegel)";

    /** A quote within a word is an apostrophe. */
    private static final Pattern WORD =
            Pattern.compile("%1$s++(?:['’]%1$s++)*+".formatted("[^\\s\\h,;:=|()\\[\\]{}<>#_*!?\"'`‘’“”„«»]"));

    /** As in "level/cm". Any other slash or hyphen may be part of a unit, a date or an address. */
    private static final Pattern OVER_UNIT =
            Pattern.compile("(?i)(?<![/\\w])((?:water_?)?" + QUANTITY + ")(?: ?/ ?|-)");

    /** What leads to the unit in "T/K" and "air_temperature_K". "T/C" is a thermocouple. */
    private static final Pattern BEFORE_DEGREES =
            Pattern.compile("(?<![/\\w])T ?/ ?(?=K\\b(?!/)|°[CF]\\b)|(?i:(?<![a-z])temp(?:erature)?_(?=[kcf]\\b))");

    /** A difference of degrees Celsius is given in kelvins too, and places are named after the letter or the man. */
    private static final Pattern NOT_IN_KELVIN = Pattern.compile(
            "(?<=°[CF].{1,40})(?i:uncertainty|accuracy|precision|resolution|tolerance) (?:in |[(\\[])(?:K|[Kk]elvins?)\\b"
                    + "|\\b(?:K|Kelvin) (?:Hall|Street|St|Road|Rd|Avenue|Way|Grove|Park|Building)\\b");

    /** What comes before an amount's unit or a time's minutes: "zero at 350 cm" says nothing of the values. */
    private static final Pattern AFTER_AMOUNT = Pattern.compile("(?:(?<![\\p{L}\\d.])\\d[\\d.,]*+\\h?|hh:|HH:|dd )$");

    /** What announces a unit, perhaps with a factor, as in "in 0.01 m" or "stage (CM)". */
    private static final Pattern ANNOUNCED = Pattern.compile("(?iu)(?:(?<![\\p{L}\\d])(?<word>in|" + UNIT + "|"
            + QUANTITY + ")\\W++|[(\\[])(?<factor>(?:0[.,]0*+1|1/10++)\\h?)?$");

    private static final Pattern OF_VALUES = Pattern.compile(
            "(?iu)(?:^\\W*+|[.;] |\\ball )(?:values?|readings?" + "|(?:(?:data|value|reading|measurement|result)[ _])?"
                    + UNIT + ")[^\\w%°]++(?:(?:are|is) )?(?:in:? )?['\"‘“]?$");

    /** "In" is inches only where it stands alone, as in "stage (in)" or "unit: in". */
    private static final Pattern BEFORE_INCHES = Pattern.compile("(?i)(?:[:=,;|\\t(\\[\"'‘“]\\h*+|\\bin )$");

    private static final Pattern AFTER_INCHES = Pattern.compile("['\"’”]?\\h*+(?:[,;|)\\]](?! ?out\\b)|above |$)");
    private static final Pattern COPYRIGHT = Pattern.compile("(?i)(?<!temp.{0,12})\\(c\\)(?=\\h++[\\p{L}\\d])");

    /** As in "Ft. Collins" and "foot bridge", but not "foot above datum". */
    private static final Pattern NAME = Pattern.compile(
            "(?:Ft\\.?(?= \\p{Lu}\\p{Ll})|(?i:foot|inch|meter|metre))['’]? (?!(?i:above|below|over|from|rel|datum|unit))\\p{L}");

    private final Map<String, Long> lines = new LinkedHashMap<>();

    /** Those that are said to be the values' own, and so count whatever they measure. */
    private final Map<String, Long> ofValues = new LinkedHashMap<>();

    void note(long line, String remark) {
        String spaced = OVER_UNIT.matcher(Units.asWords(remark)).replaceAll("$1: ");
        String named = BEFORE_DEGREES.matcher(spaced).replaceAll("temp: ");
        String text =
                COPYRIGHT.matcher(NOT_IN_KELVIN.matcher(named).replaceAll("-")).replaceAll("copyright");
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
            boolean otherwiseAWord = word.matches("[A-Z]{1,2}|PP[MB]|c|f|k|Kelvin")
                    || AFTER_AMOUNT.matcher(before).find()
                    || NAME.matcher(text).region(words.start(), text.length()).lookingAt();
            boolean counts = announced || !otherwiseAWord;
            if (word.equalsIgnoreCase("in")) {
                // After a name, (IN) is Indiana or India.
                counts = announced
                        && (word.equals("in") || announcement.group("word") != null)
                        && BEFORE_INCHES.matcher(before).find()
                        && AFTER_INCHES
                                .matcher(text)
                                .region(words.end(), text.length())
                                .lookingAt();
            }
            if (counts) {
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
    void requireNoOtherUnit(String kind, String kindsUnit) {
        String own = Units.canonical(Units.within(kindsUnit));
        lines.forEach((unit, line) -> {
            String unscaled = unit.substring(unit.indexOf(' ') + 1);
            // Beside the kind's own unit, a gas's is that of another instrument.
            boolean rival = Units.areComparable(unscaled, own)
                    || (Units.areConcentrations(unscaled, own) && !lines.containsKey(own));
            if (!unit.equals(own) && (ofValues.containsKey(unit) || rival)) {
                throw new BadFile(
                        ofValues.getOrDefault(unit, line),
                        "the values may be in " + unit + ", but " + kind + " reads in " + kindsUnit
                                + "; give " + Units.advice(unit, kindsUnit).replace(unit + "=", "")
                                + ", or --convert 1 if they are not");
            }
        });
    }
}

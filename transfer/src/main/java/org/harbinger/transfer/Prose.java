package org.harbinger.transfer;

import java.util.EnumMap;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * A file's titles and comments. Nothing takes its meaning from them. But where one has a word of a topic that the header
 * leaves open, the usual default is not safe either, and the import asks for the option that settles it.
 */
final class Prose {
    private static final String SIGN = "(?:positive|negative)";
    private static final String SIDE = "(?:north|south|east|west)";
    private static final String MEANS = "\\W++(?:(?:values?|numbers?|is|are|means?|if|for|to|towards?|the) )*+";
    private static final String DEGREES = "(?:deg(?:rees?+)?+)?";

    /** Whole words, since London and "latest" say nothing of coordinates. */
    private static final String OF_PLACES =
            "(?=.*(?:\\b(?:lat|lon|long|lng|latlo?ng?)s?(?!\\p{L})|\\bl(?:at|ong)itud|\\bdeg"
                    + "|coord(?!inat(?:ion|or))|hemisph|°|º ?[sw]|" + SIGN + MEANS + SIDE + "|" + SIDE + MEANS + SIGN
                    + "))";

    /** The start of a word, but not the last letter of "it's" or "U.S.", nor the c of "(c) 2026". */
    private static final String START =
            "(?<![\\p{L}'’&&[^º]](?<![ (]'))(?!(?<=\\b\\p{L}\\.)\\p{L}\\.)(?!(?<=\\()c\\) \\d{4})";

    /** Each is a list of words. They err towards asking, since that costs one option and a wrong guess costs the data. */
    enum Topic {
        SOUTH(OF_PLACES, DEGREES + "(?:s|south(?:ern)?)|" + SIGN),
        WEST(OF_PLACES, DEGREES + "(?:w|west(?:ern)?)|" + SIGN),
        /** The only topic that puts a negative coordinate in doubt too. */
        POSITIVE_SIDE(OF_PLACES, "positive|\\+[sw]"),
        UNIT(
                "",
                "(?<!yy\\W|dd\\W|hh:)[cdmk]?m|ft|in(?! +[\\p{L}\\d])|[mµμun]g|(?:milli|micro)grams?|[mb]illion|[µμun]mol"
                        + "|units?|uom|(?!(?-i:DB|db))(?:" + Units.spellings() + ")"),
        PERCENT("", "%|percent|pct"),
        PAGES(
                "",
                "(?:page|showing|displaying|first|rows|records|results):? (?!(?:1 ?(?:[-–]|to) ?([\\d,]++) of \\1|1 ?(?:of|/) ?1)(?![\\d,]))"
                        + "\\d[\\d,–to -]*(?:(?:out )?of|(?<=page.{1,12})/) ?\\d");

        private final Pattern words;

        Topic(String condition, String words) {
            this.words = Pattern.compile("(?isu)" + condition + ".*?" + START + "(?:" + words + ")(?!\\p{L})");
        }
    }

    private final Map<Topic, Long> firstLines = new EnumMap<>(Topic.class);

    void note(long line, String text) {
        for (Topic topic : Topic.values()) {
            if (!firstLines.containsKey(topic) && topic.words.matcher(text).lookingAt()) {
                firstLines.put(topic, line);
            }
        }
    }

    /** Refuses the file if a title or a comment touches on the topic, which is {@code what} in words. */
    void requireSilentOn(Topic topic, String what, String cure) {
        Long line = firstLines.get(topic);
        if (line != null) {
            throw new BadFile(line, "this title or comment may state " + what + ", and such text is not read; " + cure);
        }
    }
}

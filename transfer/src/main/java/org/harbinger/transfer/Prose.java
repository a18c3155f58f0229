package org.harbinger.transfer;

import java.util.EnumMap;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * A file's titles and comments. Nothing takes its meaning from them. But where one has a word of a topic that the header
 * leaves open, the usual default is not safe either, and the import asks for the option that settles it.
 */
final class Prose {
    private static final String OF_PLACES = "(?=.*(?:\\blat|\\blon|\\blng|\\bdeg|coord|hemisph|°))";
    private static final String SIGNS = "|positive|negative";

    /** Each is a list of words. They err towards asking, since that costs one option and a wrong guess costs the data. */
    enum Topic {
        SOUTH(OF_PLACES, "s|south(?:ern)?" + SIGNS),
        WEST(OF_PLACES, "w|west(?:ern)?" + SIGNS),
        /** The only topic that puts a negative coordinate in doubt too. */
        POSITIVE_SIDE(OF_PLACES, "positive|\\+[sw]"),
        UNIT(
                "",
                "(?<!yy\\W|dd\\W|hh:)[cdmk]?m|(?:centi|milli|deci)?met(?:er|re)s?|ft|feet|foot|inch(?:es)?|in(?! +[\\p{L}\\d])|[mµμun]g"
                        + "|(?:milli|micro)grams?|pp[mb]v?|[mb]illion|[µμun]mol|[cfk]|deg[cfk]?|kelvins?|celsius"
                        + "|fahrenheit|units?|uom"),
        PERCENT("", "%|percent"),
        PAGES(
                "",
                "(?:page|showing|displaying|first|rows|records|results):? (?!(?:1 ?(?:[-–]|to) ?([\\d,]++) of \\1|1 ?(?:of|/) ?1)(?![\\d,]))"
                        + "\\d[\\d,–to -]*(?:of|/) ?\\d");

        private final Pattern words;

        Topic(String condition, String words) {
            this.words = Pattern.compile(
                    "(?isu)" + condition + ".*?(?<![\\p{L}'’&&[^º]](?<![ (]'))(?:" + words + ")(?!\\p{L})");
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

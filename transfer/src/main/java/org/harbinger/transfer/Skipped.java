package org.harbinger.transfer;

import java.util.EnumMap;
import java.util.Map;

/** Counts the records of a file that are neither taken nor refused, by the reason, so that none goes unmentioned. */
final class Skipped {
    enum Why {
        FILTER("--where left out %,d rows, the first on line %d."),
        COMMENT("Skipped %,d comment lines, the first on line %d. --comment none takes them as rows."),
        JSON_COMMENT("Skipped %,d comments, the first on line %d."),
        OTHER_LIST("Skipped %,d records in lists other than features, stations, sensors and data, from line %d."),
        TITLE("Skipped %,d lines above the header, the first on line %d."),
        LEGEND("Skipped %,d lines of units or formats under a header, the first on line %d.");

        private final String sentence;

        Why(String sentence) {
            this.sentence = sentence;
        }
    }

    private record Count(long records, long firstLine) {}

    private final Map<Why, Count> counts = new EnumMap<>(Why.class);

    void add(Why why, long line) {
        counts.merge(why, new Count(1, line), (before, _) -> new Count(before.records + 1, before.firstLine));
    }

    /** Why a file yielded no row. */
    BadFile nothingLeft() {
        if (counts.containsKey(Why.FILTER)) {
            return new BadFile("--where leaves out every row; its values must be spelt as in the file");
        }
        return new BadFile("the file has no rows"
                + (counts.containsKey(Why.COMMENT) ? " but comments; if they are rows, give --comment none" : ""));
    }

    void describe(ImportReport report) {
        counts.forEach((why, count) -> report.note(why.sentence, count.records, count.firstLine));
    }
}

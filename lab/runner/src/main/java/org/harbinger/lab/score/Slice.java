package org.harbinger.lab.score;

import org.harbinger.api.WireNames;

/**
 * A part of one kind's answers that is judged by itself.
 *
 * @param hour from the start of measuring, for {@link Part#HOUR}; otherwise 0
 */
public record Slice(String kind, Part part, int hour, ErrorSums errors) {
    /** Such as "bike-dock hour 3". */
    public String title() {
        return kind + " " + WireNames.of(part) + (part == Part.HOUR ? " " + hour : "");
    }

    Slice plus(Slice same) {
        return new Slice(kind, part, hour, errors.plus(same.errors));
    }

    /** How a slice is chosen. */
    public enum Part {
        HOUR,
        LEAST_ASKED,
        HERD,
        STORM,
        /** Storm sensors from five minutes after the front. It has a target of its own, and is no part of a gate. */
        SETTLED_STORM,
        /** The last burst of a herd; likewise. */
        LAST_BURST
    }
}

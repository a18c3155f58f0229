package org.harbinger.lab.baseline;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.harbinger.api.Query;
import org.harbinger.api.Range;

/** What sets one baseline apart: when it reads, and what it believes between reads. */
abstract class Rule {
    final Reader reader;

    /**
     * The sensors that a query's answer depends on: its scope, or for {@code top} those up to the k-th believed match.
     *
     * @param share each sensor's part of the query's weight
     */
    record Need(Query query, IntArrayList sensors, float share) {
        boolean waits() {
            return query.waitMillis() > 0;
        }
    }

    Rule(Reader reader) {
        this.reader = reader;
    }

    /** False if the rule reads on a schedule, so that no query has anything to wait for. */
    boolean readsForQueries() {
        return true;
    }

    /** False if queries do not affect the reads at all. */
    boolean heedsQueries() {
        return true;
    }

    /** True if {@code max_age_s} calls for no read beyond the rule's own. */
    boolean outrunsMaxAge(long maxAgeMillis) {
        return false;
    }

    /** Hears of each query once, as it arrives. */
    void noteDemand(Need need) {}

    /** Starts the reads that a query calls for. A {@code top} query comes back as its replies arrive. */
    void readFor(Need need) {}

    /** The chance of a match; by default that of the last value, and unknown for a silent sensor. */
    float probability(int sensor, Range range) {
        return reader.isSilent(sensor) ? Float.NaN : reader.lastMatch(sensor, range);
    }

    /** Called once the reader has taken in the outcome. */
    void onOutcome(int sensor, double value) {}

    /** Called once the reader has taken in an uplink that is its newest reading. */
    void onUplink(int sensor, double value, long takenMillis) {}

    final long nowMillis() {
        return reader.world().nowMillis();
    }
}

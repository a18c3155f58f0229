package org.harbinger.api;

import java.util.List;

/**
 * What a watch tells its app: first a {@link Snapshot}, and then each {@link Change} and a regular {@link Status}. No row of a
 * watch is ever a verified match.
 */
public sealed interface WatchEvent {
    /** Every sensor in scope. It has no pages. */
    record Snapshot(Answer answer) implements WatchEvent {}

    /**
     * What has changed since the last event.
     *
     * @param rows the sensors that have entered the scope, or have a new label, reading or place
     * @param left the ids that are no longer in scope
     */
    record Change(Rows rows, List<String> left) implements WatchEvent {}

    /**
     * How the watch is doing. One comes at least every five seconds, and at once when the watch goes blind or can see again.
     *
     * @param counts of the labels that the watch has sent so far
     * @param missing the parts of the area in which changes are not being noticed
     * @param sentAtMillis Unix time
     * @param skipped whether readings came too fast, or their shard changed, so that a label may have changed and changed back unseen.
     *     Such a status is not complete, and another follows at once.
     */
    record Status(Counts counts, List<Area.Box> missing, long sentAtMillis, boolean skipped) implements WatchEvent {
        public Status(Counts counts, List<Area.Box> missing, long sentAtMillis) {
            this(counts, missing, sentAtMillis, false);
        }

        /** While this is false, the lack of a change does not mean that nothing has changed. */
        public boolean complete() {
            return missing.isEmpty();
        }
    }

    /** The watch was refused, or has been ended. Nothing follows. */
    record End(Refusal reason) implements WatchEvent {}
}

package org.harbinger.api;

import java.time.Instant;

/**
 * Says that the feed of readings cannot go on from a cursor without leaving some out.
 *
 * @param fromMillis readings that were saved from about this Unix time may be missing; 0 if from any time
 * @param untilMillis and up to about this one
 */
public record FeedGap(Cause cause, long fromMillis, long untilMillis) {
    /** Why readings are missing. */
    public enum Cause {
        EXPIRED("they are no longer kept"),
        LOST("no server has them"),
        RECOVERY("a forced recovery may have lost them"),
        RESTORE("a backup was restored, and its readings are in no feed"),
        OTHER_CLUSTER("the cursor is of another cluster"),
        KIND_DELETED("their kind was deleted");

        private final String explanation;

        Cause(String explanation) {
            this.explanation = explanation;
        }
    }

    /** A sentence for people, without its full stop. */
    public String describe() {
        String from = fromMillis == 0 ? "" : " from about " + Instant.ofEpochMilli(fromMillis);
        return "readings that were saved" + from + " up to about " + Instant.ofEpochMilli(untilMillis)
                + " may be missing, because " + cause.explanation;
    }
}

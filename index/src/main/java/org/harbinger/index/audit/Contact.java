package org.harbinger.index.audit;

import java.util.List;
import org.harbinger.api.Purpose;

/**
 * One charge against a sensor's budget.
 *
 * @param app whose query waited for it; empty if none did
 * @param value NaN unless the sensor answered
 */
public record Contact(
        long seq, long atMillis, String gateway, Purpose purpose, String app, Result result, double value) {
    /** What came of a charge. */
    public enum Result {
        READING,
        /** The gateway had only an older value. */
        STALE_READING,
        NO_REPLY,
        OUT_OF_SERVICE,
        /** Its outcome is not in yet, or was lost, so it may not have been transmitted. It is paid for all the same. */
        UNKNOWN
    }

    /**
     * A sensor's contacts, oldest first.
     *
     * @param allRecords false if the servers may have lost the records of some
     * @param armed whether it may have held an arm. Its repeats, and its reports that were lost or overtaken, leave no record.
     */
    public record History(List<Contact> contacts, boolean allRecords, boolean armed) {
        /** Whether no contact can be missing. */
        public boolean complete() {
            return allRecords && !armed;
        }
    }
}

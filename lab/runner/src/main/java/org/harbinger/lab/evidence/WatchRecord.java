package org.harbinger.lab.evidence;

import org.harbinger.api.Query;
import org.harbinger.api.WatchEvent;

/**
 * One event of a watch, as the Java client gave it to its app. Times are Unix times.
 *
 * @param watch tells the run's watches apart
 * @param openedNanos the moment of {@code openedMillis}, on the clock of a {@link ReceivedPage}
 */
public record WatchRecord(
        int watch, Query query, long openedMillis, long openedNanos, WatchEvent event, long receivedMillis) {}

package org.harbinger.gateway;

import java.net.URI;
import java.util.List;

/**
 * One arm as a CoAP observation. It numbers the device's notifications on from the arm's probe. Only the socket's thread
 * may use it, once that can see it.
 */
final class Observation {
    private static final int HALF_OF_ALL_NUMBERS = 1 << 23;
    private static final long REORDERING_MILLIS = 128_000;
    /** After this a device may use a message's id again (RFC 7252, 4.4). */
    static final long EXCHANGE_LIFETIME_MILLIS = 247_000;

    private static final int NONE = -1;

    final String sensor;
    final URI url;
    final List<String> conditions;

    /** An answer without Observe has followed the registration, but may belong to an earlier request. Any thread. */
    volatile boolean seemsRefused;

    private final long lastSeq;
    private long seq;
    private int number = NONE;
    private int messageId = NONE;
    private long heardMillis;

    Observation(String sensor, URI url, List<String> conditions, long probeSeq, int mostReports) {
        this.sensor = sensor;
        this.url = url;
        this.conditions = conditions;
        this.seq = probeSeq;
        this.lastSeq = probeSeq + mostReports;
    }

    /** The device has answered the registration with this Observe number. */
    void begin(int observeNumber, long nowMillis) {
        number = observeNumber;
        heardMillis = nowMillis;
    }

    /** The report's number. A repeat, or one that a later one has overtaken (RFC 7641, 3.4), keeps the last. */
    long seqOf(int observeNumber, int id, long nowMillis) {
        boolean newer = number == NONE
                || (number < observeNumber && observeNumber - number < HALF_OF_ALL_NUMBERS)
                || number - observeNumber > HALF_OF_ALL_NUMBERS
                || nowMillis - heardMillis > REORDERING_MILLIS;
        // A repeat may carry a later Observe number than its first copy did (RFC 7641, 4.4).
        boolean repeat = id == messageId && nowMillis - heardMillis < EXCHANGE_LIFETIME_MILLIS;
        if (newer && !repeat) {
            begin(observeNumber, nowMillis);
            messageId = id;
            end();
        }
        return seq;
    }

    /** The number for a last word that is no notification. */
    long end() {
        seq = Math.min(lastSeq, seq + 1);
        return seq;
    }
}

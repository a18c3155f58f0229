package org.harbinger.protocol;

import java.util.OptionalLong;
import java.util.function.Consumer;
import org.harbinger.protocol.wire.Result;

/** How a {@link Relay} reaches its sensors. The relay calls it on its own loop, so no method may block. */
public interface Radio {
    /** Whether there is such a sensor. This must not contact it. */
    boolean reaches(String sensor);

    /**
     * Transmits one request, once, with no retry at any layer. Calls {@code done} exactly once, from any thread and
     * within a bounded time, when the request has left or can no longer leave.
     */
    void transmit(String sensor, long seq, Consumer<Reply> done);

    /** How a transmission ended. */
    record Reply(Result result, double value, OptionalLong ageMillis, boolean isBoolean) {
        public static final Reply NONE = new Reply(Result.RESULT_NO_REPLY, 0, OptionalLong.empty());
        public static final Reply OUT_OF_SERVICE = new Reply(Result.RESULT_OUT_OF_SERVICE, 0, OptionalLong.empty());

        public Reply(Result result, double value, OptionalLong ageMillis) {
            this(result, value, ageMillis, false);
        }

        /** The same, from a sensor that said true or false and not a number. */
        public Reply asBoolean() {
            return new Reply(result, value, ageMillis, true);
        }

        /** The sensor took this reading after the request was transmitted. */
        public static Reply fresh(double value) {
            return new Reply(Result.RESULT_READING, value, OptionalLong.empty());
        }

        /** The value may be older than the request. */
        public static Reply stale(double value) {
            return new Reply(Result.RESULT_STALE_READING, value, OptionalLong.empty());
        }

        /** The value was measured about this long before the request. */
        public static Reply aged(double value, long ageMillis) {
            return new Reply(Result.RESULT_STALE_READING, value, OptionalLong.of(ageMillis));
        }
    }
}

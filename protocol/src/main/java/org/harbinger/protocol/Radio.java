package org.harbinger.protocol;

import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.harbinger.protocol.wire.Result;

/** How a {@link Relay} reaches its sensors. The relay calls it on its own loop, so no method may block. */
public interface Radio {

    /** Whether there is such a sensor. This must not contact it. */
    boolean reaches(String sensor);

    /** For the operator: why it does not reach a sensor that it knows of, or else nothing. */
    default String whyUnreached(String sensor) {
        return "";
    }

    /**
     * Does what may delay a transmission, such as looking up a name, without contacting the sensor. A probe joins the queue
     * only when this has ended, on any thread, so its deadline and airtime are judged afterwards. If the deadline comes first, the
     * probe is not sent and costs nothing. The sensor then counts as silent, and the cluster's status names it.
     */
    default CompletableFuture<?> prepare(String sensor) {
        return CompletableFuture.allOf();
    }

    /**
     * Transmits one request, once, with no retry at any layer. Calls {@code done} exactly once, from any thread and
     * within a bounded time, when the request has left or can no longer leave.
     */
    void transmit(String sensor, long seq, Consumer<Reply> done);

    /** How long a request may take to leave. Unless it ends sooner, its airtime counts from then, lest the next ones catch up. */
    default long sendDelayMillis() {
        return 0;
    }

    /** A server's clock has just shown this Unix time. It comes before that server's probes. */
    default void noteServersTime(long millis) {}

    /** For a radio whose sensors sleep: says whom to tell when one wakes. Called once by each relay, before anything else. */
    default void listen(Listener listener) {}

    /** Hears of sensors that wake. */
    interface Listener {
        /**
         * A sensor can be reached for this long from now. Call it for each sensor of the device. Any thread, and it does not block.
         *
         * <p>A probe may follow within about half a second. Never hold one for a later wake-up: answer it with {@link Reply#ASLEEP}.
         */
        void awake(String sensor, long forMillis);
    }

    /**
     * How a transmission ended.
     *
     * @param problem what the operator should put right before this sensor's replies can be used in full; empty if nothing
     */
    record Reply(Result result, double value, OptionalLong ageMillis, boolean isBoolean, String problem) {
        public static final Reply NONE = new Reply(Result.RESULT_NO_REPLY, 0, OptionalLong.empty());
        public static final Reply OUT_OF_SERVICE = new Reply(Result.RESULT_OUT_OF_SERVICE, 0, OptionalLong.empty());
        /** Nothing was transmitted, and nothing will be. */
        public static final Reply ASLEEP = new Reply(Result.RESULT_ASLEEP, 0, OptionalLong.empty());

        public Reply(Result result, double value, OptionalLong ageMillis) {
            this(result, value, ageMillis, false, "");
        }

        /** The sensor answered, but with nothing that can be used. */
        public static Reply unusable(String problem) {
            return NONE.withProblem(problem);
        }

        public Reply withProblem(String text) {
            return new Reply(result, value, ageMillis, isBoolean, ProblemText.clean(text));
        }

        /** The same, from a sensor that said true or false and not a number. */
        public Reply asBoolean() {
            return new Reply(result, value, ageMillis, true, problem);
        }

        /** The sensor took this reading after the request was transmitted. */
        public static Reply fresh(double value) {
            return new Reply(Result.RESULT_READING, value, OptionalLong.empty());
        }

        /** The value may be older than the request. */
        public static Reply stale(double value) {
            return new Reply(Result.RESULT_STALE_READING, value, OptionalLong.empty());
        }

        /** The sensor was out of service about this long before the request. */
        public static Reply outOfService(long ageMillis) {
            return new Reply(Result.RESULT_OUT_OF_SERVICE, 0, OptionalLong.of(ageMillis));
        }

        /** The value was measured about this long before the request. */
        public static Reply aged(double value, long ageMillis) {
            return new Reply(Result.RESULT_STALE_READING, value, OptionalLong.of(ageMillis));
        }
    }
}

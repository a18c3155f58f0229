package org.harbinger.protocol;

import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.harbinger.protocol.wire.Arm;
import org.harbinger.protocol.wire.Arming;
import org.harbinger.protocol.wire.Result;

/** How a {@link Relay} reaches its sensors. The relay calls it on its own loop, so no method may block. */
public interface Radio {
    /** The {@link #endpoint} of a way to a sensor that can carry no arm, such as HTTP. */
    long ENDPOINT_WITHOUT_ARMS = 2;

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

    /**
     * As {@link #transmit(String, long, Consumer)}, with an arm, or a cancel if it has no edges, in the same
     * transmission. The reply says {@linkplain Reply#with what became of it}.
     */
    default void transmit(String sensor, long seq, Arm arm, Consumer<Reply> done) {
        transmit(sensor, seq, reply -> done.accept(reply.with(Hold.REFUSED)));
    }

    /**
     * A hash of what the sensor files an arm under, as of the last arm or cancel that was transmitted to it. 0 if that can
     * never differ for one gateway's id.
     */
    default long endpoint(String sensor) {
        return 0;
    }

    /** How long a request may take to leave. Unless it ends sooner, its airtime counts from then, lest the next ones catch up. */
    default long sendDelayMillis() {
        return 0;
    }

    /** For how long a sensor may repeat a report without saying that it has grown older. */
    default long repeatSpanMillis() {
        return 0;
    }

    /** A server's clock has just shown this Unix time. It comes before that server's probes. */
    default void noteServersTime(long millis) {}

    /** Says where reports go from now on. Called once by each relay, before anything else. */
    default void listen(Listener listener) {}

    /** Takes what armed sensors transmit. Any thread. */
    interface Listener {
        /**
         * Takes each report that is heard, repeats included. {@code answer} runs on the relay's loop, with true to
         * acknowledge the report and false to reject it, which ends the sensor's arm.
         *
         * @param seq its arm's probe's number, plus its own count from 1
         * @param reply fresh if the sensor measured it as it reported
         */
        void heard(String sensor, long seq, Reply reply, Consumer<Boolean> answer);

        /** The radio is too busy to hear every report. */
        void missed();
    }

    /** What a sensor holds after a probe with an arm. {@code edges} and {@code burst} are 0 unless it took fewer. */
    record Hold(Arming arming, int edges, int burst) {
        public static final Hold UNKNOWN = new Hold(Arming.ARMING_UNKNOWN, 0, 0);
        public static final Hold ARMED = new Hold(Arming.ARMING_ARMED, 0, 0);
        public static final Hold CANCELLED = new Hold(Arming.ARMING_CANCELLED, 0, 0);

        /** Marks a report after which the sensor sends no more. */
        public static final Hold ENDED = new Hold(Arming.ARMING_ENDED, 0, 0);

        public static final Hold REFUSED = new Hold(Arming.ARMING_REFUSED, 0, 0);

        /** A report and the four repeats of RFC 7252, 4.8. */
        private static final int TRIES = 5;
        /** What a bucket earns in this time, and what it saves, are the sensor's part of an hour's budget. */
        private static final int HOUR_MILLIS = 3_641_000;
        /** Reads earn their part of it in this time, so reports that do the same are no faster. */
        private static final int EARNING_MILLIS = 3_900_000;

        /** The same, for a sensor that saves a single report, and does not wait to repeat it. */
        public Hold single() {
            return new Hold(arming, edges, 1);
        }

        /**
         * The gap of such a sensor, in whole seconds, under an arm with this gap and burst. Nobody can count the tries that
         * were lost, so each report is taken to use all five. 0 if the arm cannot afford one in an hour.
         */
        public static int singleGapMillis(int gapMillis, int burst) {
            int reportsAnHour = (burst + HOUR_MILLIS / Math.max(1, gapMillis)) / TRIES;
            return reportsAnHour == 0 ? 0 : 1000 * Math.ceilDiv(EARNING_MILLIS / 1000, reportsAnHour);
        }
    }

    /**
     * How a transmission ended.
     *
     * @param problem what the operator should put right before this sensor's replies can be used in full; empty if nothing
     */
    record Reply(Result result, double value, OptionalLong ageMillis, boolean isBoolean, Hold hold, String problem) {
        public static final Reply NONE = new Reply(Result.RESULT_NO_REPLY, 0, OptionalLong.empty());
        public static final Reply OUT_OF_SERVICE = new Reply(Result.RESULT_OUT_OF_SERVICE, 0, OptionalLong.empty());

        public Reply(Result result, double value, OptionalLong ageMillis) {
            this(result, value, ageMillis, false, Hold.UNKNOWN);
        }

        public Reply(Result result, double value, OptionalLong ageMillis, boolean isBoolean, Hold hold) {
            this(result, value, ageMillis, isBoolean, hold, "");
        }

        /** The sensor answered, but with nothing that can be used. */
        public static Reply unusable(String problem) {
            return NONE.withProblem(problem);
        }

        public Reply withProblem(String text) {
            return new Reply(result, value, ageMillis, isBoolean, hold, ProblemText.clean(text));
        }

        /** The same, from a sensor that said true or false and not a number. */
        public Reply asBoolean() {
            return new Reply(result, value, ageMillis, true, hold, problem);
        }

        public Reply with(Hold held) {
            return new Reply(result, value, ageMillis, isBoolean, held, problem);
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

package org.harbinger.gateway.mqtt;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.harbinger.api.Coverage;
import org.harbinger.api.PushedReading;
import org.harbinger.gateway.mqtt.LaggingMessages.Lagging;
import org.harbinger.gateway.mqtt.MessageReader.Sample;
import org.harbinger.gateway.mqtt.MqttBridge.Undated;
import org.harbinger.gateway.push.PushQueue;
import org.harbinger.gateway.push.Uploader;
import org.harbinger.runtime.Clock;

/**
 * Decides what each message leaves in the cluster. Thread-safe.
 *
 * <p>A message of the durable subscription has one exit, {@link #release}. It is acknowledged behind a line for each sensor that it speaks
 * of: its own reading, a reading that the live subscription has dated, or a doubt. One that speaks of we know not whom breaks the coverage.
 *
 * <p>The live subscription may be dead for ten seconds before that shows. So a copy with no time waits for its {@linkplain Twins twin}. Where
 * a copy is taken to be older than what the live subscription has brought, that is an <em>assumption</em> until the subscription answers a
 * later ping. If it ends first, the sensor is put in doubt. See journal/one-exit-for-a-message.md.
 */
final class Intake {
    private static final String NO_TIME =
            "has no time, so it may be of any age; put a time in it, or give --date-by-arrival if the"
                    + " devices publish straight to this broker, and no other broker or program holds their messages on the way";

    /** Of messages that wait, and of assumptions. The durable subscription reads no more until there are fewer. About 30 MB. */
    private static final int MOST_OPEN = 100_000;

    /** A broker hands a message to both subscriptions within this time. */
    private static final long TWIN_MILLIS = 2_000;

    /** A copy waits for so many answers to the live subscription's pings, since the first may have been on its way already. */
    private static final int AWAITED_ANSWERS = 2;

    private static final long DOWN = 0;

    /** {@code liveAnswers} is their number when it arrived. */
    private record Copy(Message message, List<Sample> samples, long arrivedMillis, long liveAnswers) {}

    final Subscription.Receiver durable = new Durable();
    final Subscription.Receiver live = new Live();

    private final MessageReader reader;
    private final Uploader uploader;
    private final PushQueue queue;
    private final Undated undated;
    private final Clock clock;
    private final Hearing hearing;
    private final ArrivalTimes arrivals;
    private final MissedMessages missed = new MissedMessages();
    private final Twins twins = new Twins();
    private final LaggingMessages lagging = new LaggingMessages();
    private final ArrayDeque<Copy> waiting = new ArrayDeque<>();

    /** When each sensor's last assumption was made. */
    private final Map<String, Long> assumptions = new HashMap<>();

    private long liveSinceMillis = DOWN;
    private long liveAnswers;

    /** Whether the broker has had nothing left for the durable subscription since both connected. Each later copy should have a twin. */
    private boolean hasCaughtUp;

    private boolean isSessionKept;

    Intake(MessageReader reader, Uploader uploader, PushQueue queue, Undated undated, Clock clock) {
        this.reader = reader;
        this.uploader = uploader;
        this.queue = queue;
        this.undated = undated;
        this.clock = clock;
        this.hearing = new Hearing(undated == Undated.REFUSED ? 1 : 2);
        this.arrivals = new ArrivalTimes(clock);
    }

    private synchronized void takeCopy(Message message) {
        List<Sample> samples = reader.read(
                message, why -> uploader.refuse(message.origin(), why), () -> queue.breakCoverage(clock.wallMillis()));
        if (isSessionKept && message.retained() && message.acknowledge() != null) {
            // A session keeps what is published at QoS 1 or 2, so the retained copy of such a message is no news.
            samples = samples.stream().filter(Sample::isDated).toList();
        }
        samples.stream()
                .filter(sample -> sample.isDated() && !message.retained())
                .findFirst()
                .ifPresent(sample -> hearing.noteDelay(
                        message.earliestMillis() - sample.sentMillis().getAsLong()));
        waiting.add(new Copy(message.brief(), samples, clock.wallMillis(), liveAnswers));
        releaseReady();
    }

    /** Copies leave in order, as MQTT asks of their acknowledgements. */
    private void releaseReady() {
        while (!waiting.isEmpty() && !awaitsTwin(waiting.getFirst())) {
            release(waiting.remove());
        }
    }

    private boolean awaitsTwin(Copy copy) {
        return isExpectedLive(copy)
                && liveAnswers < copy.liveAnswers + AWAITED_ANSWERS
                && !copy.samples.stream().allMatch(sample -> sample.isDated() || twins.hasTwinOf(sample));
    }

    private boolean isExpectedLive(Copy copy) {
        return liveSinceMillis != DOWN && hasCaughtUp && !copy.message.retained();
    }

    private void release(Copy copy) {
        Message message = copy.message;
        List<PushQueue.Line> lines = new ArrayList<>(copy.samples.size());
        for (Sample sample : copy.samples) {
            lines.add(sample.isDated() ? datedLine(message, sample) : undatedLine(copy, sample));
        }
        if (message.acknowledge() == null) {
            lines.forEach(queue::add);
        } else {
            queue.addLines(lines, message.acknowledge());
        }
    }

    private PushQueue.Line datedLine(Message message, Sample sample) {
        PushedReading reading = readingOf(sample, sample.sentMillis().getAsLong());
        return lineOf(message.retained() ? reading : missed.afterDoubts(reading), message.origin());
    }

    private PushQueue.Line undatedLine(Copy copy, Sample sample) {
        String sensor = sample.sensor();
        long nowMillis = clock.wallMillis();
        PushQueue.Line twin = copy.message.retained() ? null : twins.take(sample);
        PushQueue.Line later = twins.newestOf(sensor);
        if (later != null) {
            assumptions.put(sensor, nowMillis);
            return twin == null ? later : twin;
        }
        if (twin != null) {
            return twin;
        }
        if (undated == Undated.REFUSED && !sample.isUnknown()) {
            uploader.refuse(copy.message.origin(), NO_TIME);
        }
        long lastMillis = arrivals.lastMillis(sensor);
        long untilMillis = nowMillis;
        if (liveSinceMillis != DOWN) {
            // A doubt that ends before the live subscription began leaves later reads alone.
            if (copy.message.retained() || (!isExpectedLive(copy) && lastMillis < liveSinceMillis)) {
                untilMillis = liveSinceMillis - 1;
                assumptions.put(sensor, nowMillis);
            }
            if (!copy.message.retained()) {
                lagging.noteDoubt(sensor, nowMillis);
            }
        }
        return lineOf(missed.doubt(sensor, lastMillis, untilMillis - sample.ageMillis()), copy.message.origin());
    }

    private synchronized void takeLive(Message message) {
        long nowMillis = clock.wallMillis();
        // The durable subscription gets the same message, and reports what is wrong with it.
        for (Sample sample : reader.read(message, _ -> {})) {
            if (!lagging.hold(message.brief(), sample, nowMillis)) {
                pushLive(new Lagging(message.brief(), sample, nowMillis, true));
            }
        }
        if (lagging.size() > MOST_OPEN) {
            endHolds();
        }
        releaseReady();
    }

    private void pushLive(Lagging live) {
        Message message = live.message();
        Sample sample = live.sample();
        if (sample.isDated()) {
            placeAmongUndated(message, sample);
            return;
        }
        long sentMillis = arrivals.dateMillis(sample.sensor(), message);
        long untilMillis = Math.max(sentMillis, live.arrivedMillis()) - sample.ageMillis();
        PushQueue.Line line = lineOf(readingOf(sample, sentMillis).takenUntil(untilMillis), message.origin());
        queue.add(line);
        if (live.mayBeTwin()) {
            twins.add(sample, line, clock.wallMillis());
        }
    }

    private void placeAmongUndated(Message message, Sample sample) {
        long takenMillis = sample.sentMillis().getAsLong() - sample.ageMillis();
        if (sample.ageMillis() == 0 && !sample.isUnknown()) {
            // By its own time, the durable subscription's copy loses to the message before it.
            arrivals.afterUndated(sample.sensor(), takenMillis, message)
                    .ifPresent(millis -> queue.add(lineOf(
                            sample.takenAt(Math.min(millis, takenMillis + 999))
                                    .takenUntil(millis)
                                    .asOf(millis),
                            message.origin())));
        }
        arrivals.noteDated(sample.sensor(), takenMillis, message);
    }

    private PushedReading readingOf(Sample sample, long sentMillis) {
        long takenMillis = sentMillis - sample.ageMillis();
        return sample.takenAt(takenMillis).asOf(reader.asOfMillis(sample, takenMillis));
    }

    private static PushQueue.Line lineOf(PushedReading reading, String origin) {
        return new PushQueue.Line(new Uploader.Entry(reading, origin));
    }

    private synchronized void durableAnswered(long sentMillis, boolean hasNothingLeft) {
        hasCaughtUp |= hasNothingLeft && liveSinceMillis != DOWN && sentMillis >= liveSinceMillis;
    }

    private synchronized void durableDrained(long millis) {
        long releasedMillis = waiting.isEmpty() ? millis : Math.min(millis, waiting.getFirst().arrivedMillis);
        twins.forgetBefore(releasedMillis - TWIN_MILLIS);
    }

    private synchronized void liveAnswered(long sentMillis) {
        liveAnswers++;
        assumptions.values().removeIf(madeMillis -> madeMillis < sentMillis);
        lagging.release(sentMillis).forEach(this::pushLive);
        releaseReady();
    }

    private void endHolds() {
        for (Lagging held : lagging.release(Long.MAX_VALUE)) {
            pushLive(held);
            assumptions.put(held.sample().sensor(), clock.wallMillis());
        }
    }

    private synchronized void liveEnded() {
        liveSinceMillis = DOWN;
        endHolds();
        releaseReady();
        twins.forgetBefore(Long.MAX_VALUE);
        for (String sensor : assumptions.keySet()) {
            PushedReading doubt = missed.doubt(sensor, arrivals.lastMillis(sensor), clock.wallMillis());
            queue.add(lineOf(doubt, "A message that a lost connection may have missed"));
        }
        assumptions.clear();
    }

    private final class Durable implements Subscription.Receiver {
        @Override
        public void take(Message message) {
            takeCopy(message);
        }

        @Override
        public void began(long millis) {
            synchronized (Intake.this) {
                isSessionKept = false;
                hasCaughtUp = false;
                releaseReady();
            }
        }

        @Override
        public void expectRepeats() {
            synchronized (Intake.this) {
                isSessionKept = true;
            }
            queue.makeRoomForRepeats();
        }

        @Override
        public boolean hasRoom() {
            synchronized (Intake.this) {
                return queue.hasRoom() && waiting.size() + assumptions.size() + lagging.size() < MOST_OPEN;
            }
        }

        @Override
        public void answered(long sentMillis, boolean hasNothingLeft) {
            durableAnswered(sentMillis, hasNothingLeft);
        }

        @Override
        public void drained(long millis) {
            durableDrained(millis);
        }

        @Override
        public void heard(Coverage coverage) {
            hearing.heard(this, coverage).ifPresent(queue::cover);
        }

        @Override
        public void ended() {
            hearing.ended(this);
        }
    }

    private final class Live implements Subscription.Receiver {
        @Override
        public void take(Message message) {
            // The flag marks a copy that the broker sends at each connection. The durable subscription judges that.
            if (!message.retained() && reader.mayLackTimes()) {
                takeLive(message);
            }
        }

        @Override
        public void began(long millis) {
            synchronized (Intake.this) {
                liveSinceMillis = millis;
                hasCaughtUp = false;
            }
        }

        @Override
        public void answered(long sentMillis, boolean hasNothingLeft) {
            liveAnswered(sentMillis);
        }

        @Override
        public void heard(Coverage coverage) {
            hearing.heard(this, coverage).ifPresent(queue::cover);
        }

        @Override
        public void ended() {
            hearing.ended(this);
            liveEnded();
        }
    }
}

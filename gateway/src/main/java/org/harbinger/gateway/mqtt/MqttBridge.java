package org.harbinger.gateway.mqtt;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import org.harbinger.api.Coverage;
import org.harbinger.api.PushedReading;
import org.harbinger.gateway.mqtt.MessageReader.Sample;
import org.harbinger.gateway.mqtt.Subscription.Delivery;
import org.harbinger.gateway.push.PushQueue;
import org.harbinger.gateway.push.Uploader;
import org.harbinger.runtime.Clock;

/**
 * Pushes the readings in a broker's messages, and acknowledges each message only once they are saved or refused for good.
 *
 * <p>A message in a durable session may have waited at the broker for hours, and MQTT does not say for how long. So only messages with a
 * time of their own are taken from it. One without may also have waited at another broker, which leaves no trace. So those give readings
 * only on the operator's word that nothing holds them up. They are then taken from a second, live subscription, and dated by {@link Pings}.
 * A message that speaks of a sensor's value and cannot be used leaves that sensor unchecked.
 */
public final class MqttBridge implements AutoCloseable {
    /** What becomes of messages with no time. */
    public enum Undated {
        REFUSED,
        BY_ARRIVAL
    }

    private static final String NO_TIME =
            "has no time, so it may be of any age; put a time in it, or give --date-by-arrival if the"
                    + " devices publish straight to this broker, and no other broker or program holds their messages on the way";

    private final MessageReader reader;
    private final MissedMessages missed = new MissedMessages();
    private final Uploader uploader;
    private final Clock clock;
    private final PushQueue queue;
    private final ArrivalTimes arrivals;
    private final List<Subscription> subscriptions = new ArrayList<>();
    private final CompletableFuture<Void> stopped = new CompletableFuture<>();
    private final Thread saver;

    /** A bridge that states no coverage. */
    public MqttBridge(MessageReader reader, Uploader uploader, Clock clock) {
        this(reader, uploader, _ -> {}, clock);
    }

    /** About once a second, {@code coverages} is told for what time every message has been saved. It must not block. */
    public MqttBridge(MessageReader reader, Uploader uploader, Consumer<Coverage> coverages, Clock clock) {
        this.reader = reader;
        this.uploader = uploader;
        this.clock = clock;
        this.queue = new PushQueue(uploader, coverage -> coverages.accept(coverage.withLoss(reader.frameLoss())));
        this.arrivals = new ArrivalTimes(clock);
        // A broker sends its backlog before it confirms a subscription, so saving cannot wait for that.
        this.saver = Thread.ofPlatform().daemon().name("pushes").start(this::save);
    }

    /**
     * Blocks until it has subscribed, however long the broker is down.
     *
     * @throws IOException if the broker turns it away
     */
    public void connect(Broker broker, String clientId, Undated undated) throws IOException, InterruptedException {
        Hearing hearing = new Hearing(undated == Undated.REFUSED ? 1 : 2);
        subscribe(new Subscription(
                broker, clientId, Delivery.DURABLE, reader.filters(), new Dated(hearing, undated), clock));
        if (undated == Undated.BY_ARRIVAL) {
            subscribe(new Subscription(
                    broker, clientId + "-live", Delivery.LIVE, reader.filters(), new Live(hearing), clock));
        }
    }

    /** Blocks until this thread is interrupted, or throws as {@link PushQueue#run} does. */
    public void run() throws IOException, InterruptedException {
        await(stopped);
    }

    private void save() {
        try {
            queue.run();
        } catch (InterruptedException | RuntimeException | Error why) {
            stopped.completeExceptionally(why);
        }
    }

    private void subscribe(Subscription subscription) throws IOException, InterruptedException {
        subscriptions.add(subscription);
        await(CompletableFuture.anyOf(subscription.subscribed(), stopped));
    }

    private static void await(CompletableFuture<?> event) throws IOException, InterruptedException {
        try {
            event.get();
        } catch (ExecutionException failure) {
            switch (failure.getCause()) {
                case IOException byBroker -> throw byBroker;
                case RuntimeException byCluster -> throw byCluster;
                case null, default -> throw new IllegalStateException(failure);
            }
        }
    }

    private final class Dated implements Subscription.Receiver {
        private final Hearing hearing;
        private final Undated undated;
        private boolean isSessionKept;

        Dated(Hearing hearing, Undated undated) {
            this.undated = undated;
            this.hearing = hearing;
        }

        @Override
        public void take(Message message) {
            // A session keeps what is published at QoS 1 or 2, so the retained copy of such a message is no news.
            takeDated(message, hearing, undated, isSessionKept && message.retained() && message.acknowledge() != null);
        }

        @Override
        public void began(long millis) {
            isSessionKept = false;
        }

        @Override
        public void heard(Coverage coverage) {
            hearing.heard(this, coverage).ifPresent(queue::cover);
        }

        @Override
        public void ended() {
            hearing.ended(this);
        }

        @Override
        public boolean hasRoom() {
            return queue.hasRoom();
        }

        @Override
        public void expectRepeats() {
            isSessionKept = true;
            queue.makeRoomForRepeats();
        }
    }

    private final class Live implements Subscription.Receiver {
        private final Hearing hearing;

        Live(Hearing hearing) {
            this.hearing = hearing;
        }

        @Override
        public void take(Message message) {
            // The flag marks a copy that the broker sends at each connection. The durable one judges that.
            if (!message.retained()) {
                takeUndated(message);
            }
        }

        @Override
        public void began(long millis) {
            missed.liveBegan(millis);
        }

        @Override
        public void ended() {
            missed.liveEnded();
            hearing.ended(this);
        }

        @Override
        public void heard(Coverage coverage) {
            hearing.heard(this, coverage).ifPresent(queue::cover);
        }
    }

    private void takeDated(Message message, Hearing hearing, Undated undated, boolean isKnownCopy) {
        String origin = message.origin();
        List<Uploader.Entry> entries = new ArrayList<>(1);
        for (Sample sample : reader.read(message, problem -> uploader.refuse(origin, problem))) {
            if (sample.sentMillis().isPresent()) {
                PushedReading reading = readingOf(sample, sample.sentMillis().getAsLong());
                entries.add(new Uploader.Entry(message.retained() ? reading : missed.afterDoubts(reading), origin));
                if (!message.retained() && entries.size() == 1) {
                    hearing.noteDelay(
                            message.earliestMillis() - sample.sentMillis().getAsLong());
                }
            } else if (!isKnownCopy) {
                if (undated == Undated.REFUSED && !sample.isUnknown()) {
                    uploader.refuse(origin, NO_TIME);
                }
                missed.doubt(sample.sensor(), sample.ageMillis(), clock.wallMillis())
                        .ifPresent(doubt -> entries.add(new Uploader.Entry(doubt, origin)));
            }
        }
        if (message.acknowledge() == null) {
            entries.forEach(queue::add);
        } else {
            queue.add(entries, message.acknowledge());
        }
    }

    private void takeUndated(Message message) {
        // The durable subscription gets the same message, and reports what is wrong with it.
        for (Sample sample : reader.read(message, _ -> {})) {
            if (sample.sentMillis().isPresent()) {
                long takenMillis = sample.sentMillis().getAsLong() - sample.ageMillis();
                if (sample.ageMillis() == 0 && !sample.isUnknown()) {
                    // By its own time, the durable subscription's copy loses to the message before it.
                    arrivals.afterUndated(sample.sensor(), takenMillis, message)
                            .ifPresent(millis -> queue.add(new Uploader.Entry(
                                    sample.takenAt(Math.min(millis, takenMillis + 999))
                                            .takenUntil(millis)
                                            .asOf(millis),
                                    message.origin())));
                }
                arrivals.noteDated(sample.sensor(), takenMillis, message);
            } else {
                long sentMillis = arrivals.dateMillis(sample.sensor(), message);
                long untilMillis = Math.max(sentMillis, clock.wallMillis()) - sample.ageMillis();
                queue.add(new Uploader.Entry(readingOf(sample, sentMillis).takenUntil(untilMillis), message.origin()));
                missed.settle(sample.sensor());
            }
        }
    }

    private PushedReading readingOf(Sample sample, long sentMillis) {
        long takenMillis = sentMillis - sample.ageMillis();
        return sample.takenAt(takenMillis).asOf(reader.asOfMillis(sample, takenMillis));
    }

    @Override
    public void close() {
        subscriptions.forEach(Subscription::close);
        saver.interrupt();
    }
}

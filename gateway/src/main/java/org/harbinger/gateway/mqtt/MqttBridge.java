package org.harbinger.gateway.mqtt;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import org.harbinger.api.Coverage;
import org.harbinger.gateway.mqtt.MessageReader.Sample;
import org.harbinger.gateway.mqtt.Subscription.Delivery;
import org.harbinger.gateway.push.PushQueue;
import org.harbinger.gateway.push.Uploader;
import org.harbinger.runtime.Clock;

/**
 * Pushes the readings in a broker's messages, and acknowledges each message only once they are saved or refused for good.
 *
 * <p>A message in a durable session may have waited at the broker for hours, and MQTT does not say for how long. So only messages with a
 * time of their own are taken from it. Those without one are taken from a second, live subscription, and dated by {@link Pings}.
 * A message that speaks of a sensor's value and cannot be used leaves that sensor unchecked.
 */
public final class MqttBridge implements AutoCloseable {
    /** Which messages with no time give readings. */
    public enum Undated {
        /** None is expected, so there is no live subscription. */
        NONE,
        UNLESS_RETAINED,
        /** Also those that are published with the retain flag, on the operator's word that no other broker replays them. */
        EVEN_IF_RETAINED
    }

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
        this.queue = new PushQueue(uploader, coverages);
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
        Hearing hearing = new Hearing(undated == Undated.NONE ? 1 : 2);
        subscribe(new Subscription(broker, clientId, Delivery.DURABLE, reader.filters(), new Dated(hearing), clock));
        if (undated != Undated.NONE) {
            boolean keepsFlags = undated == Undated.UNLESS_RETAINED;
            Delivery live = keepsFlags ? Delivery.LIVE_WITH_RETAIN_FLAGS : Delivery.LIVE;
            subscribe(new Subscription(
                    broker, clientId + "-live", live, reader.filters(), new Live(hearing, keepsFlags), clock));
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
        private boolean isSessionKept;

        Dated(Hearing hearing) {
            this.hearing = hearing;
        }

        @Override
        public void take(Message message) {
            // A session keeps what is published at QoS 1 or 2, so the retained copy of such a message is no news.
            takeDated(message, hearing, isSessionKept && message.retained() && message.acknowledge() != null);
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
        private final boolean keepsRetainFlags;

        Live(Hearing hearing, boolean keepsRetainFlags) {
            this.hearing = hearing;
            this.keepsRetainFlags = keepsRetainFlags;
        }

        @Override
        public void take(Message message) {
            // Otherwise the flag marks a copy that the broker sends at each connection. The durable one judges that.
            if (keepsRetainFlags || !message.retained()) {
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

    private void takeDated(Message message, Hearing hearing, boolean isKnownCopy) {
        String origin = message.origin();
        List<Uploader.Entry> entries = new ArrayList<>(1);
        for (Sample sample : reader.read(message, problem -> uploader.refuse(origin, problem))) {
            if (sample.sentMillis().isPresent()) {
                entries.add(entryOf(sample, sample.sentMillis().getAsLong(), origin));
                if (!message.retained() && entries.size() == 1) {
                    hearing.noteDelay(
                            message.earliestMillis() - sample.sentMillis().getAsLong());
                }
            } else if (!isKnownCopy) {
                missed.doubtMillis(sample.sensor(), clock.wallMillis())
                        .ifPresent(millis -> entries.add(
                                entryOf(Sample.unknown(sample.sensor()), millis - sample.ageMillis(), origin)));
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
                if (!message.retained() && sample.ageMillis() == 0 && !sample.isUnknown()) {
                    // By its own time, the durable subscription's copy loses to the message before it.
                    arrivals.afterUndated(sample.sensor(), takenMillis, message)
                            .ifPresent(millis -> queue.add(new Uploader.Entry(
                                    sample.takenAt(Math.min(millis, takenMillis + 999))
                                            .asOf(millis),
                                    message.origin())));
                }
                arrivals.doubtMillis(sample.sensor(), takenMillis, message)
                        .ifPresent(millis ->
                                queue.add(entryOf(Sample.unknown(sample.sensor()), millis, message.origin())));
                arrivals.noteDated(sample.sensor(), takenMillis, message);
            } else {
                if (message.retained() && !sample.isUnknown()) {
                    uploader.refuse(
                            message.origin(),
                            "is retained and has no time, so it may be of any age; if no other broker forwards to this one,"
                                    + " --trust-retained takes those that are published while the bridge is connected");
                }
                queue.add(entryOf(
                        message.retained() ? Sample.unknown(sample.sensor()) : sample,
                        arrivals.dateMillis(sample.sensor(), message),
                        message.origin()));
                missed.settle(sample.sensor());
            }
        }
    }

    private Uploader.Entry entryOf(Sample sample, long sentMillis, String origin) {
        long takenMillis = sentMillis - sample.ageMillis();
        return new Uploader.Entry(sample.takenAt(takenMillis).asOf(reader.asOfMillis(sample, takenMillis)), origin);
    }

    @Override
    public void close() {
        subscriptions.forEach(Subscription::close);
        saver.interrupt();
    }
}

package org.harbinger.gateway.mqtt;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.harbinger.api.PushedReading;
import org.harbinger.gateway.mqtt.MessageReader.Sample;
import org.harbinger.gateway.mqtt.Subscription.Delivery;
import org.harbinger.gateway.push.PushQueue;
import org.harbinger.gateway.push.Uploader;
import org.harbinger.protocol.Stalls;
import org.harbinger.runtime.Clock;

/**
 * Pushes the readings in a broker's messages, and acknowledges each message only once they are saved or refused for good.
 *
 * <p>A message in a durable session may have waited at the broker for hours, and MQTT does not say for how long. So only messages with a
 * time of their own are taken from it. Those without one are taken from a second, live subscription, and dated as they arrive.
 */
public final class MqttBridge implements AutoCloseable {
    private final MessageReader reader;
    private final Uploader uploader;
    private final PushQueue queue;
    private final ArrivalTimes arrivals;
    private final List<Subscription> subscriptions = new ArrayList<>();
    private final ScheduledExecutorService ticker =
            Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("arrivals", true));

    public MqttBridge(MessageReader reader, Uploader uploader, Clock clock) {
        this.reader = reader;
        this.uploader = uploader;
        this.queue = new PushQueue(uploader);
        this.arrivals = new ArrivalTimes(clock);
        ticker.scheduleWithFixedDelay(arrivals::tick, 0, Stalls.PERIOD_MILLIS, TimeUnit.MILLISECONDS);
    }

    /**
     * Blocks until it has subscribed, however long the broker is down.
     *
     * @param mayBeUndated whether some messages may have no time
     * @throws IOException if the broker turns it away
     */
    public void connect(Broker broker, String clientId, boolean mayBeUndated) throws IOException, InterruptedException {
        subscribe(new Subscription(broker, clientId, Delivery.DURABLE, reader.filters(), this::takeDated));
        if (mayBeUndated) {
            subscribe(new Subscription(broker, clientId + "-live", Delivery.LIVE, reader.filters(), this::takeUndated));
        }
    }

    /** As {@link PushQueue#run}. */
    public void run() throws InterruptedException {
        queue.run();
    }

    private void subscribe(Subscription subscription) throws IOException, InterruptedException {
        subscriptions.add(subscription);
        try {
            subscription.subscribed().get();
        } catch (ExecutionException refused) {
            throw (IOException) Objects.requireNonNull(refused.getCause());
        }
    }

    private void takeDated(Message message) {
        String origin = message.origin();
        List<Uploader.Entry> entries = new ArrayList<>(1);
        for (Sample sample : reader.read(message, problem -> uploader.refuse(origin, problem))) {
            if (sample.sentMillis().isPresent()) {
                entries.add(entryOf(sample, sample.sentMillis().getAsLong(), origin));
            } else if (message.retained()) {
                uploader.refuse(origin, "is retained and has no time, so it may be of any age");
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
            if (sample.sentMillis().isEmpty() && !message.retained()) {
                queue.add(entryOf(sample, arrivals.dateMillis(sample.sensor()), message.origin()));
            }
        }
    }

    private static Uploader.Entry entryOf(Sample sample, long sentMillis, String origin) {
        return new Uploader.Entry(
                new PushedReading(sample.sensor(), sample.value(), sentMillis - sample.ageMillis()), origin);
    }

    @Override
    public void close() {
        subscriptions.forEach(Subscription::close);
        ticker.shutdown();
    }
}

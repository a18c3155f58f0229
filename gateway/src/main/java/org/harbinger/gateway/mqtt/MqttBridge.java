package org.harbinger.gateway.mqtt;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import org.harbinger.api.Coverage;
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
 * A message that speaks of a sensor's value and cannot be used leaves that sensor unchecked. {@link Intake} has those rules.
 */
public final class MqttBridge implements AutoCloseable {
    /** What becomes of messages with no time. */
    public enum Undated {
        REFUSED,
        BY_ARRIVAL
    }

    private final MessageReader reader;
    private final Uploader uploader;
    private final Clock clock;
    private final PushQueue queue;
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
        // A broker sends its backlog before it confirms a subscription, so saving cannot wait for that.
        this.saver = Thread.ofPlatform().daemon().name("pushes").start(this::save);
    }

    /**
     * Blocks until it has subscribed, however long the broker is down.
     *
     * @throws IOException if the broker turns it away
     */
    public void connect(Broker broker, String clientId, Undated undated) throws IOException, InterruptedException {
        Intake intake = new Intake(reader, uploader, queue, undated, clock);
        subscribe(new Subscription(broker, clientId, Delivery.DURABLE, reader.filters(), intake.durable, clock));
        if (undated == Undated.BY_ARRIVAL) {
            subscribe(
                    new Subscription(broker, clientId + "-live", Delivery.LIVE, reader.filters(), intake.live, clock));
        }
    }

    /** Call it when a sensor's messages may no longer be understood. No sensor's silence then counts until it has sent another value. */
    public void breakCoverage() {
        queue.breakCoverage(clock.wallMillis());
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

    @Override
    public void close() {
        subscriptions.forEach(Subscription::close);
        saver.interrupt();
    }
}

package org.harbinger.gateway.mqtt;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.Coverage;
import org.harbinger.api.PushedReading;
import org.harbinger.gateway.ReplyFormat;
import org.harbinger.gateway.SetClock;
import org.harbinger.gateway.mqtt.MqttBridge.Undated;
import org.harbinger.gateway.push.PushQueue;
import org.harbinger.gateway.push.Uploader;
import org.harbinger.wire.BulkReport;
import tools.jackson.core.JsonPointer;

/** An {@link Intake} between a made-up broker and cluster. Nothing moves unless the test moves it. */
final class ModelBridge {
    final SetClock clock = new SetClock();
    final List<PushedReading> saved = new ArrayList<>();
    final List<Coverage> coverages = new ArrayList<>();
    final List<Published> unacknowledged = new ArrayList<>();
    final Link durable = new Link();
    final Link live = new Link();
    boolean isClusterDown;

    private final Undated undated;
    private PushQueue queue;
    private boolean isSaverStuck;

    record Published(int number, String topic, String body) {}

    /** One of the bridge's connections, with what is on its way from the broker. */
    final class Link {
        private final ArrayDeque<Runnable> onItsWay = new ArrayDeque<>();
        private Subscription.Receiver receiver;
        private boolean isUp;
        private boolean isDead;
        private long sinceMillis;
        private long earliestMillis;

        void connect() {
            if (isUp) {
                return;
            }
            isUp = true;
            isDead = false;
            sinceMillis = earliestMillis = clock.wallMillis();
            receiver.began(sinceMillis);
            if (this == durable) {
                receiver.expectRepeats();
                unacknowledged.forEach(this::send);
            }
        }

        /** The network drops its packets from now on, and neither end knows. */
        void dieInSilence() {
            isDead = true;
            onItsWay.clear();
        }

        void end() {
            dieInSilence();
            if (isUp) {
                isUp = false;
                receiver.ended();
            }
        }

        void ping() {
            long sentMillis = clock.wallMillis();
            carry(() -> {
                earliestMillis = sentMillis;
                receiver.answered(sentMillis, true);
                receiver.drained(sentMillis);
                receiver.heard(new Coverage(sinceMillis, sentMillis));
            });
        }

        /** The broker's window is full, but has once been larger. So it seems to have nothing left, while it holds messages back. */
        void answerAheadOfTheQueue() {
            receiver.answered(clock.wallMillis(), true);
        }

        void deliver(int packets) {
            for (int n = 0; n < packets && !onItsWay.isEmpty(); n++) {
                onItsWay.remove().run();
            }
        }

        private void send(Published published) {
            long connection = sinceMillis;
            Runnable acknowledge = () -> {
                if (!isDead && connection == sinceMillis) {
                    unacknowledged.remove(published);
                }
            };
            carry(() -> receiver.take(new Message(
                    published.topic,
                    published.body.getBytes(UTF_8),
                    false,
                    earliestMillis,
                    this == durable ? acknowledge : null)));
        }

        private void carry(Runnable packet) {
            if (isUp && !isDead) {
                onItsWay.add(packet);
            }
        }
    }

    private int published;

    ModelBridge(Undated undated) {
        this.undated = undated;
        restart();
    }

    /** Kills the bridge, and starts another that has yet to connect. */
    void restart() {
        MessageReader reader = new MessageReader(
                MessageFormat.JSON,
                List.of(new TopicPattern("bays/{id}"), new TopicPattern("all")),
                JsonPointer.compile("/id"),
                Set.of(),
                id -> List.of(new MessageReader.Quantity(id, ReplyFormat.UNDECLARED)));
        Uploader uploader = new Uploader(this::push, clock, _ -> {});
        queue = new PushQueue(uploader, coverages::add);
        Intake intake = new Intake(reader, uploader, queue, undated, clock);
        durable.receiver = intake.durable;
        live.receiver = intake.live;
        for (Link link : List.of(durable, live)) {
            link.dieInSilence();
            link.isUp = false;
        }
        isSaverStuck = false;
    }

    void publish(String topic, String body) {
        Published message = new Published(published++, topic, body);
        unacknowledged.add(message);
        durable.send(message);
        live.send(message);
    }

    /** A request that finds the cluster down never ends. */
    void saveOneBatch() throws InterruptedException {
        try {
            if (!isSaverStuck && queue.hasWork()) {
                queue.saveNext();
            }
        } catch (UnsupportedOperationException down) {
            isSaverStuck = true;
        }
    }

    boolean isSaverStuck() {
        return isSaverStuck;
    }

    /** Connects, and lets five seconds pass with no fault. */
    void rest() throws InterruptedException {
        for (Link link : undated == Undated.BY_ARRIVAL ? List.of(durable, live) : List.of(durable)) {
            if (link.isDead) {
                link.end();
            }
            link.connect();
        }
        for (int second = 0; second < 5; second++) {
            clock.advance(1_000);
            for (Link link : List.of(durable, live)) {
                link.ping();
                link.deliver(Integer.MAX_VALUE);
            }
            saveOneBatch();
        }
    }

    /**
     * By the cluster's rules for lines with spans. They keep the order of their first moments, and a doubt counts as just before its own.
     * One that reaches from before the last to beyond it has no sure place. Empty if the sensor is unchecked.
     */
    OptionalDouble shown(String sensor) {
        OptionalDouble shown = OptionalDouble.empty();
        long lastMillis = 0;
        long lastUntilMillis = 0;
        for (PushedReading line :
                saved.stream().filter(any -> any.id().equals(sensor)).toList()) {
            long fromMillis = line.takenAtMillis() - (line.isUnknown() ? 1 : 0);
            OptionalDouble said = line.isUnknown() ? OptionalDouble.empty() : OptionalDouble.of(line.value());
            if (fromMillis > lastMillis) {
                shown = said;
                lastMillis = fromMillis;
                lastUntilMillis = line.takenUntilMillis();
            } else if (line.takenUntilMillis() > lastUntilMillis || (line.isUnknown() && fromMillis == lastMillis)) {
                shown = said.equals(shown) ? shown : OptionalDouble.empty();
                lastUntilMillis = Math.max(lastUntilMillis, line.takenUntilMillis());
            }
        }
        return shown;
    }

    private CompletableFuture<BulkReport> push(List<PushedReading> readings) {
        if (isClusterDown) {
            throw new UnsupportedOperationException("the cluster is down");
        }
        saved.addAll(readings);
        return CompletableFuture.completedFuture(new BulkReport(readings.size(), 0, 0, List.of()));
    }
}

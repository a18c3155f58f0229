package org.harbinger.lab.burn;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.harbinger.api.Refusal;
import org.harbinger.api.Sensor;
import org.harbinger.field.world.City;
import org.harbinger.field.world.World;
import org.harbinger.index.calls.Futures;
import org.harbinger.lab.evidence.Blocks;
import org.harbinger.lab.evidence.LoggedContact;
import org.harbinger.lab.evidence.ReadBack;
import org.harbinger.lab.evidence.RecentContacts;
import org.harbinger.lab.evidence.Write;
import org.harbinger.lab.load.BusySensors;
import org.harbinger.lab.load.CityLoader;
import org.harbinger.lab.load.ClusterUnderTest;
import org.harbinger.lab.load.Retry;
import org.harbinger.lab.replay.Replay;
import org.harbinger.lab.replay.SimClient;
import org.jspecify.annotations.Nullable;

/**
 * Writes to a few sensors again and again, changing any of their fields, and reads each back before and after. It also holds
 * their contacts to the budget and the pause that were last saved. The scenario's own events leave these sensors alone.
 * Before most writes it gives up another to the same sensor, which a proxy holds and delivers afterwards.
 */
final class Editor {
    private static final int SENSORS = 12;
    private static final int MOST_EXAMPLES = 2;
    private static final List<String> TEXTS = List.of("yes", "no", "Z\u00fcrich \u6771", "a, \"b\"");
    private static final List<Integer> BUDGETS = List.of(1, 4, 12, 29, 30, 30, 30);

    /** One sensor, as it was last acknowledged. */
    private static final class Subject {
        final int number;
        final Deque<Long> contactsSinceSaved = new ArrayDeque<>();
        Sensor fields;
        City.Spot spot;
        boolean registered = true;
        boolean writing;
        int moves;
        CompletableFuture<?> work = CompletableFuture.allOf();

        Subject(World world, int number) {
            this.number = number;
            spot = CityLoader.home(world.city(), number);
            fields = CityLoader.registration(world, number, spot);
        }
    }

    private final World world;
    private final Replay replay;
    private final ClusterUnderTest cluster;
    private final RandomGenerator random;
    private final HoldingProxy proxy;
    private final Map<Integer, Subject> subjects = new LinkedHashMap<>();
    private final List<Write> writes = new ArrayList<>();
    private final List<String> overdrafts = new ArrayList<>();
    private boolean removes = true;

    Editor(Replay replay, RandomGenerator random) {
        this.world = replay.world();
        this.replay = replay;
        this.cluster = replay.client();
        this.random = random;
        this.proxy = new HoldingProxy(replay, random);
        for (int number : BusySensors.besideEvents(world, SENSORS)) {
            subjects.put(number, new Subject(world, number));
        }
    }

    /** Begins a write to one of the sensors, after any that it is busy with. */
    void edit() {
        Subject subject = List.copyOf(subjects.values()).get(random.nextInt(subjects.size()));
        subject.work = subject.work
                .thenCompose(_ -> readBack(subject))
                .thenCompose(_ -> proxy.holdDuring(subject.fields, () -> change(subject)))
                .thenCompose(_ -> readBack(subject));
    }

    /** Gives every third sensor, once it is free, a budget of one read an hour and nothing else that would spare it reads. */
    void lowerSomeBudgets() {
        List<Subject> all = List.copyOf(subjects.values());
        for (int i = 0; i < all.size(); i += 3) {
            Subject subject = all.get(i);
            subject.work = subject.work.thenCompose(_ -> {
                Sensor plain = CityLoader.registration(world, subject.number, subject.spot);
                Sensor frugal = new Sensor(
                                plain.id(), plain.kind(), plain.gateway(), plain.lat(), plain.lon(), "", 0, 1, false)
                        .withReadsPerDay(plain.readsPerDay());
                return put(subject, subject.spot, frugal);
            });
        }
    }

    /** A restore brings back what was removed after its backup. */
    void spareRemovals() {
        removes = false;
    }

    void readAllBack() {
        subjects.values().forEach(subject -> subject.work = subject.work.thenCompose(_ -> readBack(subject)));
    }

    /** Whether the sensor is one of its own, which may be paused or have a small budget. */
    boolean owns(int sensor) {
        return subjects.containsKey(sensor);
    }

    boolean isIdle() {
        return subjects.values().stream().allMatch(subject -> subject.work.isDone());
    }

    /** The acknowledged writes, once it is idle. Throws if a call was refused. */
    List<Write> writes() {
        subjects.values().forEach(subject -> subject.work.join());
        return writes;
    }

    /** What each sensor was last put with. */
    Map<Integer, Sensor> fields() {
        Map<Integer, Sensor> fields = new HashMap<>();
        subjects.forEach((number, subject) -> fields.put(number, subject.fields));
        return fields;
    }

    /** A read that was charged before a pause may follow it. */
    void check(LoggedContact contact) {
        Subject subject = subjects.get(contact.sensor());
        if (subject == null || subject.writing) {
            return;
        }
        Deque<Long> recent = subject.contactsSinceSaved;
        recent.add(contact.timeMillis());
        recent.removeIf(millis -> millis <= contact.timeMillis() - RecentContacts.HOUR_MILLIS);
        Sensor saved = subject.fields;
        boolean leftAlone = !subject.registered || saved.paused() || saved.outOfService();
        if (recent.size() > (leftAlone ? 1 : saved.readsPerHour()) && overdrafts.size() < MOST_EXAMPLES) {
            overdrafts.add("budget: contacts at " + recent + " followed the "
                    + (subject.registered ? "saving of " : "removal of ") + saved);
        }
    }

    /** The held writes that were saved over later ones. */
    List<String> lateWrites() {
        return proxy.saved();
    }

    /** The first few contacts that a saved write forbade. */
    List<String> overdrafts() {
        return overdrafts;
    }

    private CompletableFuture<?> change(Subject subject) {
        if (removes && subject.registered && random.nextInt(6) == 0) {
            return write(subject, Write.Action.REMOVE, subject.spot, () -> cluster.remove(subject.fields.id()))
                    .thenRun(() -> subject.registered = false);
        }
        City.Spot spot =
                random.nextInt(3) == 0 ? world.city().destination(subject.number, subject.moves++) : subject.spot;
        return put(subject, spot, vary(subject, CityLoader.registration(world, subject.number, spot)));
    }

    private CompletableFuture<?> put(Subject subject, City.Spot spot, Sensor next) {
        Write.Action action = next.outOfService() ? Write.Action.PUT_OUT_OF_SERVICE : Write.Action.PUT;
        return write(subject, action, spot, () -> cluster.putSensors(List.of(next)))
                .thenRun(() -> {
                    subject.fields = next;
                    subject.spot = spot;
                    subject.registered = true;
                });
    }

    /** Each field is often left as it was, so that some writes change only one. */
    private Sensor vary(Subject subject, Sensor plain) {
        Sensor old = subject.fields;
        return new Sensor(
                plain.id(),
                plain.kind(),
                plain.gateway(),
                plain.lat(),
                plain.lon(),
                orKept(old.name(), random.nextBoolean() ? "" : pick(TEXTS) + writes.size()),
                orKept(old.capacity(), pick(List.of(0, plain.capacity(), plain.capacity() / 4))),
                orKept(old.readsPerHour(), pick(BUDGETS)),
                orKept(old.paused(), random.nextInt(4) == 0),
                orKept(old.outOfService(), random.nextInt(5) == 0),
                false,
                orKept(old.attributes(), drawAttributes(subject)),
                "",
                plain.heartbeatSeconds(),
                plain.reach(),
                plain.readsPerDay());
    }

    /** The checker takes a sensor's block and level to be the ones that it began with. */
    private Map<String, String> drawAttributes(Subject subject) {
        return Blocks.attributes(world, subject.number)
                .with(random.nextInt(3) == 0 ? Map.of() : Map.of(pick(TEXTS), pick(TEXTS)));
    }

    private <T> T orKept(T old, T other) {
        return random.nextInt(5) < 3 ? old : other;
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private CompletableFuture<?> write(
            Subject subject, Write.Action action, City.Spot spot, Supplier<CompletableFuture<?>> call) {
        long nowMillis = cluster.clock().wallMillis();
        Write write = new Write(action, subject.number, spot.lat(), spot.lon(), spot.gateway(), nowMillis, Write.NEVER);
        subject.writing = true;
        replay.judge().write(write);
        return Retry.untilDone(cluster, call).thenRun(() -> {
            subject.writing = false;
            subject.contactsSinceSaved.clear();
            writes.add(write.acknowledgedAt(cluster.clock().wallMillis()));
            replay.judge().write(writes.getLast());
        });
    }

    /** A sensor that was removed is rightly absent even while the cluster may lack others, so its next edit need not wait. */
    private CompletableFuture<List<ClusterUnderTest.Held>> lookUp(Subject subject) {
        return cluster.lookUp(List.of(subject.fields.id()))
                .exceptionallyCompose(failure -> !subject.registered
                                && Futures.cause(failure) instanceof Refusal refusal
                                && SimClient.MAY_LACK.equals(refusal.parameter())
                        ? CompletableFuture.completedFuture(List.of())
                        : CompletableFuture.failedFuture(failure));
    }

    private CompletableFuture<?> readBack(Subject subject) {
        String id = subject.fields.id();
        return Retry.untilDone(cluster, () -> lookUp(subject)).thenAccept(held -> {
            @Nullable Sensor found = held.isEmpty() ? null : held.getFirst().sensor();
            replay.judge().readBack(new ReadBack(id, subject.registered ? subject.fields : null, found, 0, 0));
        });
    }
}

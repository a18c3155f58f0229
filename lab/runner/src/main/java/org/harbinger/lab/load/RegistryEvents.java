package org.harbinger.lab.load;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.harbinger.api.Sensor;
import org.harbinger.field.scenario.Event;
import org.harbinger.field.world.City;
import org.harbinger.field.world.World;
import org.harbinger.lab.evidence.Witness;
import org.harbinger.lab.evidence.Write;
import org.harbinger.lab.evidence.Write.Action;

/** Carries out the events that an operator causes: registrations, moves, removals and splits. */
final class RegistryEvents {
    /** An event's sensors are written in small batches, at most this often. */
    private static final long STEP_MILLIS = 100;

    private final World world;
    private final Schedule schedule;
    private final ClusterUnderTest cluster;
    private final CityModels models;
    private final Witness witness;
    private final List<Write> ended = new ArrayList<>();
    private final List<CompletableFuture<?>> steps = new ArrayList<>();

    RegistryEvents(World world, Schedule schedule, CityModels models, Witness witness) {
        this.world = world;
        this.schedule = schedule;
        this.cluster = schedule.cluster();
        this.models = models;
        this.witness = witness;
    }

    /** Completes with every write once all have ended, or fails if the cluster refused one or stayed unavailable. */
    CompletableFuture<List<Write>> start() {
        BusySensors busy = new BusySensors(world);
        int registerEvents = 0;
        for (Event event : world.scenario().events()) {
            switch (event) {
                case Event.Register register -> {
                    int first = world.city().firstRegisteredBy(registerEvents++);
                    int[] sensors =
                            IntStream.range(first, first + register.sensors()).toArray();
                    spread(event, register.overMillis(), sensors, this::register);
                }
                case Event.Move move -> spread(event, move.overMillis(), busy.pick(move.sensors()), this::move);
                case Event.Reregister again ->
                    spread(event, again.overMillis(), busy.pick(again.sensors()), this::reregister);
                case Event.Split split ->
                    at(split.atMillis(), () -> Retry.untilDone(cluster, () -> cluster.splitBusiest(split.shards())));
                case Event.Storm _, Event.Jump _, Event.Herd _, Event.Surge _, Event.Fault _ -> {}
            }
        }
        return CompletableFuture.allOf(steps.toArray(CompletableFuture[]::new)).thenApply(_ -> ended);
    }

    private void spread(Event event, long overMillis, int[] sensors, Function<int[], CompletableFuture<?>> change) {
        long byTime = Math.min(sensors.length, overMillis / STEP_MILLIS);
        long batches = Math.max(byTime, Math.ceilDiv(sensors.length, CityLoader.BATCH));
        for (long batch = 0; batch < batches; batch++) {
            int[] some = Arrays.copyOfRange(
                    sensors, (int) (sensors.length * batch / batches), (int) (sensors.length * (batch + 1) / batches));
            at(event.atMillis() + overMillis * batch / batches, () -> change.apply(some));
        }
    }

    private void at(long millis, Supplier<CompletableFuture<?>> step) {
        if (millis < world.scenario().durationMillis()) {
            steps.add(schedule.at(millis).thenComposeAsync(_ -> step.get(), cluster.loop()));
        }
    }

    private CompletableFuture<?> register(int[] sensors) {
        return put(sensors, this::home)
                .thenApplyAsync(_ -> IntStream.of(sensors).mapToObj(models::fit).toList(), cluster.background())
                .thenComposeAsync(
                        fitted -> write(Action.UPLOAD_MODEL, sensors, this::home, () -> cluster.putModels(fitted)),
                        cluster.loop());
    }

    private CompletableFuture<?> move(int[] sensors) {
        return put(sensors, sensor -> world.city().destination(sensor, 0));
    }

    private CompletableFuture<?> reregister(int[] sensors) {
        CompletableFuture<?>[] removals = IntStream.of(sensors)
                .mapToObj(sensor -> write(
                        Action.REMOVE,
                        new int[] {sensor},
                        this::home,
                        () -> cluster.remove(world.city().id(sensor))))
                .toArray(CompletableFuture[]::new);
        return CompletableFuture.allOf(removals).thenCompose(_ -> register(sensors));
    }

    private CompletableFuture<?> put(int[] sensors, IntFunction<City.Spot> spots) {
        List<Sensor> rows = IntStream.of(sensors)
                .mapToObj(sensor -> CityLoader.registration(world, sensor, spots.apply(sensor)))
                .toList();
        return write(Action.PUT, sensors, spots, () -> cluster.putSensors(rows));
    }

    private CompletableFuture<?> write(
            Action action, int[] sensors, IntFunction<City.Spot> spots, Supplier<CompletableFuture<?>> call) {
        long beganMillis = cluster.clock().wallMillis();
        List<Write> writes = new ArrayList<>();
        for (int sensor : sensors) {
            City.Spot spot = spots.apply(sensor);
            writes.add(new Write(action, sensor, spot.lat(), spot.lon(), spot.gateway(), beganMillis, Write.NEVER));
        }
        writes.forEach(witness::write);
        return Retry.untilDone(cluster, call).thenRun(() -> {
            long nowMillis = cluster.clock().wallMillis();
            for (Write write : writes) {
                ended.add(write.acknowledgedAt(nowMillis));
                witness.write(ended.getLast());
            }
        });
    }

    private City.Spot home(int sensor) {
        return CityLoader.home(world.city(), sensor);
    }
}

package org.harbinger.lab.load;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.harbinger.api.Sensor;
import org.harbinger.field.world.City;
import org.harbinger.field.world.World;
import org.harbinger.lab.evidence.ReadBack;
import org.harbinger.lab.evidence.Witness;
import org.harbinger.lab.evidence.Write;
import org.harbinger.lab.load.ClusterUnderTest.Held;
import org.harbinger.lab.traffic.Slot;
import org.jspecify.annotations.Nullable;

/** Reads back every sensor of the city after a run, beside what the cluster acknowledged for it. */
public final class Audit {
    /** Where a sensor should be (null if nowhere), and how many models were uploaded since it was registered. */
    private record Expected(City.@Nullable Spot spot, int models) {}

    private final World world;
    private final Map<Integer, Sensor> edited;
    private final Map<Integer, Expected> changed = new HashMap<>();

    /** {@code writes} are the run's acknowledged ones, in order. The city was loaded whole before them. */
    public Audit(World world, List<Write> writes) {
        this(world, writes, Map.of());
    }

    /** {@code edited} has the last put of each sensor that was given other fields than the city's. */
    public Audit(World world, List<Write> writes, Map<Integer, Sensor> edited) {
        this.edited = edited;
        this.world = world;
        for (Write write : writes) {
            City.Spot spot = new City.Spot(write.lat(), write.lon(), write.gateway());
            int models = expected(write.sensor()).models();
            changed.put(
                    write.sensor(),
                    switch (write.action()) {
                        case PUT, PUT_OUT_OF_SERVICE -> new Expected(spot, models);
                        case REMOVE -> new Expected(null, 0);
                        case UPLOAD_MODEL -> new Expected(spot, models + 1);
                    });
        }
    }

    /** Blocks until done. Turn the radio off first, so that nothing lost can be learnt again. */
    public void run(ClusterUnderTest cluster, Witness witness) {
        run(cluster, Slot.ONLY, witness);
    }

    /** One of several readers, which take the batches of sensors in turn. */
    public void run(ClusterUnderTest cluster, Slot slot, Witness witness) {
        City city = world.city();
        for (int from = slot.index() * CityLoader.BATCH;
                from < city.sensors();
                from += slot.count() * CityLoader.BATCH) {
            int[] sensors = IntStream.range(from, Math.min(city.sensors(), from + CityLoader.BATCH))
                    .filter(sensor -> sensor < city.initialSensors() || changed.containsKey(sensor))
                    .toArray();
            List<String> ids = IntStream.of(sensors).mapToObj(city::id).toList();
            CompletableFuture<List<Held>> found = Retry.untilDone(cluster, () -> cluster.lookUp(ids));
            cluster.await(found.thenAcceptAsync(held -> compare(sensors, held, witness), cluster.loop()));
        }
    }

    private void compare(int[] sensors, List<Held> found, Witness witness) {
        Map<String, Held> byId = new HashMap<>();
        found.forEach(held -> byId.put(held.sensor().id(), held));
        for (int sensor : sensors) {
            String id = world.city().id(sensor);
            Expected expected = expected(sensor);
            City.Spot spot = expected.spot();
            Held held = byId.get(id);
            witness.readBack(new ReadBack(
                    id,
                    spot == null ? null : edited.getOrDefault(sensor, CityLoader.registration(world, sensor, spot)),
                    held == null ? null : held.sensor(),
                    expected.models(),
                    held == null ? 0 : held.modelVersion()));
        }
    }

    private Expected expected(int sensor) {
        Expected expected = changed.get(sensor);
        if (expected != null) {
            return expected;
        }
        return sensor < world.city().initialSensors()
                ? new Expected(CityLoader.home(world.city(), sensor), 1)
                : new Expected(null, 0);
    }
}

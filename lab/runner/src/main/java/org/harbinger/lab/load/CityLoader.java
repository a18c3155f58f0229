package org.harbinger.lab.load;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.harbinger.api.Expected;
import org.harbinger.api.Gateway;
import org.harbinger.api.Kind;
import org.harbinger.api.Reach;
import org.harbinger.api.Sensor;
import org.harbinger.field.world.City;
import org.harbinger.field.world.World;
import org.harbinger.index.admin.ClusterStatus;
import org.harbinger.lab.evidence.Blocks;
import org.harbinger.lab.traffic.Slot;

/** Puts a scenario's city into a cluster through the operator's interface. Each step blocks, and is safe to repeat. */
public final class CityLoader {
    static final int BATCH = 10_000;
    private static final int BATCHES_UNDER_WAY = 4;
    private static final long POLL_NANOS = 1_000_000_000L;

    private final World world;
    private final ClusterUnderTest cluster;

    private final Slot slot;

    public CityLoader(World world, ClusterUnderTest cluster) {
        this(world, cluster, Slot.ONLY);
    }

    /** One of several loaders, which take the batches of sensors in turn. */
    public CityLoader(World world, ClusterUnderTest cluster, Slot slot) {
        this.slot = slot;
        this.world = world;
        this.cluster = cluster;
    }

    /** Every step in order. {@code addresses} gives each gateway's {@code host:port}. */
    public void loadAll(IntFunction<String> addresses, ModelCache models) {
        putGateways(addresses);
        registerSensors();
        uploadModels(models);
    }

    public void putGateways(IntFunction<String> addresses) {
        double capacity = world.scenario().radio().gatewayReadsPerSecond();
        List<Gateway> gateways = IntStream.range(0, world.city().gateways())
                .mapToObj(g -> new Gateway(world.city().gatewayId(g), addresses.apply(g), capacity, false))
                .toList();
        call(() -> cluster.putGateways(gateways));
    }

    public void registerSensors() {
        for (Kind kind : CityModels.kindsOf(world)) {
            call(() -> cluster.putKind(kind));
        }
        announce();
        inBatches((from, to) -> {
            List<Sensor> sensors = IntStream.range(from, to)
                    .mapToObj(sensor -> registration(world, sensor, home(world.city(), sensor)))
                    .toList();
            return () -> cluster.putSensors(sensors);
        });
    }

    /** Tells the cluster of every kind at once, by one sensor from each stretch of the city. */
    private void announce() {
        City city = world.city();
        int sensors = city.initialSensors();
        int step = Math.max(1, Math.ceilDiv(sensors, Expected.MOST_PLACES));
        SplittableRandom random = new SplittableRandom(1);
        IntStream.range(0, sensors / step)
                .map(stretch -> stretch * step + random.nextInt(step))
                .boxed()
                .collect(Collectors.groupingBy(city::kindName, TreeMap::new, Collectors.toList()))
                .entrySet()
                .stream()
                .map(kind -> {
                    List<Integer> sample = kind.getValue();
                    Expected expected = new Expected(
                            (long) step * sample.size(),
                            sample.stream().map(city::lat).toList(),
                            sample.stream().map(city::lon).toList());
                    return cluster.expect(kind.getKey(), expected).handle((_, _) -> true); // It only saves time.
                })
                .toList()
                .forEach(cluster::await);
    }

    public void uploadModels(ModelCache models) {
        uploadKindModels(models.models());
        uploadSensorModels(models::batch);
    }

    public void uploadKindModels(CityModels models) {
        List<String> kinds = world.scenario().kinds();
        for (int kind = 0; kind < kinds.size(); kind++) {
            String name = kinds.get(kind);
            byte[] model = models.kindModel(kind);
            call(() -> cluster.putKindModel(name, model));
        }
    }

    /** Fits and uploads at once, so that no more than a few batches of models are ever in memory. */
    public void uploadSensorModels(BiFunction<Integer, Integer, List<ClusterUnderTest.Model>> fit) {
        inBatches((from, to) -> {
            List<ClusterUnderTest.Model> batch = fit.apply(from, to);
            return () -> cluster.putModels(batch);
        });
    }

    /**
     * Waits until the cluster is healthy and has stopped splitting and moving shards.
     *
     * @param quietSeconds for how long the placement must stay as it is
     * @return whether that happened within {@code mostSeconds}
     */
    public boolean awaitSettled(int quietSeconds, int mostSeconds) {
        List<List<String>> before = List.of();
        int quiet = 0;
        for (int second = 0; second < mostSeconds; second++) {
            ClusterStatus status = cluster.await(Retry.untilDone(cluster, cluster::status));
            List<List<String>> placement = status.groups().stream()
                    .map(ClusterStatus.GroupStatus::members)
                    .toList();
            boolean healthy = status.health() == ClusterStatus.Health.HEALTHY;
            quiet = healthy && placement.equals(before) ? quiet + 1 : 0;
            if (healthy && quiet >= quietSeconds) {
                return true;
            }
            before = placement;
            CompletableFuture<Void> pause = new CompletableFuture<>();
            cluster.loop().schedule(POLL_NANOS, () -> pause.complete(null));
            cluster.await(pause);
        }
        return false;
    }

    public static City.Spot home(City city, int sensor) {
        return new City.Spot(city.lat(sensor), city.lon(sensor), city.gateway(sensor));
    }

    public static Sensor registration(World world, int sensor, City.Spot spot) {
        City city = world.city();
        return new Sensor(
                        city.id(sensor),
                        city.kindName(sensor),
                        city.gatewayId(spot.gateway()),
                        spot.lat(),
                        spot.lon(),
                        "",
                        world.truth().capacity(sensor),
                        city.readsPerHour(sensor),
                        false)
                .withAttributes(Blocks.attributes(world, sensor))
                .withHeartbeatSeconds(city.heartbeatSeconds(sensor))
                .withReach(city.sleeps(sensor) ? Reach.ON_WAKE : Reach.ALWAYS)
                .withReadsPerDay(city.readsPerDay(sensor));
    }

    private void inBatches(BiFunction<Integer, Integer, Supplier<CompletableFuture<?>>> prepare) {
        Deque<CompletableFuture<Object>> underWay = new ArrayDeque<>();
        int sensors = world.city().initialSensors();
        for (int from = slot.index() * BATCH; from < sensors; from += slot.count() * BATCH) {
            Supplier<CompletableFuture<?>> batch = prepare.apply(from, Math.min(sensors, from + BATCH));
            if (underWay.size() == BATCHES_UNDER_WAY) {
                cluster.await(underWay.remove());
            }
            underWay.add(Retry.untilDone(cluster, batch));
        }
        underWay.forEach(cluster::await);
    }

    private void call(Supplier<CompletableFuture<?>> write) {
        cluster.await(Retry.untilDone(cluster, write));
    }
}

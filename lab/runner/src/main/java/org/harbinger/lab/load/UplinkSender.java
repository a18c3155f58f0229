package org.harbinger.lab.load;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.harbinger.api.Coverage;
import org.harbinger.api.PushedReading;
import org.harbinger.field.world.Uplinks;
import org.harbinger.field.world.Uplinks.Uplink;
import org.harbinger.field.world.World;
import org.harbinger.lab.evidence.Witness;

/**
 * Stands for a network server that forwards the city's uplinks. It pushes what the radio has brought a few times a second, and sends
 * again whatever is not acknowledged. So after a fault the cluster gets repeats, and readings out of order. If sensors send
 * changes, it also states each gateway's coverage, up to the oldest reading that has not been acknowledged.
 */
final class UplinkSender {
    private static final long TICK_MILLIS = 250;
    private static final int REQUEST_ROWS = 2_000;
    private static final int MOST_UNDER_WAY = 8;

    private final World world;
    private final Schedule schedule;
    private final ClusterUnderTest cluster;
    private final Witness witness;
    private final Uplinks.Cursor cursor;
    private final PriorityQueue<Uplink> onTheRadio =
            new PriorityQueue<>(Comparator.comparingLong(UplinkSender::arrivalMillis));
    private final Deque<Uplink> unsent = new ArrayDeque<>();
    private final Uplinks uplinks;
    private final long startMillis;
    private final Set<List<Uplink>> underWay = Collections.newSetFromMap(new IdentityHashMap<>());
    private long coveredMillis;

    private UplinkSender(World world, Schedule schedule, Witness witness) {
        this.world = world;
        this.schedule = schedule;
        this.cluster = schedule.cluster();
        this.witness = witness;
        this.uplinks = new Uplinks(world);
        this.startMillis = nowMillis();
        this.coveredMillis = startMillis;
        this.cursor = uplinks.from(startMillis, _ -> true);
    }

    /** Sends until the scenario's time is up. */
    static void start(World world, Schedule schedule, Witness witness) {
        if (world.scenario().hasUplinks()) {
            schedule.cluster().loop().execute(new UplinkSender(world, schedule, witness)::tick);
        }
    }

    private void tick() {
        long nowMillis = nowMillis();
        if (nowMillis >= world.scenario().durationMillis()) {
            return;
        }
        // Looking up thousands of true values must delay no query that is due.
        var _ = CompletableFuture.supplyAsync(() -> arrivedBy(nowMillis), cluster.background())
                .thenAcceptAsync(
                        arrived -> {
                            unsent.addAll(arrived);
                            send();
                            cover(nowMillis);
                            var _ = schedule.at(nowMillis + TICK_MILLIS).thenRun(this::tick);
                        },
                        cluster.loop());
    }

    private void cover(long nowMillis) {
        if (nowMillis - coveredMillis < Coverage.PERIOD_MILLIS
                || world.scenario().city().devices().changes().shares().isEmpty()
                || uplinks.isSourceDown(nowMillis)) {
            return;
        }
        coveredMillis = nowMillis;
        long sinceMillis = Math.max(startMillis, uplinks.sourceReturnedMillis(nowMillis));
        long throughMillis = Stream.concat(unsent.stream(), underWay.stream().flatMap(List::stream))
                .mapToLong(uplink -> arrivalMillis(uplink) - 1)
                .reduce(nowMillis, Math::min);
        for (int gateway = 0;
                sinceMillis <= throughMillis && gateway < world.city().gateways();
                gateway++) {
            var _ = cluster.cover(
                    world.city().gatewayId(gateway),
                    new Coverage(
                            schedule.timeline().unixMillis(sinceMillis),
                            schedule.timeline().unixMillis(throughMillis)));
        }
    }

    private List<Uplink> arrivedBy(long nowMillis) {
        cursor.advanceTo(nowMillis, onTheRadio::add);
        List<Uplink> arrived = new ArrayList<>();
        while (!onTheRadio.isEmpty() && arrivalMillis(onTheRadio.peek()) <= nowMillis) {
            arrived.add(onTheRadio.remove());
        }
        return arrived;
    }

    private void send() {
        while (!unsent.isEmpty() && underWay.size() < MOST_UNDER_WAY) {
            List<Uplink> batch = new ArrayList<>();
            while (!unsent.isEmpty() && batch.size() < REQUEST_ROWS) {
                batch.add(unsent.removeFirst());
            }
            underWay.add(batch);
            long sentMillis = cluster.clock().wallMillis();
            var _ = CompletableFuture.supplyAsync(
                            () -> cluster.push(
                                    batch.stream().map(this::readingOf).toList()),
                            cluster.background())
                    .thenCompose(refused -> refused)
                    .whenCompleteAsync(
                            (refused, failure) -> {
                                underWay.remove(batch);
                                if (failure == null) {
                                    acknowledged(batch, refused, sentMillis);
                                } else {
                                    unsent.addAll(batch);
                                }
                            },
                            cluster.loop());
        }
    }

    private void acknowledged(List<Uplink> batch, Set<Integer> refused, long sentMillis) {
        List<Uplink> saved = new ArrayList<>(batch.size());
        for (int row = 0; row < batch.size(); row++) {
            if (!refused.contains(row)) {
                saved.add(batch.get(row));
            }
        }
        witness.pushed(saved, sentMillis, cluster.clock().wallMillis());
        lookForWaiting(saved);
    }

    /** A push may wait behind a read until another replaces it, so answers alone would never show its value. */
    private void lookForWaiting(List<Uplink> saved) {
        Map<String, List<Uplink>> byId = saved.stream()
                .collect(Collectors.groupingBy(
                        uplink -> world.city().id(uplink.sensor()), TreeMap::new, Collectors.toList()));
        var _ = cluster.waitingPushes(List.copyOf(byId.keySet()))
                .thenAcceptAsync(
                        waiting -> waiting.forEach(held -> byId.getOrDefault(held.id(), List.of()).stream()
                                .filter(uplink ->
                                        schedule.timeline().unixMillis(uplink.takenMillis()) == held.takenMillis())
                                .forEach(uplink -> witness.waiting(uplink, held.value()))),
                        cluster.loop());
    }

    private PushedReading readingOf(Uplink uplink) {
        return PushedReading.of(
                world.city().id(uplink.sensor()),
                uplink.value(),
                schedule.timeline().unixMillis(uplink.takenMillis()));
    }

    private static long arrivalMillis(Uplink uplink) {
        return uplink.takenMillis() + uplink.delayMillis();
    }

    private long nowMillis() {
        return Math.floorDiv(schedule.nowNanos(), Schedule.NANOS_PER_MILLI);
    }
}

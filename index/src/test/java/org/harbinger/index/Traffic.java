package org.harbinger.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.harbinger.api.Answer;
import org.harbinger.api.Area;
import org.harbinger.api.Query;
import org.harbinger.api.Rows;
import org.harbinger.api.Sensor;
import org.jspecify.annotations.Nullable;

/**
 * Random writes, moves, splits and searches on any running server, some of them for docks that count their contacts. It keeps what
 * each id may be registered as, and judges every answer by that.
 */
public final class Traffic {
    public static final int SENSORS = 100;

    private static final int DOCKS = 8;

    /** The docks before this one are written only to bring them back, so they keep their places. */
    private static final int FIRST_WRITTEN = DOCKS / 2;

    private static final int WRITTEN = 50;

    /** After this, a write that has not been answered is saved or never will be. */
    public static final int WRITE_MILLIS = 45_000;

    /** What is known of one id. */
    public static final class Known {
        public final String id;
        public final Set<Optional<Sensor>> allowed = new HashSet<>();
        /** What a restore that is under way would add. */
        public Optional<Sensor> restorable = Optional.empty();

        private final Set<Optional<Sensor>> earlier = new HashSet<>();
        private long busyUntilNanos;
        private boolean lastWriteMayAdd;
        private int widenings;
        private long version;
        private long seq;

        public Known(String id) {
            this.id = id;
        }

        public void allow(Optional<Sensor> state) {
            allowed.add(state);
            earlier.add(state);
            widenings++;
        }

        /** For a survivor that has only the start of its log. */
        public void allowEarlierStates() {
            List.copyOf(earlier).forEach(this::allow);
        }
    }

    /** What an answer may show of one id. */
    private record Expected(Set<Optional<Sensor>> states, long leastSeq) {}

    public final List<Known> known =
            IntStream.range(0, SENSORS).mapToObj(n -> new Known("d" + n)).toList();
    public final List<String> faults = new ArrayList<>();

    /** Whether a write that is acknowledged now may be held only by servers that will be lost. */
    public boolean atRisk;

    /** Whether a write of an id that may have been absent has been under way since {@link #watchForAdditions}. */
    public boolean mayHaveAdded;

    /** Whether writes only change sensors that exist, so that a backup goes on holding every id. */
    public boolean keepsIds;

    /** Whether shards also merge, about once a second. */
    public boolean merges;

    private final List<TestCluster> replaced = new ArrayList<>();
    private TestCluster cluster;
    private final Random random;
    private final ArmedDocks radio;
    private final Map<String, Sensor> docks = new HashMap<>();

    public Traffic(TestCluster cluster, Random random) {
        this.cluster = cluster;
        this.random = random;
        this.radio = new ArmedDocks(cluster.sim);
        cluster.radios = _ -> radio;
        cluster.gateway("north").crash();
        cluster.startGateway("north");
        cluster.sim.onHalt(halt -> faults.add(halt.getMessage() + " " + halt.getCause()));
        List<Sensor> sensors = known.stream().map(this::somewhere).toList();
        assertThat(cluster.await(cluster.registry().putAll(sensors)).refused()).isEmpty();
        IntStream.range(0, SENSORS).forEach(n -> known.get(n).allow(Optional.of(sensors.get(n))));
    }

    /** Goes on with a cluster that has taken the last one's place. Any server of that one which runs still gets its share. */
    public void moveTo(TestCluster next) {
        replaced.add(cluster);
        cluster = next;
    }

    public void run(int millis) {
        runUntil(() -> false, millis);
    }

    public boolean runUntil(BooleanSupplier done, int mostMillis) {
        for (int left = mostMillis; left > 0 && !done.getAsBoolean(); ) {
            // Long stretches are thinned out, so that the time goes to the moments around each fault.
            int step = Math.min(left, Math.min(left, mostMillis - left) < 3_000 ? 25 : 100);
            if (!cluster.running().isEmpty()) {
                act();
            } else if (replaced.stream().anyMatch(old -> !old.running().isEmpty())) {
                search(TestCluster.everything().withThresholds(0.9, 0), _ -> true);
                write(known.get(FIRST_WRITTEN + random.nextInt(WRITTEN)));
            }
            cluster.sim.runUntil(done, Duration.ofMillis(step));
            left -= step;
            assertThat(faults).isEmpty();
        }
        return done.getAsBoolean();
    }

    /** Asks only for the docks, which has them read once their budgets allow. */
    public void demandDocks(int seconds) {
        for (int second = 0; second < seconds; second += 10) {
            radio.dock("d" + random.nextInt(DOCKS)).set(random.nextBoolean() ? 0 : 9);
            IntStream.range(0, DOCKS).forEach(this::demand);
            cluster.runSeconds(10);
        }
    }

    /** Registers a sensor again, and checks that this is acknowledged. */
    public void bringBack(Known one) {
        Sensor sensor = somewhere(one);
        one.allow(Optional.of(sensor));
        noteVersion(one, cluster.await(cluster.registry().put(sensor)).version());
        one.allowed.retainAll(Set.of(Optional.of(sensor)));
    }

    /** The contacts of any stretch fit the bucket, which is what keeps them to 30 an hour. */
    public void assertWithinBudgets() {
        for (int n = 0; n < DOCKS; n++) {
            List<Long> times = radio.dock("d" + n).contactMillis;
            for (int first = 0; first < times.size(); first++) {
                for (int last = first + 3; last < times.size(); last++) {
                    assertThat(times.get(last) - times.get(first))
                            .as("contacts %d to %d of d%d, at %s", first, last, n, times)
                            .isGreaterThanOrEqualTo((last - first - 2) * 120_000L);
                }
            }
        }
        cluster.transmissions.forEach((id, all) -> assertThat(all)
                .as("the numbers of %s", id)
                .extracting(TestCluster.Transmission::seq)
                .isSorted()
                .doesNotHaveDuplicates());
    }

    public void watchForAdditions() {
        mayHaveAdded =
                known.stream().anyMatch(one -> one.lastWriteMayAdd && cluster.sim.nowNanos() < one.busyUntilNanos);
    }

    public boolean isWritten(Known one) {
        return known.subList(FIRST_WRITTEN, FIRST_WRITTEN + WRITTEN).contains(one);
    }

    public String anyServer() {
        return cluster.running().get(random.nextInt(cluster.running().size()));
    }

    private String anyServerOfAnyCluster() {
        List<String> all = new ArrayList<>(cluster.running());
        replaced.forEach(old -> all.addAll(old.running()));
        return all.get(random.nextInt(all.size()));
    }

    private TestCluster clusterOf(String server) {
        return replaced.stream()
                .filter(old -> old.machine(server) != null)
                .findAny()
                .orElse(cluster);
    }

    private void act() {
        switch (random.nextInt(60)) {
            case 0 -> {
                if (cluster.node().topology().shardsOf(TestCluster.KIND).size() < (atRisk ? 12 : 8)) {
                    cluster.node(anyServer()).admin().splitBusiest(1);
                }
            }
            case 1 -> radio.dock("d" + random.nextInt(DOCKS)).set(random.nextBoolean() ? 0 : 9);
            case 2, 3, 4 -> demand(random.nextInt(DOCKS));
            case 5, 6, 7, 8, 9, 10 -> search(TestCluster.everything().withThresholds(0.9, 0), _ -> true);
            case 11, 12, 13, 14, 15, 16, 17, 18, 19, 20 -> write(known.get(FIRST_WRITTEN + random.nextInt(WRITTEN)));
            case 21, 22 -> {
                if (merges) {
                    Merges.beginAny(cluster, anyServer(), random);
                }
            }
            default -> {}
        }
    }

    private void demand(int dock) {
        search(TestCluster.verifying(docks.get("d" + dock)), null);
    }

    /** Lists a random square of about 2 km, which touches only a few shards. */
    public void searchSomewhere() {
        Sensor corner = TestCluster.sensor("corner", random);
        double north = corner.lat() + 0.02;
        double east = corner.lon() + 0.03;
        search(
                TestCluster.everything()
                        .withThresholds(0.9, 0)
                        .withArea(new Area.Box(corner.lon(), corner.lat(), east, north)),
                one -> corner.lat() < one.lat() && one.lat() < north && corner.lon() < one.lon() && one.lon() < east);
    }

    /** Without {@code inScope}, it judges only the numbers of the readings. */
    private void search(Query query, @Nullable Predicate<Sensor> inScope) {
        List<Integer> widenings = known.stream().map(one -> one.widenings).toList();
        String server = anyServerOfAnyCluster();
        List<Expected> expected = known.stream()
                .map(one -> new Expected(Set.copyOf(one.allowed), one.seq))
                .toList();
        clusterOf(server).startSearch(server, query).thenAccept(answer -> {
            checkNumbers(answer.rows(), expected);
            for (int n = 0; n < SENSORS && inScope != null && answer.complete(); n++) {
                if (known.get(n).widenings == widenings.get(n)) {
                    checkListing(
                            server, answer, known.get(n).id, expected.get(n).states(), inScope);
                }
            }
        });
    }

    private void checkNumbers(Rows rows, List<Expected> expected) {
        for (int row = 0; row < rows.size(); row++) {
            int n = Integer.parseInt(rows.id(row).substring(1));
            long least = expected.get(n).leastSeq();
            if (rows.hasReading(row) && rows.seq(row) < least) {
                fault("d" + n + " has seq " + rows.seq(row) + " after " + least);
            } else if (rows.hasReading(row)) {
                known.get(n).seq = Math.max(known.get(n).seq, rows.seq(row));
            }
        }
    }

    private void checkListing(
            String server, Answer answer, String id, Set<Optional<Sensor>> states, Predicate<Sensor> inScope) {
        Rows rows = answer.rows();
        long times = IntStream.range(0, rows.size())
                .filter(row -> rows.id(row).equals(id))
                .count();
        if (times > 1
                || states.stream().noneMatch(state -> state.filter(inScope).isPresent() == (times == 1))) {
            fault("a complete answer from " + server + " has " + id + " " + times + " times");
        }
    }

    /** One at a time for each id. */
    private void write(Known one) {
        if (cluster.sim.nowNanos() < one.busyUntilNanos) {
            return;
        }
        one.busyUntilNanos =
                cluster.sim.nowNanos() + Duration.ofMillis(WRITE_MILLIS).toNanos();
        Optional<Sensor> next = Optional.of(somewhere(one)).filter(_ -> keepsIds || random.nextInt(4) > 0);
        boolean beganAtRisk = atRisk;
        one.lastWriteMayAdd = next.isPresent() && one.allowed.contains(Optional.empty());
        mayHaveAdded |= one.lastWriteMayAdd;
        one.allow(next);
        if (next.isEmpty()) {
            one.allow(one.restorable);
        }
        String server = anyServerOfAnyCluster();
        IndexNode node = clusterOf(server).node(server);
        CompletableFuture<Void> saved = next.isEmpty()
                ? node.registry().delete(one.id).thenAccept(_ -> {})
                : node.registry().put(next.get()).thenAccept(done -> noteVersion(one, done.version()));
        Optional<Sensor> restorable = one.restorable;
        saved.thenRun(() -> {
            one.busyUntilNanos = 0;
            Predicate<Optional<Sensor>> isOver = state -> !state.equals(next)
                    && !(next.isEmpty() && (state.equals(restorable) || state.equals(one.restorable)));
            if (!beganAtRisk && !atRisk) {
                one.allowed.removeIf(isOver);
            }
        });
    }

    private void noteVersion(Known one, long version) {
        if (version <= one.version) {
            fault(one.id + " has version " + version + " after " + one.version);
        }
        one.version = version;
    }

    private Sensor somewhere(Known one) {
        Sensor place = TestCluster.sensor(one.id, random);
        if (known.indexOf(one) >= DOCKS) {
            return place;
        }
        Sensor dock = Sensor.of(one.id, TestCluster.KIND, "north", place.lat(), place.lon());
        docks.put(one.id, dock);
        return TestCluster.named(dock, random.nextInt(4) > 0 ? "dock" : "");
    }

    private void fault(String what) {
        faults.add(what + " at " + cluster.sim);
    }
}

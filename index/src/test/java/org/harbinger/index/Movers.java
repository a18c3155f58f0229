package org.harbinger.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.Answer;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Query;
import org.harbinger.api.Sensor;
import org.harbinger.core.geo.Cells;
import org.harbinger.index.TestCluster.Transmission;
import org.harbinger.index.directory.Registry;
import org.harbinger.index.metadata.ClosedParts;
import org.harbinger.index.metadata.wire.CellRange;
import org.harbinger.index.metadata.wire.Loss;

/**
 * Sensors that are moved, removed, pushed to and read, and looked for wherever they have been. Unlike {@link Traffic}, it lets
 * a recovery undo a write only if that was made before a loss, and was saved in an area that the recovery closed.
 */
public final class Movers {
    private static final int SENSORS = 200;

    /** A removal has no state. */
    private static final class Write {
        final Optional<Sensor> state;
        final long sentMillis;
        boolean acknowledged;

        Write(Optional<Sensor> state, long sentMillis) {
            this.state = state;
            this.sentMillis = sentMillis;
        }
    }

    private static final class Mover {
        final String id;
        final List<Write> writes = new ArrayList<>();
        long seq;

        Mover(Sensor first) {
            id = first.id();
            writes.add(new Write(Optional.of(first), 0));
            writes.getFirst().acknowledged = true;
        }

        List<Sensor> places() {
            return writes.stream().flatMap(write -> write.state.stream()).toList();
        }
    }

    private final TestCluster cluster;
    private final Random random;
    private final List<Mover> all;
    private final List<String> faults = new ArrayList<>();
    private final Set<CellRange> closed = new HashSet<>();
    private long lossMillis;

    public Movers(TestCluster cluster, Random random) {
        this.cluster = cluster;
        this.random = random;
        this.all = cluster.register(SENSORS).stream().map(Mover::new).toList();
        cluster.sim.onHalt(halt -> faults.add(halt.getMessage() + " " + halt.getCause()));
    }

    /** Does one thing on one server. */
    public void act() {
        assertThat(faults).isEmpty();
        String server = any(cluster.running());
        IndexNode node = cluster.node(server);
        closed.addAll(
                node.topology().cluster().getRepairs().getRecovery().getScope().getAreasList());
        if (new ClosedParts(node.topology()).isEverything()) {
            closed.add(CellRange.newBuilder().setToCell(Cells.END).build());
        }
        Mover one = any(all);
        switch (random.nextInt(8)) {
            case 0 -> write(node.registry(), one);
            case 1 -> node.registry().push(List.of(PushedReading.of(one.id, 9, cluster.sim.nowMillis())), "");
            default -> lookFor(server, one);
        }
    }

    public void demandAll() {
        all.forEach(one -> cluster.startSearch(
                any(cluster.running()), TestCluster.verifying(one.places().getLast())));
    }

    /** A sensor may be missing only from a closed area, and only if the cluster says so. */
    public void assertRegistered() {
        cluster.runSeconds(Traffic.WRITE_MILLIS / 1_000);
        Map<String, Sensor> held = new HashMap<>();
        cluster.listAll().forEach(one -> held.put(one.sensor().id(), one.sensor()));
        assertThat(TestCluster.ids(cluster.search(
                        any(cluster.running()), TestCluster.everything().withThresholds(0.9, 0))))
                .containsExactlyInAnyOrderElementsOf(held.keySet());
        int missing = 0;
        for (Mover one : all) {
            List<Optional<Sensor>> states = possibleStates(one, one.writes.size());
            if (!states.contains(Optional.ofNullable(held.get(one.id)))) {
                assertThat(held.get(one.id))
                        .as("%s, which may be %s", one.id, states)
                        .isNull();
                assertThat(states).as("the missing %s", one.id).anyMatch(this::isClosed);
                missing++;
            }
        }
        Loss loss = cluster.node().topology().cluster().getRepairs().getLoss();
        assertThat(missing).isLessThanOrEqualTo(loss.getUnnamed() ? missing : loss.getSensors());
    }

    public void assertWithinBudgets() {
        assertThat(faults).isEmpty();
        cluster.transmissions.forEach((id, sent) -> {
            assertThat(sent).as(id).extracting(Transmission::seq).isSorted().doesNotHaveDuplicates();
            for (int first = 0; first < sent.size(); first++) {
                for (int last = first + 3; last < sent.size(); last++) {
                    assertThat(sent.get(last).nanos() - sent.get(first).nanos())
                            .as("reads %d to %d of %s, in %s", first, last, id, sent)
                            .isGreaterThanOrEqualTo((last - first - 2) * 120_000_000_000L);
                }
            }
        });
    }

    /** One at a time for each id. */
    private void write(Registry registry, Mover one) {
        Write last = one.writes.getLast();
        if (!last.acknowledged && cluster.sim.nowMillis() < last.sentMillis + Traffic.WRITE_MILLIS) {
            return;
        }
        Sensor place = random.nextBoolean() ? any(one.places()) : TestCluster.sensor(one.id, random);
        Write write = new Write(Optional.of(place).filter(_ -> random.nextInt(5) > 0), cluster.sim.nowMillis());
        one.writes.add(write);
        CompletableFuture<?> saved = write.state.isPresent() ? registry.put(place) : registry.delete(one.id);
        saved.thenRun(() -> write.acknowledged = true);
    }

    private void lookFor(String server, Mover one) {
        Sensor place = any(one.places());
        Query query = TestCluster.verifying(place);
        int writes = one.writes.size();
        List<Optional<Sensor>> before = possibleStates(one, writes);
        long seq = one.seq;
        cluster.startSearch(server, query).thenAccept(answer -> {
            int row = TestCluster.ids(answer).indexOf(one.id);
            if (row >= 0 && answer.rows().hasReading(row)) {
                if (answer.rows().seq(row) < seq) {
                    fault(one.id + " has seq " + answer.rows().seq(row) + " after " + seq);
                }
                one.seq = Math.max(one.seq, answer.rows().seq(row));
            }
            List<Optional<Sensor>> states = new ArrayList<>(before);
            states.addAll(possibleStates(one, writes));
            one.writes.subList(writes, one.writes.size()).forEach(later -> states.add(later.state));
            checkListing(answer, place, states);
        });
    }

    private void checkListing(Answer answer, Sensor place, List<Optional<Sensor>> states) {
        long times = TestCluster.ids(answer).stream().filter(place.id()::equals).count();
        boolean isPossible = states.stream().anyMatch(state -> state.equals(Optional.of(place)) == (times == 1));
        if (times > 1 || (answer.complete() && !isPossible)) {
            fault("an answer has " + place + " " + times + " times, though it may be " + states);
        }
    }

    /** What the first {@code count} writes may have left: the last that must stand, or any after it. */
    private List<Optional<Sensor>> possibleStates(Mover one, int count) {
        List<Optional<Sensor>> states = new ArrayList<>();
        for (Write write : one.writes.subList(0, count)) {
            boolean wasInClosedArea = write.state.isPresent()
                    ? isClosed(write.state)
                    : states.stream().anyMatch(this::isClosed);
            if (write.acknowledged && !(wasInClosedArea && write.sentMillis <= lossMillis)) {
                states.clear();
            }
            states.add(write.state);
        }
        return states;
    }

    /** Servers have just been lost, perhaps with the only copies of some writes. */
    public void noteLoss() {
        lossMillis = cluster.sim.nowMillis();
    }

    private boolean isClosed(Optional<Sensor> state) {
        return state.map(sensor -> Cells.of(sensor.lat(), sensor.lon()))
                .filter(cell -> closed.stream().anyMatch(area -> area.getFromCell() <= cell && cell < area.getToCell()))
                .isPresent();
    }

    private void fault(String what) {
        faults.add(what + " at " + cluster.sim);
    }

    private <T> T any(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}

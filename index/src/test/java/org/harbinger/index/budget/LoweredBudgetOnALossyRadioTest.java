package org.harbinger.index.budget;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.harbinger.api.Query;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.index.directory.BackedUp;
import org.harbinger.index.directory.Registry;
import org.harbinger.protocol.Radio;
import org.harbinger.protocol.wire.Arm;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Armed stock CoAP docks have their budgets lowered from 30, while an app verifies them all the time. Each report takes five
 * tries, and some docks miss their next probes. Every contact from the acknowledgement on is counted.
 */
class LoweredBudgetOnALossyRadioTest implements Radio {
    private static final long HOUR_MILLIS = 3_600_000;
    private static final int TRIES = 5;
    /** When a dock first has something to report: before its gateway can be told, or long after. */
    private static final List<Integer> NEWS_MILLIS = List.of(1, 600_000, 3_000_000);

    private final TestCluster cluster = new TestCluster(5, 1);
    private final Map<String, Dock> docks = new LinkedHashMap<>();
    private Listener listener;
    private boolean keepsReports = true;
    private String laterKind = TestCluster.KIND;
    private Runnable meanwhile = () -> {};

    private final class Dock {
        final String id = "d" + docks.size();
        final double lat = 51.5 + docks.size() * 1e-5;
        final List<Long> contactMillis = new ArrayList<>();
        final int budget;
        final int newsMillis;
        int toLose;
        boolean losing;
        int arms;
        int gapMillis;
        long seq;
        double value = 7;

        Dock(int budget, int newsMillis, int toLose) {
            this.budget = budget;
            this.newsMillis = newsMillis;
            this.toLose = toLose;
            docks.put(id, this);
        }

        Sensor with(int readsPerHour) {
            return with(TestCluster.KIND, readsPerHour);
        }

        Sensor with(String kind, int readsPerHour) {
            return new Sensor(id, kind, "north", lat, -0.12, "", 0, readsPerHour, false).withReports(true);
        }

        void reportAfter(int millis) {
            int arm = arms;
            cluster.sim.after(Duration.ofMillis(millis), () -> {
                if (arm == arms) {
                    value = 7 - value;
                    contactMillis.addAll(Collections.nCopies(TRIES, cluster.sim.nowMillis()));
                    listener.heard(id, ++seq, Reply.fresh(value), kept -> arms += kept || arm != arms ? 0 : 1);
                    reportAfter(gapMillis);
                }
            });
        }

        long mostInAnHour() {
            return contactMillis.stream()
                    .mapToLong(from -> contactMillis.stream()
                            .filter(millis -> from <= millis && millis <= from + HOUR_MILLIS)
                            .count())
                    .max()
                    .orElse(0);
        }
    }

    @Test
    void shouldKeepEveryBudgetThatHasRoomForAProbeAndTheReportThatIsRejected() {
        addDocks(6, 29, newsMillis -> newsMillis > 1);
        addDocks(11, 29, newsMillis -> newsMillis == 1);

        lowerBudgets(Duration.ZERO);

        assertBudgetsAreKept();
    }

    @Test
    void shouldKeepEveryBudgetThatHasRoomForTheOldArmWhileItsGatewayCannotBeTold() {
        addDocks(11, 29, _ -> true);

        lowerBudgets(Duration.ofMinutes(45));

        assertBudgetsAreKept();
    }

    @Test
    void shouldKeepThemThroughARestoreThatHasLostTheLedgersAndTheArmsBudgets() {
        addDocks(6, 29, newsMillis -> newsMillis > 1);
        addDocks(11, 29, newsMillis -> newsMillis == 1);
        meanwhile = this::restoreIntoANewCluster;

        lowerBudgets(Duration.ZERO);

        assertBudgetsAreKept();
    }

    /** The later backup is taken once the probes that were to end the arms have been sent, and some lost. */
    @ParameterizedTest
    @CsvSource({"false, 0", "true, 300"})
    void shouldKeepThemThroughARestoreOfAllThatABackupHas(boolean reports, int backupAfterSeconds) {
        addDocks(6, 12, newsMillis -> newsMillis > 1);
        keepsReports = reports;
        meanwhile = () -> {
            cluster.runSeconds(backupAfterSeconds);
            NewCluster.restore(
                    cluster,
                    cluster.listAll().stream()
                            .map(one -> new BackedUp(
                                    one.sensor(),
                                    one.reading(),
                                    0,
                                    false,
                                    one.model(),
                                    false,
                                    one.liabilities(),
                                    one.stay()))
                            .toList());
        };

        lowerBudgets(Duration.ZERO);

        assertBudgetsAreKept();
    }

    /** A report that is made before the gateway hears of the move goes to the former shard, which cannot pay for it. */
    @Test
    void shouldKeepThemThroughAMoveToAnotherShardJustBeforeAReport() {
        addDocks(6, 30, newsMillis -> newsMillis > 1);
        addDocks(11, 30, newsMillis -> newsMillis == 1);
        laterKind = "air-monitor";

        lowerBudgets(Duration.ZERO);

        assertBudgetsAreKept();
    }

    private void restoreIntoANewCluster() {
        NewCluster.restore(
                cluster,
                docks.values().stream()
                        .map(dock -> new BackedUp(dock.with(dock.budget), null, 0, false, ByteString.EMPTY))
                        .toList());
    }

    @Test
    void shouldAddOnlyOneProbeToAnHourThatTheOldArmFills() {
        addDocks(1, 5, newsMillis -> newsMillis > 1);

        lowerBudgets(Duration.ZERO);

        assertThat(docks.values())
                .allSatisfy(dock -> assertThat(dock.mostInAnHour()).as(dock.id).isBetween(1L, TRIES + 1L));
    }

    @Test
    @ExpectedToFail(
            value = "A device that hears nothing cannot be kept from trying: journal/bugs/lowered-budget.md",
            withExceptions = AssertionError.class)
    void shouldKeepABudgetThatIsSmallerThanTheTriesOfOneReport() {
        new Dock(4, 600_000, 1);
        lowerBudgets(Duration.ZERO);
        assertBudgetsAreKept();
    }

    @Test
    void shouldShowABudgetAsPendingUntilEvenTheSmallestIsKept() {
        IntStream.rangeClosed(1, 5)
                .forEach(budget -> List.of(0, 1).forEach(toLose -> new Dock(budget, 600_000, toLose)));
        meanwhile = () -> {
            assertThat(cluster.listAll()).allMatch(Registry.Registered::budgetPending);
            for (int step = 0; step < 8 * 120; step++) {
                cluster.search("s0", TestCluster.nearby().withThresholds(1, 0).withWaitMillis(500));
                cluster.runSeconds(30);
                cluster.listAll().stream()
                        .filter(Registry.Registered::budgetPending)
                        .forEach(one ->
                                docks.get(one.sensor().id()).contactMillis.clear());
            }
        };

        lowerBudgets(Duration.ZERO);

        assertThat(cluster.listAll()).noneMatch(Registry.Registered::budgetPending);
        assertBudgetsAreKept();
    }

    private void addDocks(int leastBudget, int mostBudget, IntPredicate news) {
        IntStream.rangeClosed(leastBudget, mostBudget)
                .forEach(budget -> NEWS_MILLIS.stream()
                        .filter(news::test)
                        .forEach(newsMillis ->
                                List.of(0, 1, 3).forEach(toLose -> new Dock(budget, newsMillis, toLose))));
    }

    private void lowerBudgets(Duration gatewayCutOff) {
        cluster.radios = _ -> this;
        cluster.gateway("north").crash();
        cluster.startGateway("north");
        cluster.await(cluster.registry()
                .putAll(docks.values().stream()
                        .map(dock -> dock.with(30).withReports(false))
                        .toList()));
        for (int second = 0; second < 60; second += 5) {
            cluster.search("s0", TestCluster.nearby());
            cluster.runSeconds(5);
        }
        cluster.await(cluster.registry()
                .putAll(docks.values().stream().map(dock -> dock.with(30)).toList()));
        while (docks.values().stream().anyMatch(dock -> dock.gapMillis == 0)) {
            docks.values().stream()
                    .filter(dock -> dock.gapMillis == 0)
                    .limit(1)
                    .forEach(dock -> cluster.demand(dock.with(30)));
            cluster.runSeconds(5);
        }
        cluster.runSeconds(1_300);
        assertThat(docks.values()).allMatch(dock -> dock.gapMillis == 1_300_000);

        if (!gatewayCutOff.isZero()) {
            cluster.sim.network().isolate(cluster.gateway("north"));
            cluster.sim.after(gatewayCutOff, cluster.sim.network()::heal);
        }
        cluster.await(cluster.registry()
                .putAll(docks.values().stream()
                        .map(dock -> dock.with(laterKind, dock.budget).withReports(keepsReports))
                        .toList()));
        for (Dock dock : docks.values()) {
            dock.contactMillis.clear();
            dock.losing = true;
            dock.reportAfter(dock.newsMillis);
        }
        meanwhile.run();
        Query near = TestCluster.nearby();
        for (int step = 0; step < 2 * 120; step++) {
            cluster.search(
                    "s0",
                    Query.of(laterKind, near.area(), near.range(), near.mode())
                            .withThresholds(1, 0)
                            .withWaitMillis(500));
            cluster.runSeconds(30);
        }
    }

    private void assertBudgetsAreKept() {
        assertThat(docks.values())
                .allSatisfy(dock -> assertThat(dock.mostInAnHour())
                        .as("%s, with a budget of %d and news after %d ms", dock.id, dock.budget, dock.newsMillis)
                        .isBetween(1L, (long) dock.budget));
    }

    @Override
    public boolean reaches(String sensor) {
        return true;
    }

    @Override
    public void listen(Listener next) {
        listener = next;
    }

    @Override
    public void transmit(String sensor, long seq, Consumer<Reply> done) {
        Dock dock = docks.get(sensor);
        dock.contactMillis.add(cluster.sim.nowMillis());
        done.accept(Reply.fresh(dock.value));
    }

    @Override
    public void transmit(String sensor, long seq, Arm arm, Consumer<Reply> done) {
        Dock dock = docks.get(sensor);
        dock.contactMillis.add(cluster.sim.nowMillis());
        if (dock.losing && dock.toLose-- > 0) {
            done.accept(Reply.NONE);
            return;
        }
        dock.arms++;
        dock.seq = seq;
        dock.gapMillis = arm.getEdgesCount() == 0 ? 0 : Hold.singleGapMillis(arm.getGapMs(), arm.getBurst());
        Hold hold = dock.gapMillis > 0 ? Hold.ARMED : arm.getEdgesCount() == 0 ? Hold.CANCELLED : Hold.REFUSED;
        if (dock.gapMillis > 0 && dock.losing) {
            dock.reportAfter(dock.gapMillis);
        }
        done.accept(Reply.fresh(dock.value).with(hold.single()));
    }
}

package org.harbinger.index.budget;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.harbinger.api.Sensor;
import org.harbinger.core.ledger.Ledger;
import org.harbinger.core.ledger.SharedBudget;
import org.harbinger.index.TestCluster;
import org.harbinger.protocol.Radio;
import org.harbinger.protocol.wire.Arm;
import org.junit.jupiter.api.Test;

/**
 * Stock CoAP docks at the edge of their gateway's reach. Each reports as soon as {@code c.pmin} lets it, and only the fifth try
 * is heard. Requests are lost in spells, which cost a read and restart no gap. An app verifies them all the time.
 */
class StockBudgetTest implements Radio {
    private final TestCluster cluster = new TestCluster(5, 1);
    private final Random random = new Random(5);
    private final Map<String, Dock> docks = new HashMap<>();
    private Listener listener;
    private int reports;

    private final class Dock {
        final List<Long> contactMillis = new ArrayList<>();
        int arms;
        int toLose;
        double value = 7;

        void report(String id, long seq, int arm, int gapMillis) {
            cluster.sim.after(Duration.ofMillis(gapMillis), () -> {
                if (arm == arms) {
                    reports++;
                    value = 7 - value;
                    IntStream.range(0, 5).forEach(_ -> contactMillis.add(cluster.sim.nowMillis()));
                    listener.heard(id, seq, Reply.fresh(value), kept -> arms += kept || arm != arms ? 0 : 1);
                    report(id, seq + 1, arm, gapMillis);
                }
            });
        }
    }

    @Test
    void shouldKeepEachBudgetThoughEveryReportTakesFiveTries() {
        cluster.radios = _ -> this;
        cluster.gateway("north").crash();
        cluster.startGateway("north");
        List<Sensor> sensors = IntStream.range(0, 24)
                .mapToObj(n -> new Sensor(
                                "d" + n,
                                TestCluster.KIND,
                                "north",
                                51.5 + n * 1e-3,
                                -0.12,
                                "",
                                0,
                                n % 3 > 0 ? 30 : 8 + n,
                                false)
                        .withReports(true))
                .toList();
        cluster.await(cluster.registry().putAll(sensors));
        for (int step = 0; step < 3 * 120; step++) {
            cluster.search("s0", TestCluster.nearby());
            if (step > 10) {
                cluster.search("s0", TestCluster.nearby().withThresholds(1, 0).withWaitMillis(500));
            }
            cluster.runSeconds(30);
        }

        assertThat(reports).isGreaterThan(10);
        for (Sensor sensor : sensors) {
            List<Long> contacts = docks.get(sensor.id()).contactMillis;
            for (int i = sensor.readsPerHour(); i < contacts.size(); i++) {
                assertThat(contacts.get(i) - contacts.get(i - sensor.readsPerHour()))
                        .as("%s, with a budget of %d", sensor.id(), sensor.readsPerHour())
                        .isGreaterThan(3_600_000);
            }
        }
    }

    /** The arithmetic alone: both sides hoard and then spend all they may, while probes arm and cancel at random, or are lost. */
    @Property(seed = "3", tries = 150)
    void shouldKeepEachBudgetHoweverReadsReportsAndCancelsFall(@ForAll long seed) {
        Random luck = new Random(seed);
        int budget = luck.nextBoolean() ? 30 : luck.nextInt(9, 30);
        int changeOdds = 1 + luck.nextInt(30);
        long gap = Hold.singleGapMillis(SharedBudget.leastGapMillis(budget), SharedBudget.burst(budget));
        List<Long> contacts = new ArrayList<>();
        long fullAt = 0;
        long reportAt = Long.MAX_VALUE;
        boolean wanted = false;
        boolean shared = false;
        boolean hoarding = false;
        for (long now = 0; now < 30 * 3_600_000L; now += 2_000) {
            hoarding ^= luck.nextInt(hoarding ? 500 : 2_500) == 0;
            if (!hoarding && now >= reportAt) {
                reportAt = now + gap;
                contacts.addAll(Collections.nCopies(5, now));
            }
            if (!hoarding && Ledger.allows(fullAt, now)) {
                contacts.add(now);
                wanted ^= luck.nextInt(changeOdds) == 0;
                shared |= wanted;
                fullAt = Ledger.afterContact(fullAt, now, shared ? SharedBudget.readsPerHour(budget) : budget);
                if (luck.nextInt(10) > 0) {
                    reportAt = wanted ? Math.min(reportAt, now + gap) : Long.MAX_VALUE;
                    if (shared && !wanted && luck.nextInt(10) > 0) {
                        shared = false;
                        fullAt = SharedBudget.afterReportWithRepeats(fullAt, now, budget);
                    }
                }
            }
        }
        for (int i = budget; i < contacts.size(); i++) {
            assertThat(contacts.get(i) - contacts.get(i - budget))
                    .as("of %d", budget)
                    .isGreaterThanOrEqualTo(3_640_000);
        }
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
        Dock dock = docks.computeIfAbsent(sensor, _ -> new Dock());
        dock.contactMillis.add(cluster.sim.nowMillis());
        done.accept(Reply.fresh(dock.value));
    }

    @Override
    public void transmit(String sensor, long seq, Arm arm, Consumer<Reply> done) {
        Dock dock = docks.computeIfAbsent(sensor, _ -> new Dock());
        dock.contactMillis.add(cluster.sim.nowMillis());
        if (dock.toLose > 0) {
            dock.toLose--;
            done.accept(Reply.NONE);
            return;
        }
        dock.arms++;
        int gapMillis = arm.getEdgesCount() == 0 ? 0 : Hold.singleGapMillis(arm.getGapMs(), arm.getBurst());
        Hold hold = gapMillis > 0 ? Hold.ARMED : arm.getEdgesCount() == 0 ? Hold.CANCELLED : Hold.REFUSED;
        if (gapMillis > 0) {
            dock.toLose = random.nextInt(12);
            dock.report(sensor, seq + 1, dock.arms, gapMillis);
        }
        done.accept(Reply.fresh(dock.value).with(hold.single()));
    }
}

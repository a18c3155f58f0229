package org.harbinger.index.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import org.harbinger.api.Family;
import org.harbinger.core.geo.Cells;
import org.harbinger.index.shard.old.ArmBudgets;
import org.harbinger.index.shard.old.Origin;
import org.harbinger.index.shard.wire.ArmNews;
import org.harbinger.index.shard.wire.ArmOrigin;
import org.harbinger.index.shard.wire.ArmTerms;
import org.harbinger.index.shard.wire.Charge;
import org.harbinger.index.shard.wire.Close;
import org.harbinger.index.shard.wire.Contacts;
import org.harbinger.index.shard.wire.Crossing;
import org.harbinger.index.shard.wire.Ending;
import org.harbinger.index.shard.wire.Held;
import org.harbinger.index.shard.wire.KindSpec;
import org.harbinger.index.shard.wire.Open;
import org.harbinger.index.shard.wire.OpenCharge;
import org.harbinger.index.shard.wire.Place;
import org.harbinger.index.shard.wire.Registration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One stock CoAP dock behind north, in entries of today and in those of a log that has no budgets in its charges. */
@Tag("fast")
class ArmBudgetsTest {
    private static final int OLDER_LOG = 0;
    private static final ArmTerms CANCEL = ArmTerms.getDefaultInstance();
    private static final ArmTerms ARM = ArmTerms.newBuilder()
            .addEdges(4.5)
            .setMostReports(63)
            .setGapMs(303_334)
            .setBurst(3)
            .build();

    private final ShardState state = ShardImage.empty(Open.newBuilder()
                    .setKind(KindSpec.newBuilder()
                            .setName("bike-dock")
                            .setFamily(Family.COUNT.ordinal())
                            .setMax(100))
                    .setToCell(Cells.END)
                    .build())
            .toState(new SplittableRandom(1), 0);
    private long version;
    private long tickMillis;

    @BeforeEach
    void open() {
        apply(Contacts.newBuilder().setOpensTerm(true));
        placeBehind("north");
    }

    @Test
    void anOlderLogAppliesAsItDid() {
        probe("north", ARM, OLDER_LOG);
        assertThat(state.arms.get(0).terms().gapMillis()).isEqualTo(303_334);
        assertThat(ArmBudgets.origin(state, 0)).isEqualTo(Origin.NONE);

        placeBehind("south");
        assertThat(probe("south", CANCEL, OLDER_LOG)).isTrue();
        assertThat(state.readsPerHour(0)).isEqualTo(30);
    }

    @Test
    void onceAnOlderArmHasAnOriginOnlyACancelThroughThatGatewayCounts() {
        probe("north", ARM, OLDER_LOG);
        apply(Contacts.newBuilder()
                .addArms(ArmNews.newBuilder()
                        .setId("s")
                        .setOrigin(ArmOrigin.newBuilder().setGateway("north").setBudget(30))));
        placeBehind("south");

        assertThat(List.of(probe("south", ARM, 30), probe("north", ARM, 30))).containsOnly(false);
        assertThat(probe("south", CANCEL, 30)).isTrue();
        assertThat(state.readsPerHour(0)).isEqualTo(15);
        assertThat(probe("north", CANCEL, 30)).isTrue();
        assertThat(state.readsPerHour(0)).isEqualTo(30);
    }

    @Test
    void aDeviceThatSavesOneReportIsKnownToBeMuteForItsLongerGap() {
        probe("north", ARM, 30);

        assertThat(state.arms.get(0).terms().gapMillis()).isEqualTo(1_300_000);
    }

    @ParameterizedTest
    @CsvSource({"5, true", "4, false"})
    void aReportFromBeforeARestoreIsPaidForIfItsArmIsOverBudget(int rules, boolean paid) {
        probe("north", ARM, 30);
        long reportSeq = state.table.lastSeq(0) + 1;
        place("north", 6);
        LostLedgers.distrustAll(state, 1 << 20, true, true);
        apply(Contacts.newBuilder().setSeenChange(state.table.change()));
        tickMillis += 6 * 3_600_000;

        apply(Contacts.newBuilder()
                .addCrossings(Crossing.newBuilder()
                        .setGateway("north")
                        .setCell(state.table.cell(0))
                        .setReport(Close.newBuilder()
                                .setId("s")
                                .setSeq(reportSeq)
                                .setRules(rules)
                                .setPaysForOldArm(true))));

        assertThat(probeNow("north", CANCEL, 6)).isEqualTo(!paid);
    }

    /** After a lost ledger the sensor may hold an arm from anywhere, whatever this gateway knows of it. */
    @ParameterizedTest
    @CsvSource({"false, 30", "true, 15"})
    void anArmForAnUnknownSensorEndsItsSplitUnlessTheLedgerWasLostMeanwhile(boolean lost, int readsPerHour) {
        tickMillis += 3_600_000;
        OpenCharge.Builder charge =
                OpenCharge.newBuilder().setGateway("north").setArm(ARM).setBudget(30);
        long seq = apply(Contacts.newBuilder()
                        .addCharges(Charge.newBuilder().setId("s").setCharge(charge)))
                .getFirst();
        if (lost) {
            LostLedgers.spend(state, 0, state.table.change());
            apply(Contacts.newBuilder().setSeenChange(state.table.change()));
        }
        // By now even the assumed debt is paid.
        tickMillis += 3_600_000;
        apply(Contacts.newBuilder()
                .addCloses(Close.newBuilder()
                        .setId("s")
                        .setSeq(seq)
                        .setEnding(Ending.ENDING_NOT_SENT)
                        .setUnknownSensor(true)));

        assertThat(state.openCharges()).isEmpty();
        assertThat(state.readsPerHour(0)).isEqualTo(readsPerHour);
    }

    private void placeBehind(String gateway) {
        place(gateway, 30);
    }

    private void place(String gateway, int budget) {
        new Registrar(state, 0)
                .place(Place.newBuilder()
                        .addRows(Registration.newBuilder()
                                .setId("s")
                                .setVersion(++version)
                                .setGateway(gateway)
                                .setReadsPerHour(budget)
                                .setReports(true))
                        .build());
    }

    /** Whether the charge was allowed. The device confirms what it is sent. */
    private boolean probe(String gateway, ArmTerms terms, int budget) {
        tickMillis += 3_600_000;
        return probeNow(gateway, terms, budget);
    }

    private boolean probeNow(String gateway, ArmTerms terms, int budget) {
        OpenCharge.Builder charge = OpenCharge.newBuilder()
                .setGateway(gateway)
                .setChargedAtMs(1_800_000_000_000L + tickMillis)
                .setArm(terms)
                .setBudget(budget);
        long seq = apply(Contacts.newBuilder()
                        .addCharges(Charge.newBuilder().setId("s").setCharge(charge)))
                .getFirst();
        apply(Contacts.newBuilder()
                .addCloses(Close.newBuilder()
                        .setId("s")
                        .setSeq(seq)
                        .setEnding(Ending.ENDING_READING)
                        .setValue(7)
                        .setHeld(terms.getEdgesCount() > 0 ? Held.HELD_ARMED : Held.HELD_CANCELLED)
                        .setBurst(1)));
        return seq != 0;
    }

    private List<Long> apply(Contacts.Builder entry) {
        return Accounts.apply(state, entry.setTerm(1).setTickMs(tickMillis).build(), (_, _) -> {});
    }
}

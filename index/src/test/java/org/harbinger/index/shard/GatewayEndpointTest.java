package org.harbinger.index.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import org.harbinger.api.ClusterVersion;
import org.harbinger.api.Family;
import org.harbinger.api.Sensor;
import org.harbinger.core.geo.Cells;
import org.harbinger.index.shard.wire.ArmTerms;
import org.harbinger.index.shard.wire.Charge;
import org.harbinger.index.shard.wire.Close;
import org.harbinger.index.shard.wire.Contacts;
import org.harbinger.index.shard.wire.Ending;
import org.harbinger.index.shard.wire.Held;
import org.harbinger.index.shard.wire.KindSpec;
import org.harbinger.index.shard.wire.Open;
import org.harbinger.index.shard.wire.OpenCharge;
import org.harbinger.index.shard.wire.Place;
import org.harbinger.index.shard.wire.Registration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A leader of 0.4.0 arms a dock, and cancels the arm after the dock's gateway has restarted under its id. Behind a new endpoint, the
 * dock takes that for another gateway, and confirms the cancel though it keeps its arm.
 */
@Tag("fast")
class GatewayEndpointTest {
    private static final long FIRST_ENDPOINT = 1;
    private static final long NEW_ENDPOINT = 3;

    private ShardState state = ShardImage.empty(Open.newBuilder()
                    .setKind(KindSpec.newBuilder()
                            .setName("bike-dock")
                            .setFamily(Family.COUNT.ordinal())
                            .setMax(100))
                    .setToCell(Cells.END)
                    .build())
            .toState(new SplittableRandom(1), 0);
    private long tickMillis;

    @BeforeEach
    void arm() {
        state.takeRules(ClusterVersion.SAFER_RULES);
        apply(Contacts.newBuilder().setOpensTerm(true));
        place(1, true);
        ArmTerms.Builder arm = ArmTerms.newBuilder()
                .addEdges(4.5)
                .setMostReports(63)
                .setGapMs(303_334)
                .setBurst(3);
        assertThat(probe(
                        OpenCharge.newBuilder().setBootId(1).setArm(arm).setBudget(30),
                        Close.newBuilder().setHeld(Held.HELD_ARMED).setBurst(1).setEndpoint(FIRST_ENDPOINT)))
                .isTrue();
    }

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true", "true, true"})
    void shouldLeaveRoomForTheLastReportOfAnArmThatTheCancelDidNotReach(boolean serverRestarts, boolean finalized) {
        if (serverRestarts) {
            restart();
        }
        cancelThrough(NEW_ENDPOINT);
        if (serverRestarts) {
            restart();
        }

        assertThat(readsInABusyHour(finalized))
                .as("beside one report and its four repeats")
                .isBetween(20, Sensor.MAX_READS_PER_HOUR - 5);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldGiveTheWholeBudgetBackBehindTheSameEndpoint(boolean finalized) {
        cancelThrough(FIRST_ENDPOINT);

        assertThat(readsInABusyHour(finalized)).isBetween(28, Sensor.MAX_READS_PER_HOUR);
    }

    private void cancelThrough(long endpoint) {
        place(2, false);
        tickMillis += 300_000;
        assertThat(probe(
                        OpenCharge.newBuilder()
                                .setBootId(2)
                                .setArm(ArmTerms.getDefaultInstance())
                                .setBudget(30),
                        Close.newBuilder()
                                .setHeld(Held.HELD_CANCELLED)
                                .setBurst(1)
                                .setEndpoint(endpoint)
                                .setOnlyEndpoint(true)))
                .isTrue();
    }

    private int readsInABusyHour(boolean finalized) {
        if (finalized) {
            state.takeRules(ClusterVersion.RELEASE_0_5);
        }
        tickMillis += 1_800_000;
        int reads = 0;
        for (long endMillis = tickMillis + 3_600_000; tickMillis < endMillis; tickMillis += 10_000) {
            reads += probe(OpenCharge.newBuilder().setBootId(2), Close.newBuilder()) ? 1 : 0;
        }
        return reads;
    }

    private void restart() {
        state = ShardImage.capture(state).get().toState(new SplittableRandom(1), 0);
    }

    private void place(long version, boolean reports) {
        new Registrar(state, 0)
                .place(Place.newBuilder()
                        .addRows(Registration.newBuilder()
                                .setId("d")
                                .setVersion(version)
                                .setGateway("north")
                                .setReadsPerHour(30)
                                .setReports(reports))
                        .build());
    }

    /** Whether the charge was allowed. */
    private boolean probe(OpenCharge.Builder charge, Close.Builder close) {
        charge.setGateway("north").setChargedAtMs(1_800_000_000_000L + tickMillis);
        long seq = apply(Contacts.newBuilder()
                        .addCharges(Charge.newBuilder().setId("d").setCharge(charge)))
                .getFirst();
        close.setId("d")
                .setSeq(seq)
                .setEnding(Ending.ENDING_READING)
                .setValue(7)
                .setPaysForOldArm(true);
        apply(Contacts.newBuilder().addCloses(close.setRules(Readings.RULES)));
        return seq != 0;
    }

    private List<Long> apply(Contacts.Builder entry) {
        return Accounts.apply(state, entry.setTerm(1).setTickMs(tickMillis).build(), (_, _) -> {});
    }
}

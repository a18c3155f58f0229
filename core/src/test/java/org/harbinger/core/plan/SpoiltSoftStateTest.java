package org.harbinger.core.plan;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.List;
import org.harbinger.api.Area;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.core.geo.AreaCodec;
import org.harbinger.core.plan.wire.AppDebts;
import org.harbinger.core.plan.wire.Bulletin;
import org.harbinger.core.plan.wire.Sample;
import org.harbinger.core.softstate.SoftState;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever reaches a planner, it throws nothing, passes on only finite numbers, and goes on reading. */
@Tag("fast")
class SpoiltSoftStateTest {
    private static final Query LISTING = Town.near(50, Mode.RELIABLE);

    private final Town town = new Town(200);
    private final long resetsBefore = SoftState.resets();

    @ParameterizedTest
    @ValueSource(floats = {Float.NaN, Float.POSITIVE_INFINITY})
    void aSpoiltSnapshotHealsAndKeepsAppsDebts(float spoilt) throws InvalidProtocolBufferException {
        town.pass(600, LISTING);
        Bulletin.Builder state = Bulletin.parseFrom(town.leader.exportState()).toBuilder();
        state.getPricesBuilder()
                .getMultipliersBuilderList()
                .forEach(each -> each.setAllowances(spoilt).setDebt(spoilt));
        state.getHistoryBuilder().getHourBuilder().setFigures(Tally.Figure.POLLER_MISSED.ordinal(), spoilt);
        state.getDebtsBuilder()
                .clear()
                .addApps(AppDebts.newBuilder().setApp("greedy").addOwedReads(50));

        town.leader = town.newPlanner();
        town.leader.importState(state.build().toByteArray());
        town.leader.lead(town.nowMillis);

        assertHealed();
        assertThat(town.leader.rationedApps()).containsExactly("greedy");
    }

    @Test
    void aSampleThatIsNotFiniteIsNotPassedOn() throws InvalidProtocolBufferException {
        town.leader.mergeDemand(report(sample().setMissed(Float.NaN)));

        assertHealed();
    }

    @Test
    void anExceptionStopsNothing() throws InvalidProtocolBufferException {
        town.leader.mergeDemand(report(sample().setPart(99)));
        town.follower.takeSoftState(new byte[] {-1}, town.nowMillis);

        assertHealed();
    }

    private static Sample.Builder sample() {
        return Sample.newBuilder()
                .setArea(AreaCodec.encode(new Area.Circle(0.005, 0, 200)))
                .setMin(1)
                .setMax(1)
                .setWeight(1);
    }

    private static byte[] report(Sample.Builder sample) {
        return Bulletin.newBuilder().addSamples(sample).build().toByteArray();
    }

    private void assertHealed() throws InvalidProtocolBufferException {
        assertThat(town.pass(1_200, LISTING)).hasSizeGreaterThan(20);
        assertThat(SoftState.resets()).isGreaterThan(resetsBefore);
        for (Planner planner : List.of(town.leader, town.follower)) {
            assertThat(planner.price()).isPositive().isFinite();
            assertThat(Bulletin.parseFrom(planner.exportState()).toString()).doesNotContain("NaN", "Infinity");
        }
    }
}

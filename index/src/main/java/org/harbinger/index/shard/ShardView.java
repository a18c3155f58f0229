package org.harbinger.index.shard;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.harbinger.core.forecast.Forecaster;
import org.harbinger.core.ledger.Ledger;
import org.harbinger.core.table.SensorTable;
import org.harbinger.index.shard.wire.AskTraces;
import org.harbinger.index.shard.wire.Registration;
import org.harbinger.index.shard.wire.SensorDetail;
import org.harbinger.index.shard.wire.Traces;
import org.jspecify.annotations.Nullable;

/** Looks up a replica's sensors and models for the registry. Use it within one task of the group's loop. */
public final class ShardView {
    private final @Nullable ShardState state;
    private final @Nullable ShardLeader leader;

    ShardView(@Nullable ShardState state, @Nullable ShardLeader leader) {
        this.state = state;
        this.leader = leader;
    }

    public @Nullable SensorDetail detail(String id, boolean withModel) {
        return detail(id, withModel, false);
    }

    /** A sensor that is about to move or be removed shows its reading only {@code withFrozenReading}. */
    public @Nullable SensorDetail detail(String id, boolean withModel, boolean withFrozenReading) {
        int slot = state == null ? SensorTable.NO_SLOT : state.table.slotOf(id);
        if (state == null || slot == SensorTable.NO_SLOT) {
            return null;
        }
        Registration.Builder row = state.rows().registration(slot, withModel);
        if (!withFrozenReading && state.table.has(slot, SensorTable.FROZEN)) {
            row.getCarriedBuilder().clearReading();
        }
        if (withModel && state.contents.forecaster().followsNeighbours(slot)) {
            row.getCarriedBuilder().setModelOutdated(true);
        }
        // Between entries only the leader knows the time, so the rest go by the last tick and understate the budget.
        // A debt that has yet to start has not shrunk.
        long sinceTickMillis = leader == null || state.unanchored.containsKey(id)
                ? 0
                : Math.max(0, leader.tickMillis() - state.time.getTickMs());
        long debtMillis = row.getCarried().getDebtMs();
        double available =
                Ledger.available(debtMillis, sinceTickMillis, state.readsPerHour(slot), state.table.readsPerDay(slot));
        return SensorDetail.newBuilder()
                .setRegistration(row)
                .setReadsAvailable(row.getReadsPerHour() == 0 ? 0 : (int) available)
                .setNextReadInMs(Ledger.waitMillis(debtMillis, sinceTickMillis))
                .setStuck(state.contents.forecaster().isStuck(slot))
                .build();
    }

    /** The ids of the live sensors. */
    public List<String> ids() {
        return state == null
                ? List.of()
                : liveSlots(state).mapToObj(state.table::id).toList();
    }

    /** The cells of the live sensors, in no order. */
    public long[] cells() {
        return state == null
                ? new long[0]
                : liveSlots(state).mapToLong(state.table::cell).toArray();
    }

    /** The kind model last uploaded; empty if there is none. */
    public ByteString kindModel() {
        return state == null ? ByteString.EMPTY : state.kindModel.getModel();
    }

    /** As {@link #kindModel}, but with what the shard has learnt since. */
    public ByteString kindModelOrLearnt() {
        if (state == null) {
            return ByteString.EMPTY;
        }
        Forecaster forecaster = state.contents.forecaster();
        byte[] uploaded = kindModel().toByteArray();
        boolean isTrained = uploaded.length > 0 && !Forecaster.isLearnt(uploaded);
        byte[] learnt = isTrained ? forecaster.exportCorrected(uploaded) : forecaster.exportLearnt();
        return ByteString.copyFrom(learnt == null ? uploaded : learnt);
    }

    private static IntStream liveSlots(ShardState state) {
        return IntStream.range(0, state.table.slots()).filter(state.table::isLive);
    }

    /** For a forced recovery. {@code inBucket} picks the ids to trace. */
    public Traces traces(AskTraces ask, Predicate<String> inBucket) {
        return state == null ? Traces.getDefaultInstance() : Tracing.answer(state, ask, inBucket);
    }
}

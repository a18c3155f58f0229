package org.harbinger.index.shard.old;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.harbinger.core.table.SensorTable;
import org.harbinger.index.shard.NewestObservation;
import org.harbinger.index.shard.ShardImage;
import org.harbinger.index.shard.ShardState;
import org.harbinger.index.shard.wire.Compare;
import org.harbinger.index.shard.wire.HeldForecaster;
import org.harbinger.index.shard.wire.HeldModel;
import org.jspecify.annotations.Nullable;

/**
 * Brings replicas to the same models after an upgrade from 0.2.0 or before. One with a snapshot keeps what the old learner made, while
 * one that replays the log learns it again with today's. Only the second kind knows that, so it logs each of its models and then what
 * they share, and all take them. For the group's loop.
 */
public final class ModelComparison {
    private static final int ROWS = 500;

    /** All that replicas have learnt since the shared state was copied is lost, so an older copy is not taken. */
    private static final long OLDEST_MILLIS = 10_000;

    private final Set<String> untaken = new LinkedHashSet<>();
    private boolean listed;

    /** What this replica should log next, if anything. */
    @Nullable
    public Compare next(ShardState state) {
        SensorTable table = state.table;
        if (!state.relearnt || !state.saferRules()) {
            listed = false;
            untaken.clear();
            return null;
        }
        if (!listed) {
            IntStream.range(0, table.slots()).filter(table::isLive).forEach(slot -> untaken.add(table.id(slot)));
            listed = true;
        }
        untaken.removeIf(id -> table.slotOf(id) == SensorTable.NO_SLOT);
        Compare.Builder compare = Compare.newBuilder().setKindVersion(state.kindSpec.getVersion());
        if (untaken.isEmpty()) {
            return compare.setForecaster(HeldForecaster.newBuilder()
                            .setState(ByteString.copyFrom(
                                    state.contents.forecaster().exportShared()))
                            .setTickMs(state.time.getTickMs())
                            .setKindModelVersion(state.kindModel.getVersion()))
                    .build();
        }
        untaken.stream()
                .mapToInt(table::slotOf)
                .filter(state::owns)
                .limit(ROWS)
                .forEach(slot -> compare.addModels(withoutModel(state, slot).toBuilder()
                        .setModel(
                                ByteString.copyFrom(state.contents.forecaster().exportModel(slot)))));
        return compare.getModelsCount() == 0 ? null : compare.build();
    }

    public void apply(ShardState state, Compare compare) {
        take(state, compare).forEach(untaken::remove);
    }

    /** Takes the models of the sensors that have not changed since, and gives their ids. */
    public static List<String> take(ShardState state, Compare compare) {
        List<String> taken = new ArrayList<>();
        for (HeldModel row : compare.getModelsList()) {
            int slot = state.table.slotOf(row.getId());
            if (compare.getKindVersion() == state.kindSpec.getVersion()
                    && state.owns(slot)
                    && row.toBuilder().clearModel().build().equals(withoutModel(state, slot))) {
                state.contents.forecaster().importModel(slot, row.getModel().toByteArray());
                taken.add(row.getId());
            }
        }
        return taken;
    }

    /** The shard with the entry's shared state, or null if it has none that still holds. */
    public static @Nullable ShardImage withForecaster(ShardState state, Compare compare) {
        HeldForecaster held = compare.getForecaster();
        if (!compare.hasForecaster()
                || compare.getKindVersion() != state.kindSpec.getVersion()
                || held.getKindModelVersion() != state.kindModel.getVersion()
                || state.time.getTickMs() - held.getTickMs() > OLDEST_MILLIS) {
            return null;
        }
        ShardImage image = ShardImage.capture(state).get();
        return image.with(
                image.header().toBuilder().setForecaster(held.getState()).clearRelearnt());
    }

    private static HeldModel withoutModel(ShardState state, int slot) {
        HeldModel.Builder row = HeldModel.newBuilder()
                .setId(state.table.id(slot))
                .setVersion(state.table.version(slot))
                .setModelVersion((int) state.modelVersions.get(slot));
        NewestObservation newest = state.newest.get(slot);
        return (newest == null ? row : row.setNewest(newest.stored())).build();
    }
}

package org.harbinger.index.shard;

import java.util.function.Predicate;
import org.harbinger.core.geo.Cells;
import org.harbinger.core.table.SensorTable;
import org.harbinger.index.shard.wire.AskTraces;
import org.harbinger.index.shard.wire.Registration;
import org.harbinger.index.shard.wire.Trace;
import org.harbinger.index.shard.wire.Traces;

/** Tells a forced recovery what a shard has of each id: a sensor, a parting or a fence. */
final class Tracing {
    private Tracing() {}

    static Traces answer(ShardState state, AskTraces ask, Predicate<String> inBucket) {
        Traces.Builder reply = Traces.newBuilder();
        if (ask.getBuckets() > 0) {
            traceSensors(state, inBucket, reply);
            traceLeavers(state, inBucket, reply);
        }
        for (String id : ask.getCopiesList()) {
            int slot = state.table.slotOf(id);
            Registration copy = slot == SensorTable.NO_SLOT
                    ? state.partings.get(id)
                    : state.rows().registration(slot, true).build();
            if (copy != null) {
                reply.addCopies(copy);
            }
        }
        return (ask.getKindModel() ? reply.setKindModel(state.kindModel) : reply).build();
    }

    private static void traceSensors(ShardState state, Predicate<String> inBucket, Traces.Builder reply) {
        SensorTable table = state.table;
        for (int slot = 0; slot < table.slots(); slot++) {
            if (table.isLive(slot) && inBucket.test(table.id(slot))) {
                Trace.Type inRange = state.owns(slot) ? Trace.Type.TYPE_HELD : Trace.Type.TYPE_FROZEN;
                reply.addTraces(Trace.newBuilder()
                        .setId(table.id(slot))
                        .setType(state.isWritable(table.cell(slot)) ? inRange : Trace.Type.TYPE_SEALED)
                        .setVersion(table.version(slot))
                        .setCell(table.cell(slot))
                        .setLastSeq(state.highestSeq(slot)));
            }
        }
    }

    private static void traceLeavers(ShardState state, Predicate<String> inBucket, Traces.Builder reply) {
        state.partings.all().stream()
                .filter(left -> inBucket.test(left.getId()))
                .forEach(left -> reply.addTraces(Trace.newBuilder()
                        .setId(left.getId())
                        .setType(Trace.Type.TYPE_PARTED)
                        .setVersion(left.getVersion())
                        .setCell(Cells.of(left.getLat(), left.getLon()))
                        .setLastSeq(left.getCarried().getLastSeq())));
        state.fences.values().stream()
                .filter(fence -> inBucket.test(fence.getId()))
                .forEach(fence -> reply.addTraces(Trace.newBuilder()
                        .setId(fence.getId())
                        .setType(fence.getMoves() ? Trace.Type.TYPE_MOVED : Trace.Type.TYPE_REMOVED)
                        .setVersion(fence.getVersion())));
    }
}

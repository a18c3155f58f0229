package org.harbinger.index.directory;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.List;
import org.harbinger.cluster.StateMachine;
import org.harbinger.core.table.SensorTable;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.directory.wire.ShardRead;
import org.harbinger.index.directory.wire.ShardReply;
import org.harbinger.index.shard.Contents;
import org.harbinger.index.shard.ShardMachine;
import org.harbinger.index.shard.wire.AskTraces;
import org.harbinger.index.shard.wire.SensorDetail;

/** Answers a {@link ShardRead} from a replica, on its loop. */
final class ShardInspector {
    private ShardInspector() {}

    static ShardReply answer(StateMachine machine, ByteString request) {
        ShardMachine shard = (ShardMachine) machine;
        ShardRead read = Futures.parse(ShardRead.parser(), request);
        if (shard.isRetired() && read.getIdsCount() > 0) {
            return ShardReply.getDefaultInstance(); // It covers no cell, so the asker looks again, by newer metadata.
        }
        ShardReply.Builder reply = ShardReply.newBuilder().setInfo(shard.info());
        String gateway = read.getGateway();
        List<String> ids = gateway.isEmpty() ? read.getIdsList() : shard.view().ids();
        for (String id : ids) {
            SensorDetail sensor = shard.view().detail(id, read.getWithModels(), read.getWithFrozenReadings());
            if (sensor != null && gateway.isEmpty()) {
                reply.addSensors(sensor);
            } else if (sensor != null && gateway.equals(sensor.getRegistration().getGateway())) {
                return reply.addSensors(sensor).build();
            }
        }
        if (read.getKindModel()) {
            reply.setKindModel(shard.view().kindModelOrLearnt());
        }
        Contents contents = shard.contents();
        if (read.hasEstimate()
                && contents != null
                && !Estimates.isOutdated(read.getEstimate(), shard.leastMetadataVersion())) {
            int slot = contents.table().slotOf(read.getEstimate().getId());
            if (slot != SensorTable.NO_SLOT) {
                reply.setEstimate(Estimates.make(contents, slot, read.getEstimate()));
            }
        }
        if (read.hasTraces()) {
            AskTraces ask = read.getTraces();
            reply.setTraces(shard.view()
                    .traces(ask, id -> Partitions.partitionOf(id, ask.getBuckets()) == ask.getBucket()));
        }
        if (read.getCut()) {
            reply.setCut(cut(shard.view().cells()));
        }
        return reply.build();
    }

    /**
     * A cell near the middle that leaves sensors on both sides; 0 if there is none. A crowd in one cell cannot be parted,
     * so it stays in the parent if any sensor lies above it, and does not move for the sake of a few below.
     */
    static long cut(long[] cells) {
        Arrays.sort(cells);
        int count = cells.length;
        if (count == 0) {
            return 0;
        }
        long middle = cells[Math.max(count / 2, count - ShardCalls.MOST_SPLIT_OFF)];
        long below = Arrays.stream(cells).filter(cell -> cell < middle).count();
        if (below > 0 && count - below <= ShardCalls.MOST_SPLIT_OFF) {
            return middle;
        }
        if (cells[count - 1] > middle) {
            return middle + 1;
        }
        return below > count / 10 ? middle : 0;
    }
}

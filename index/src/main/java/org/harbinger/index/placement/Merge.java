package org.harbinger.index.placement;

import com.google.protobuf.ByteString;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.RetryDeadline;
import org.harbinger.index.directory.ShardCalls;
import org.harbinger.index.metadata.Entries;
import org.harbinger.index.metadata.MetadataCache;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.metadata.wire.Entry;
import org.harbinger.index.metadata.wire.GroupEntry;
import org.harbinger.index.metadata.wire.MergeEntry;
import org.harbinger.index.metadata.wire.ShardEntry;
import org.harbinger.index.shard.ReplacedReadings;
import org.harbinger.index.shard.ShardImage;
import org.harbinger.index.shard.wire.Absorb;
import org.harbinger.index.shard.wire.Applied;
import org.harbinger.index.shard.wire.Command;
import org.harbinger.index.shard.wire.DonorRows;
import org.harbinger.index.shard.wire.Leaver;
import org.harbinger.index.shard.wire.Piece;
import org.harbinger.index.shard.wire.StoredSensor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves all of a shard, the donor, into the shard below it.
 *
 * <ol>
 *   <li>The metadata names the merge. From then on it only goes forward, unless a forced recovery calls it off.
 *   <li>The donor seals its whole range, as a split's parent seals a part, and gives its image.
 *   <li>The lower shard absorbs the rows, and can then answer for the range too. The donor drops the range, and only then is it activated
 *       in the lower shard. So no sensor ever has two live ledgers, and a query finds it throughout.
 *   <li>The metadata gives the range to the lower shard, and deletes the donor.
 * </ol>
 *
 * One instance is one attempt. Every step is safe to repeat, so an interrupted merge is simply run again.
 */
public final class Merge {
    private static final Logger LOG = LoggerFactory.getLogger(Merge.class);

    /** About 400 sensors. They hold the lower shard's loop for 2 ms, and a link of 4 Mbit/s for a quarter of a second. */
    private static final int PIECE_BYTES = 128 << 10;

    private final GroupTasks tasks;
    private final MetadataCache metadata;
    private final ShardCalls shards;
    private final GroupEntry donor;
    private final ShardEntry range;
    private final MergeEntry merge;

    Merge(GroupTasks tasks, MetadataCache metadata, ShardCalls shards, GroupEntry donor) {
        this.tasks = tasks;
        this.metadata = metadata;
        this.shards = shards;
        this.donor = donor;
        this.range = donor.getShard();
        this.merge = range.getMerge();
    }

    /**
     * The entries that begin the merge of a shard into the one below it, or none if the metadata does not allow that now. Write them
     * only under cluster version 10.
     */
    public static List<Entry> beginning(Topology seen, long donorId) {
        GroupEntry donor = seen.group(donorId);
        if (donor == null || donor.getShard().getFromCell() == 0 || seen.isRecovering()) {
            return List.of();
        }
        ShardEntry range = donor.getShard();
        GroupEntry lower = seen.group(
                seen.shardAt(range.getKind(), range.getFromCell() - 1).group());
        List<Long> both = List.of(donorId, lower == null ? 0 : lower.getId());
        if (lower == null
                || !lower.getCreated()
                || !donor.getCreated()
                || seen.groups().stream()
                        .anyMatch(group -> changesRangeOf(group).anyMatch(both::contains))) {
            return List.of();
        }
        GroupEntry.Builder marked = donor.toBuilder();
        marked.getShardBuilder().getMergeBuilder().setInto(lower.getId()).setVersion(seen.version());
        // It conflicts with a split or another merge of either shard, and with the start of a recovery.
        return List.of(
                Entries.of(marked),
                Entries.of(lower.toBuilder()),
                Entries.of(seen.cluster().toBuilder()).toBuilder()
                        .setOnlyCompared(true)
                        .build());
    }

    /** The two shards of the split or merge that this group's entry names, if it names one. */
    static LongStream changesRangeOf(GroupEntry group) {
        ShardEntry shard = group.getShard();
        long other = shard.hasMerge() ? shard.getMerge().getInto() : shard.getParent();
        return other == 0 ? LongStream.empty() : LongStream.of(group.getId(), other);
    }

    CompletableFuture<Topology> run() {
        GroupEntry.Builder heir = GroupEntry.newBuilder()
                .setId(merge.getInto())
                .setShard(range)
                .addAllMembers(metadata.topology().membersOf(merge.getInto()));
        return copy(Piece.getDefaultInstance())
                .thenCompose(_ -> step(
                        donor.getId(),
                        Split.drop(heir.build(), merge.getVersion()),
                        applied -> applied.getInfo().getToCell() == range.getFromCell()))
                .thenCompose(dropped -> absorb(
                        Absorb.newBuilder()
                                .setActivate(true)
                                .setDonorChange(dropped.getInfo().getChange())
                                .setDonorSteps(dropped.getSteps()),
                        applied -> applied.getInfo().getWritableToCell() == range.getToCell()))
                .thenCompose(active -> metadata.edit(this::handOver).thenApply(topology -> {
                    LOG.info(
                            "Shard {} of {} has absorbed shard {}, and now has {} sensors",
                            merge.getInto(),
                            range.getKind(),
                            donor.getId(),
                            active.getInfo().getSensors());
                    return topology;
                }));
    }

    /** Fetches the rest of the donor's image, and gives it to the lower shard. A donor that has dropped its range has done so already. */
    private CompletableFuture<?> copy(Piece held) {
        Command.Builder seal = Split.seal(donor, merge.getVersion());
        seal.getSealBuilder()
                .setWhole(true)
                .getWantedBuilder()
                .setImage(held.getImage())
                .setOffset(held.getBytes().size());
        return tasks.poll(
                        () -> shards.submit(donor.getId(), seal),
                        atDonor -> atDonor.hasPiece() || atDonor.getInfo().getToCell() == range.getFromCell())
                .thenCompose(atDonor -> {
                    if (!atDonor.hasPiece()) {
                        return Futures.done();
                    }
                    Piece piece = atDonor.getPiece();
                    ByteString bytes = piece.getOffset() == 0
                            ? piece.getBytes()
                            : held.getBytes().concat(piece.getBytes());
                    return Futures.discard(
                            bytes.size() < piece.getImageBytes()
                                    ? copy(piece.toBuilder().setBytes(bytes).build())
                                    : CompletableFuture.allOf(
                                            fill(ShardImage.of(bytes)),
                                            Futures.after(metadata.loop(), ReplacedReadings.LEAST_SEALED_NANOS)));
                });
    }

    private CompletableFuture<?> fill(ShardImage image) {
        return fill(image, image.rows().iterator(), image.fences().iterator());
    }

    /** The lower shard keeps no count, so each piece must be acknowledged before the next is sent. */
    private CompletableFuture<?> fill(ShardImage image, Iterator<StoredSensor> sensors, Iterator<Leaver> fences) {
        Absorb.Builder absorb = Absorb.newBuilder()
                .setDonorChange(image.header().getChange())
                .setDonorSteps(image.header().getTime().getSteps());
        if (!sensors.hasNext() && !fences.hasNext()) {
            absorb.setComplete(image.header().toBuilder()
                    .clearForecaster()
                    .clearCalibration()
                    .clearKindModel());
            return absorb(absorb, Applied::getAbsorbed);
        }
        DonorRows.Builder rows = absorb.getRowsBuilder();
        for (int bytes = 0; bytes < PIECE_BYTES && (sensors.hasNext() || fences.hasNext()); ) {
            if (sensors.hasNext()) {
                StoredSensor sensor = sensors.next();
                rows.addSensors(sensor);
                bytes += sensor.getSerializedSize();
            } else {
                Leaver fence = fences.next();
                rows.addFences(fence);
                bytes += fence.getSerializedSize();
            }
        }
        return absorb(absorb, Applied::getAbsorbed).thenCompose(_ -> Futures.discard(fill(image, sensors, fences)));
    }

    private CompletableFuture<Applied> absorb(Absorb.Builder absorb, Predicate<Applied> tookEffect) {
        absorb.setFromCell(range.getFromCell()).setToCell(range.getToCell());
        return step(
                merge.getInto(),
                Command.newBuilder().setRangeVersion(merge.getVersion()).setAbsorb(absorb),
                tookEffect);
    }

    private CompletableFuture<Applied> step(long group, Command.Builder command, Predicate<Applied> tookEffect) {
        return shards.submit(group, command).thenApply(applied -> {
            if (!tookEffect.test(applied) || !isNamed(metadata.topology())) {
                throw RetryDeadline.notYet("the merge has ended, or has been called off");
            }
            return applied;
        });
    }

    private boolean isNamed(Topology seen) {
        GroupEntry now = seen.group(donor.getId());
        return now != null && now.getShard().getMerge().equals(merge);
    }

    private List<Entry> handOver(Topology seen) {
        GroupEntry lower = seen.group(merge.getInto());
        if (lower == null || !isNamed(seen)) {
            return List.of();
        }
        GroupEntry.Builder grown = lower.toBuilder();
        grown.getShardBuilder().setToCell(range.getToCell());
        return List.of(Entries.of(grown), Entries.deleted(Entries.of(donor.toBuilder())));
    }
}

package org.harbinger.index.shard;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.AbstractList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.harbinger.api.ClusterVersion;
import org.harbinger.core.geo.Cells;
import org.harbinger.core.table.SensorTable;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.feed.FeedLog;
import org.harbinger.index.feed.wire.FeedState;
import org.harbinger.index.shard.old.OldRules;
import org.harbinger.index.shard.wire.Leaver;
import org.harbinger.index.shard.wire.Open;
import org.harbinger.index.shard.wire.Piece;
import org.harbinger.index.shard.wire.ShardInfo;
import org.harbinger.index.shard.wire.StateHeader;
import org.harbinger.index.shard.wire.StoredSensor;
import org.jspecify.annotations.Nullable;

/**
 * An immutable copy of a shard, or of a range of it. Snapshots, splits and tidying all go through one, so a shard is
 * saved and rebuilt by the same code whatever the reason.
 */
public record ShardImage(StateHeader header, List<StoredSensor> rows, Collection<Leaver> fences) {
    private static final int FORMAT = 1;
    private static final int PART_FORMAT = 2;

    /**
     * A sealed parent goes on making changes, which listings pin for its whole range. The child starts this far ahead,
     * so that it can serve such pins before it is activated and told the parent's last change.
     */
    private static final int CHANGES_LEFT_TO_PARENT = 1 << 16;

    static ShardImage empty(Open open) {
        ShardInfo.Builder range = ShardInfo.newBuilder()
                .setFromCell(open.getFromCell())
                .setToCell(open.getToCell())
                .setWritableToCell(open.getToCell());
        return new ShardImage(
                StateHeader.newBuilder()
                        .setFormat(FORMAT)
                        .setKind(open.getKind())
                        .setInfo(range)
                        .build(),
                List.of(),
                List.of());
    }

    /** What a split's child stores until it has all its pieces. It makes no state. */
    static ShardImage partOf(Piece arriving) {
        return new ShardImage(
                StateHeader.newBuilder()
                        .setFormat(PART_FORMAT)
                        .setArriving(arriving)
                        .build(),
                List.of(),
                List.of());
    }

    /** The whole shard, with its part of the feed. */
    public static Supplier<ShardImage> capture(ShardState state) {
        return withFeed(state, capture(state, state.info(), state.contents.oldestChange()));
    }

    private static Supplier<ShardImage> withFeed(ShardState state, Supplier<ShardImage> sensors) {
        FeedLog log = state.feed.log();
        if (log == null) {
            return sensors;
        }
        FeedState feed = log.capture();
        return () -> {
            ShardImage image = sensors.get();
            return image.with(image.header.toBuilder().setFeed(feed));
        };
    }

    /**
     * Captures the sensors in {@code range}, and the departure records that listings since a change still need. This is
     * quick; the supplier does the work, on any thread.
     */
    static Supplier<ShardImage> capture(ShardState state, ShardInfo range, long oldestChange) {
        SensorRows frozen = state.frozenRows();
        Collection<Leaver> fences = state.fences.frozen();
        StateHeader.Builder header = StateHeader.newBuilder()
                .setFormat(FORMAT)
                .setKind(state.kindSpec)
                .setInfo(range)
                .setAwaitsActivation(state.awaitsActivation)
                .setChange(state.table.change())
                .setOldestChange(oldestChange)
                .addAllPinFloors(
                        new PinFloors(oldestChange, state.contents.pinFloors().later()).later())
                .setTime(state.time)
                .setCompared(state.compared)
                .setRelearnt(state.relearnt)
                .setSaferRules(state.saferRules())
                .setRulesVersion(state.uses(ClusterVersion.RELEASE_0_5) ? state.rulesVersion : 0)
                .setFenceRows(fences.size())
                .setForecaster(ByteString.copyFrom(state.contents.forecaster().exportShared()))
                .setCalibration(ByteString.copyFrom(state.contents.forecaster().exportCalibration()))
                .setPlanner(ByteString.copyFrom(state.contents.planner().exportState()))
                .addAllGateways(state.gateways.values())
                .setKindModel(state.kindModel);
        state.contents.movers().all().stream()
                .filter(mover -> holds(
                        range,
                        Cells.of(mover.getPlace().getLat(), mover.getPlace().getLon())))
                .forEach(header::addMovers);
        state.partings.all().stream()
                .filter(left -> holds(range, Cells.of(left.getLat(), left.getLon())))
                .forEach(header::addPartings);
        long toCell = state.time.hasAbsorbing() ? state.heldToCell() : range.getToCell();
        return () -> {
            List<StoredSensor> rows = frozen.stored(range.getFromCell(), toCell, oldestChange);
            return new ShardImage(header.setRows(rows.size()).build(), rows, fences);
        };
    }

    /** What a split's child adopts, or a merge's lower shard absorbs: the range from {@code atCell} up, which the parent has sealed. As {@link #capture}. */
    static Supplier<ShardImage> childOf(ShardState parent, long atCell) {
        ShardInfo range = ShardInfo.newBuilder()
                .setFromCell(atCell)
                .setToCell(parent.contents.toCell())
                .setWritableToCell(atCell)
                .addAllSuccessors(atCell == parent.contents.fromCell() ? parent.contents.successors() : List.of())
                .build();
        Supplier<ShardImage> sensors = capture(parent, range, parent.contents.oldestChange());
        // A split's parent keeps its feed. A merge's donor is deleted, so it hands that over too.
        Supplier<ShardImage> captured = atCell == parent.contents.fromCell() ? withFeed(parent, sensors) : sensors;
        long change = parent.table.change() + CHANGES_LEFT_TO_PARENT;
        return () -> {
            ShardImage image = captured.get();
            StateHeader.Builder header =
                    image.header.toBuilder().setAwaitsActivation(true).setChange(change);
            // A child that has yet to build its state saves this image as its snapshot.
            header.getInfoBuilder()
                    .setSensors((int) image.rows.stream()
                            .filter(row -> row.getRemovedChange() == 0)
                            .count())
                    .setChange(change)
                    .setVersionFloor(header.getTime().getVersionFloor())
                    .setAbsorbedVersion(header.getTime().getAbsorbedVersion());
            return image.with(header);
        };
    }

    private static boolean holds(ShardInfo range, long cell) {
        return range.getFromCell() <= cell && cell < range.getToCell();
    }

    public ShardImage with(StateHeader.Builder changedHeader) {
        return new ShardImage(changedHeader.build(), rows, fences);
    }

    ShardState toState(RandomGenerator random, long nowNanos) {
        ShardState state = new ShardState(header, random, nowNanos);
        fences.forEach(fence -> state.fences.put(fence.getId(), fence));
        for (StoredSensor row : rows) {
            int slot = state.installAsItWas(
                    OldRules.registrationOf(row), row.getPlacedChange(), Math.max(0, row.getSentTickMs()));
            if (row.getRemovedChange() != 0) {
                state.retire(slot, row.getRemovedChange());
            } else {
                state.owe(slot, row.getRegistration().getCarried().getDebtMs(), row.getUnanchoredChange());
                state.table.setFlag(slot, SensorTable.FROZEN, row.getFrozen());
                state.table.setFlag(slot, SensorTable.LISTENED, row.getListened());
            }
        }
        state.table.publish(header.getChange());
        state.table.indexAll();
        state.contents.forecaster().finishImport();
        state.setWritableToCell(state.writableToCell);
        if (!header.getPlanner().isEmpty()) {
            state.contents.planner().importState(header.getPlanner().toByteArray());
        }
        return state;
    }

    void writeTo(OutputStream out) throws IOException {
        CodedOutputStream coded = CodedOutputStream.newInstance(out);
        coded.writeMessageNoTag(header);
        for (StoredSensor row : rows) {
            coded.writeMessageNoTag(row);
        }
        for (Leaver fence : fences) {
            coded.writeMessageNoTag(fence);
        }
        coded.flush();
    }

    ByteString toBytes() {
        ByteString.Output out = ByteString.newOutput();
        try {
            writeTo(out);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return out.toByteString();
    }

    /** Reads what {@link #toBytes} gave. */
    public static ShardImage of(ByteString bytes) {
        try {
            return Objects.requireNonNull(read(bytes.newInput()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Null for an empty stream, which stands for a group that has not been opened. */
    static @Nullable ShardImage read(InputStream in) throws IOException {
        StateHeader header = StateHeader.parseDelimitedFrom(in);
        if (header == null) {
            return null;
        }
        if (header.getFormat() != FORMAT && header.getFormat() != PART_FORMAT) {
            throw new IOException(
                    "a shard is stored in format " + header.getFormat() + "; this version reads up to " + PART_FORMAT);
        }
        CodedInputStream coded = CodedInputStream.newInstance(in);
        return new ShardImage(
                header,
                readRows(coded, header.getRows(), StoredSensor.parser()),
                readRows(coded, header.getFenceRows(), Leaver.parser()));
    }

    /** A parsed row takes several times its bytes, so each is parsed as it is used. */
    private static <T> List<T> readRows(CodedInputStream in, int count, Parser<T> parser) throws IOException {
        byte[][] rows = new byte[count][];
        for (int i = 0; i < count; i++) {
            rows[i] = in.readByteArray();
        }
        return new AbstractList<>() {
            @Override
            public T get(int row) {
                return Futures.parse(parser, UnsafeByteOperations.unsafeWrap(rows[row]));
            }

            @Override
            public int size() {
                return count;
            }
        };
    }
}

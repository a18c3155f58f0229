package org.harbinger.lab.burn;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.harbinger.index.directory.wire.Row;
import org.harbinger.index.metadata.wire.Delta;
import org.harbinger.index.placement.GroupRole;
import org.harbinger.index.shard.wire.Leaver;
import org.harbinger.index.shard.wire.StateHeader;
import org.harbinger.index.shard.wire.StoredSensor;
import org.jspecify.annotations.Nullable;

/** The part of a snapshot that the log decides, as named pieces. What is not left out here must agree. */
record Replicated(SortedMap<String, Message> pieces) {
    private static final String HEADER = "the header";

    static Replicated of(GroupRole role, byte[] snapshot) {
        Replicated state = new Replicated(new TreeMap<>());
        InputStream in = new ByteArrayInputStream(snapshot);
        try {
            switch (role) {
                case MAP -> state.pieces.put("the metadata", Delta.parseFrom(in));
                case DIRECTORY -> state.readDirectory(in);
                case SHARD -> state.readShard(in);
            }
        } catch (IOException unreadable) {
            throw new UncheckedIOException(unreadable);
        }
        return state;
    }

    /** A listing's cursor is a row's number, so their order counts. */
    private void readDirectory(InputStream in) throws IOException {
        in.skipNBytes(1);
        for (Row row = Row.parseDelimitedFrom(in); row != null; row = Row.parseDelimitedFrom(in)) {
            pieces.put("row " + pieces.size(), row);
        }
    }

    /** Each replica keeps its own advice, and forgets movers and departure records by its own clock. */
    private void readShard(InputStream in) throws IOException {
        StateHeader header = StateHeader.parseDelimitedFrom(in);
        if (header == null) {
            return;
        }
        pieces.put(
                HEADER,
                header.toBuilder()
                        .clearFeed()
                        .clearPlanner()
                        .clearCalibration()
                        .clearCompared()
                        .clearMovers()
                        .clearOldestChange()
                        .clearPinFloors()
                        .clearRows()
                        .build());
        // A snapshot has the bytes of those chunks of the feed that its server has yet to sync.
        pieces.put("the feed", header.getFeed().toBuilder().clearUnsaved().build());
        for (int left = header.getRows(); left > 0; left--) {
            StoredSensor row = StoredSensor.parseDelimitedFrom(in);
            if (row.getRemovedChange() == 0) {
                pieces.put("sensor " + row.getRegistration().getId(), row);
            }
        }
        for (int left = header.getFenceRows(); left > 0; left--) {
            Leaver fence = Leaver.parseDelimitedFrom(in);
            pieces.put("the fence of " + fence.getId(), fence);
        }
    }

    /** False for a shard that has yet to be opened, or to get the whole of its half of a split. */
    boolean isOpen() {
        return !pieces.isEmpty() && !(pieces.get(HEADER) instanceof StateHeader header && header.hasArriving());
    }

    /** Names the first field that differs, with both its values; null if none does. */
    @Nullable
    String differenceFrom(Replicated other) {
        TreeSet<String> names = new TreeSet<>(pieces.keySet());
        names.addAll(other.pieces.keySet());
        return names.stream()
                .filter(name -> !Objects.equals(pieces.get(name), other.pieces.get(name)))
                .map(name -> name + describe(pieces.get(name), other.pieces.get(name)))
                .findFirst()
                .orElse(null);
    }

    private static String describe(@Nullable Object one, @Nullable Object other) {
        if (one instanceof Message left && other instanceof Message right) {
            Map<FieldDescriptor, Object> lefts = left.getAllFields();
            Map<FieldDescriptor, Object> rights = right.getAllFields();
            for (FieldDescriptor field : left.getDescriptorForType().getFields()) {
                if (!Objects.equals(lefts.get(field), rights.get(field))) {
                    return "." + field.getName() + describe(lefts.get(field), rights.get(field));
                }
            }
        }
        if (one instanceof ByteString left && other instanceof ByteString right) {
            return ", from byte " + left.asReadOnlyByteBuffer().mismatch(right.asReadOnlyByteBuffer()) + " of "
                    + left.size();
        }
        return (": " + one + " and " + other).replaceAll("\\s+", " ");
    }
}

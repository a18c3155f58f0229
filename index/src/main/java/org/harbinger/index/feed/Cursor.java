package org.harbinger.index.feed;

import com.google.protobuf.InvalidProtocolBufferException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.harbinger.api.Refusal;
import org.harbinger.index.feed.wire.KindPosition;
import org.harbinger.index.feed.wire.Position;
import org.harbinger.index.metadata.Recoveries;
import org.harbinger.index.metadata.Topology;
import org.harbinger.runtime.Checksum;

/**
 * A reader's place in the feed. It names no shard or server, so it outlasts splits, merges and moves, and does not grow with them.
 *
 * @param head all of the position but its kinds
 * @param places by the group of each kind's first shard
 */
record Cursor(Position head, SortedMap<Long, Place> places) {
    /** A kind has been read through {@code after}, and its reader knows that readings through {@code excusedThrough} may be missing. */
    record Place(long after, long excusedThrough) {
        static final Place START = new Place(0, 0);

        long knownThrough() {
            return Math.max(after, excusedThrough);
        }

        Place movedTo(long stamp) {
            return new Place(Math.max(after, stamp), excusedThrough);
        }

        Place excusing(long stamp) {
            return new Place(after, Math.max(excusedThrough, stamp));
        }
    }

    /** Has no places yet. */
    static Cursor fresh(Topology metadata, String kind) {
        return new Cursor(Position.newBuilder().setKind(kind).build(), new TreeMap<>()).inHistoryOf(metadata);
    }

    static Cursor parse(String text) {
        try {
            byte[] bytes = Base64.getUrlDecoder().decode(text);
            byte[] body = Arrays.copyOf(bytes, Math.max(0, bytes.length - Integer.BYTES));
            if (body.length > 0 && ByteBuffer.wrap(bytes).getInt(body.length) == Checksum.crc32c(body)) {
                Position position = Position.parseFrom(body);
                SortedMap<Long, Place> places = new TreeMap<>();
                for (KindPosition kind : position.getKindsList()) {
                    long after = Math.max(0, position.getStamp() + kind.getOffset());
                    places.put(kind.getFirstGroup(), new Place(after, kind.getExcusedThrough()));
                }
                return new Cursor(position.toBuilder().clearKinds().clearStamp().build(), places);
            }
        } catch (IllegalArgumentException | InvalidProtocolBufferException _) {
            // Refused below.
        }
        throw Refusal.invalid("after", "must be 'now', or a whole cursor from the feed's Harbinger-Cursor header");
    }

    String text() {
        long stamp = places.values().stream().mapToLong(Place::after).max().orElse(0);
        Position.Builder position = head.toBuilder().setStamp(stamp);
        places.forEach((group, place) -> position.addKinds(KindPosition.newBuilder()
                .setFirstGroup(group)
                .setOffset(place.after - stamp)
                .setExcusedThrough(place.excusedThrough > place.after ? place.excusedThrough : 0)));
        byte[] body = position.build().toByteArray();
        ByteBuffer bytes =
                ByteBuffer.allocate(body.length + Integer.BYTES).put(body).putInt(Checksum.crc32c(body));
        return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes.array());
    }

    static long restoredAtMillis(Topology metadata) {
        return Recoveries.lastRestoreMillis(metadata.cluster());
    }

    /** The same place, for a reader who knows of this cluster's last recovery, restore and deletion of a kind. */
    Cursor inHistoryOf(Topology metadata) {
        return with(head.toBuilder()
                .clearReceipt()
                .setClusterId(metadata.clusterId())
                .setEpoch(metadata.epoch())
                .setDeletedKinds(metadata.cluster().getDeletedKinds())
                .setRestoredAtMs(restoredAtMillis(metadata)));
    }

    Cursor with(Position.Builder changedHead) {
        return new Cursor(changedHead.build(), places);
    }

    Cursor with(Map<Long, Place> otherPlaces) {
        return new Cursor(head, new TreeMap<>(otherPlaces));
    }

    Cursor withEach(UnaryOperator<Place> change) {
        SortedMap<Long, Place> changed = new TreeMap<>(places);
        changed.replaceAll((_, place) -> change.apply(place));
        return new Cursor(head, changed);
    }

    /** A kind that is newer than the cursor is read from its start. */
    Place placeOf(long firstGroup) {
        return places.getOrDefault(firstGroup, Place.START);
    }

    long earliest() {
        return places.values().stream().mapToLong(Place::after).min().orElse(0);
    }
}

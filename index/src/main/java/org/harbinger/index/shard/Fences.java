package org.harbinger.index.shard;

import java.nio.charset.StandardCharsets;
import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.BitSet;
import java.util.Collection;
import java.util.Iterator;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.harbinger.core.table.IdColumn;
import org.harbinger.core.table.IdIndex;
import org.harbinger.core.table.NarrowColumn;
import org.harbinger.index.shard.wire.Leaver;
import org.jspecify.annotations.Nullable;

/**
 * For each id that has departed from a shard, the highest version that may not be placed there again. None is ever dropped,
 * since a paused server may send its Place however late. So they are kept in columns, at about ten bytes beside the id.
 * For one thread.
 */
final class Fences extends AbstractMap<String, Leaver> {
    /** With the widest version, and room to grow. */
    private static final long ROW_BYTES = 24;

    private final IdColumn ids;
    private final IdIndex numbers;
    private final NarrowColumn versions;
    private final BitSet moves;
    private int size;
    private long idBytes;

    Fences() {
        this(new IdColumn(), new NarrowColumn(0), new BitSet(), 0);
    }

    private Fences(IdColumn ids, NarrowColumn versions, BitSet moves, int size) {
        this.ids = ids;
        this.numbers = new IdIndex(ids, 0);
        this.versions = versions;
        this.moves = moves;
        this.size = size;
    }

    /** The fences as they are now, for any one thread to go through later. */
    Collection<Leaver> frozen() {
        return new Fences(ids, versions.copy(), (BitSet) moves.clone(), size).values();
    }

    long heapBytes() {
        return size * ROW_BYTES + idBytes;
    }

    @Override
    public @Nullable Leaver get(@Nullable Object id) {
        int number = id instanceof String text ? numbers.get(text.getBytes(StandardCharsets.UTF_8)) : IdIndex.NONE;
        return number == IdIndex.NONE ? null : fence(number);
    }

    @Override
    public boolean containsKey(@Nullable Object id) {
        return get(id) != null;
    }

    @Override
    public @Nullable Leaver put(String id, Leaver fence) {
        byte[] text = id.getBytes(StandardCharsets.UTF_8);
        int number = numbers.get(text);
        Leaver old = number == IdIndex.NONE ? null : fence(number);
        if (old == null) {
            number = ids.add(text);
            numbers.put(number);
            size++;
            idBytes += text.length;
        }
        versions.set(number, fence.getVersion());
        moves.set(number, fence.getMoves());
        return old;
    }

    /** Keeps a fence, unless its id has a higher one. */
    void raise(Leaver fence) {
        merge(fence.getId(), fence, (old, fresh) -> old.getVersion() > fresh.getVersion() ? old : fresh);
    }

    @Override
    public Set<Map.Entry<String, Leaver>> entrySet() {
        return new AbstractSet<>() {
            @Override
            public Iterator<Map.Entry<String, Leaver>> iterator() {
                return IntStream.range(0, size)
                        .mapToObj(Fences.this::fence)
                        .map(fence -> Map.entry(fence.getId(), fence))
                        .iterator();
            }

            @Override
            public int size() {
                return size;
            }
        };
    }

    private Leaver fence(int number) {
        return Leaver.newBuilder()
                .setId(new String(ids.get(number), StandardCharsets.UTF_8))
                .setVersion(versions.get(number))
                .setMoves(moves.get(number))
                .build();
    }
}

package org.harbinger.index.directory;

import com.google.protobuf.UnsafeByteOperations;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.harbinger.core.table.IdColumn;
import org.harbinger.core.table.IdIndex;
import org.harbinger.core.table.NarrowColumn;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.directory.wire.Assumed;
import org.harbinger.index.directory.wire.Home;
import org.harbinger.index.directory.wire.Intent;
import org.harbinger.index.directory.wire.Row;
import org.harbinger.index.metadata.wire.WriteStamp;
import org.harbinger.index.shard.wire.Carried;

/**
 * The rows of one directory partition, in columns. For one thread.
 *
 * <p>Rows are never deleted or reordered, so a row's number means the same on every replica and makes a cursor that
 * never expires. Intents and tombstones are kept aside. Tombstones stay for ever, so they are kept as bytes.
 */
final class DirectoryTable {
    private static final int NO_HOME = 0;
    private static final int SERVER_BITS = 18;

    private static final int ROW_BYTES = 52;
    private static final int TOMBSTONE_BYTES = 60;
    private static final int INTENT_BYTES = 500;

    private final IdColumn ids = new IdColumn();
    private IdIndex numbers = new IdIndex(ids, 0);
    private final List<String> kindNames = new ArrayList<>();
    private final Map<Integer, Intent> intents = new HashMap<>();
    private final Int2ObjectMap<byte[]> tombstones = new Int2ObjectOpenHashMap<>();
    private final NarrowColumn epochs = new NarrowColumn(0);
    private long[] cells = new long[0];
    /** A position in {@link #kindNames} plus one, or {@link #NO_HOME}. */
    private final NarrowColumn kinds = new NarrowColumn(0);

    /**
     * The last write's ticket, negated. The logs of 0.2.0 compare stamps of another form, which are positive here: a time
     * above {@link #SERVER_BITS} bits that hold a position in {@link #serverNames}.
     */
    private final NarrowColumn lastWrites = new NarrowColumn(0);

    private final NarrowColumn marks = new NarrowColumn(0);

    /** An {@link Assumed}: its time, above a byte that holds its fields. */
    private final NarrowColumn assumed = new NarrowColumn(0);

    private final List<String> serverNames = new ArrayList<>(List.of(""));
    private final Map<String, Integer> serverCodes = new HashMap<>(Map.of("", 0));
    private long idBytes;
    private long asideBytes;

    private String lastId = "";
    private int lastNumber = IdIndex.NONE;

    /** The columns, either live or copied. */
    record View(
            int size,
            IdColumn ids,
            List<String> kindNames,
            Map<Integer, Intent> intents,
            Int2ObjectMap<byte[]> tombstones,
            NarrowColumn epochs,
            long[] cells,
            NarrowColumn kinds,
            NarrowColumn lastWrites,
            NarrowColumn marks,
            NarrowColumn assumed,
            List<String> serverNames) {
        Row row(int number) {
            Row.Builder row = Row.newBuilder()
                    .setIdBytes(UnsafeByteOperations.unsafeWrap(ids.get(number)))
                    .setEpoch(epochs.get(number));
            if (kinds.get(number) != NO_HOME) {
                row.setHome(Home.newBuilder()
                        .setKind(kindNames.get((int) kinds.get(number) - 1))
                        .setCell(cells[number]));
            }
            long lastWrite = lastWrites.get(number);
            if (lastWrite < 0) {
                row.setLastWrite(WriteStamp.newBuilder().setTicket(-lastWrite).setMark((int) marks.get(number)));
            } else if (lastWrite > 0) {
                row.setLastWrite(WriteStamp.newBuilder()
                        .setServer(serverNames.get((int) (lastWrite & ((1 << SERVER_BITS) - 1))))
                        .setArrivedMs(lastWrite >>> SERVER_BITS));
            }
            if (assumed.get(number) != 0) {
                row.getAssumedBuilder()
                        .setRegisteredAtMs(assumed.get(number) >> DefaultedField.BITS)
                        .setDefaultedFields((int) assumed.get(number) & DefaultedField.ALL);
            }
            Intent intent = intents.get(number);
            if (intent != null) {
                row.setIntent(intent);
            }
            byte[] tombstone = tombstones.get(number);
            if (tombstone != null) {
                row.setTombstone(Futures.parse(Carried.parser(), UnsafeByteOperations.unsafeWrap(tombstone)));
            }
            return row.build();
        }
    }

    /** A view that is good until the next {@link #put}. */
    View view() {
        return new View(
                ids.size(),
                ids,
                kindNames,
                intents,
                tombstones,
                epochs,
                cells,
                kinds,
                lastWrites,
                marks,
                assumed,
                serverNames);
    }

    /** A view that never changes, for any thread. */
    View copy() {
        return new View(
                ids.size(),
                ids,
                List.copyOf(kindNames),
                new HashMap<>(intents),
                new Int2ObjectOpenHashMap<>(tombstones),
                epochs.copy(),
                cells.clone(),
                kinds.copy(),
                lastWrites.copy(),
                marks.copy(),
                assumed.copy(),
                List.copyOf(serverNames));
    }

    boolean has(String id) {
        return numberOf(id) != IdIndex.NONE;
    }

    /** The row of an id that it {@link #has}. */
    Row get(String id) {
        return view().row(numberOf(id));
    }

    /** A command gets a row and then puts it, and the look-up is most of its cost. */
    private int numberOf(String id) {
        if (!id.equals(lastId)) {
            lastId = id;
            lastNumber = numbers.get(id.getBytes(StandardCharsets.UTF_8));
        }
        return lastNumber;
    }

    void put(Row row) {
        int number = numberOf(row.getId());
        if (number == IdIndex.NONE) {
            number = add(row.getId());
            lastNumber = number;
            numbers.put(number);
        }
        set(number, row);
    }

    /** Adds a row of a snapshot. It cannot be found until {@link #indexAll}. */
    void append(Row row) {
        set(add(row.getId()), row);
    }

    private int add(String id) {
        byte[] bytes = id.getBytes(StandardCharsets.UTF_8);
        idBytes += bytes.length;
        return ids.add(bytes);
    }

    /** About how much of the heap the rows take. */
    long heapBytes() {
        return (long) ids.size() * ROW_BYTES + idBytes + asideBytes;
    }

    void indexAll() {
        numbers = new IdIndex(ids, ids.size());
        for (int number = 0; number < ids.size(); number++) {
            numbers.put(number);
        }
    }

    private void set(int number, Row row) {
        if (number == cells.length) {
            cells = Arrays.copyOf(cells, IdColumn.grown(number));
        }
        epochs.set(number, row.getEpoch());
        cells[number] = row.getHome().getCell();
        kinds.set(number, row.hasHome() ? kindCode(row.getHome().getKind()) : NO_HOME);
        WriteStamp stamp = row.getLastWrite();
        lastWrites.set(
                number,
                stamp.getTicket() != 0
                        ? -stamp.getTicket()
                        : stamp.getArrivedMs() << SERVER_BITS | serverCode(stamp.getServer()));
        marks.set(number, Integer.toUnsignedLong(stamp.getMark()));
        assumed.set(
                number,
                row.getAssumed().getRegisteredAtMs() << DefaultedField.BITS
                        | row.getAssumed().getDefaultedFields());
        asideBytes -= asideBytes(number);
        if (row.hasIntent()) {
            intents.put(number, row.getIntent());
        } else {
            intents.remove(number);
        }
        if (!row.hasTombstone()) {
            tombstones.remove(number);
        } else {
            tombstones.put(number, row.getTombstone().toByteArray());
        }
        asideBytes += asideBytes(number);
    }

    private int asideBytes(int number) {
        Intent intent = intents.get(number);
        byte[] tombstone = tombstones.get(number);
        return (intent == null ? 0 : INTENT_BYTES + intent.getSerializedSize())
                + (tombstone == null ? 0 : TOMBSTONE_BYTES + tombstone.length);
    }

    /** The rows whose change has begun and not finished, the oldest ids first. */
    List<Row> unfinished() {
        return intents.keySet().stream().sorted().map(view()::row).toList();
    }

    /** Whether any row is of a kind, or is about to be. */
    boolean uses(String kind) {
        int code = kindNames.indexOf(kind) + 1;
        return (code != NO_HOME && IntStream.range(0, ids.size()).anyMatch(number -> kinds.get(number) == code))
                || intents.values().stream()
                        .anyMatch(intent -> intent.getTarget().getKind().equals(kind));
    }

    /** Whether any sensor is about to be behind a gateway. */
    boolean awaits(String gateway) {
        return intents.values().stream()
                .anyMatch(intent -> intent.getSensor().getGateway().equals(gateway));
    }

    private int serverCode(String server) {
        return serverCodes.computeIfAbsent(server, _ -> {
            serverNames.add(server);
            return serverNames.size() - 1;
        });
    }

    private int kindCode(String kind) {
        if (!kindNames.contains(kind)) {
            kindNames.add(kind);
        }
        return kindNames.indexOf(kind) + 1;
    }
}

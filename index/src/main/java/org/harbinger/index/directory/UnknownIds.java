package org.harbinger.index.directory;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.harbinger.index.directory.wire.Row;
import org.harbinger.index.metadata.wire.WriteStamp;

/**
 * The last writes to ids that have no row in one partition: removals of what was never registered. Each must keep an
 * earlier registration out, but a row would stay for ever. For one thread.
 *
 * <p>Only the latest are kept by id. The highest ticket among the rest stands for all other unknown ids, so forgetting
 * can refuse a very old write needlessly, and never lets one through.
 */
final class UnknownIds {
    /** Under a megabyte. Replicas must agree on it, so logs depend on it. */
    static final int MOST = 2_048;

    private final SequencedMap<String, WriteStamp> latest = new LinkedHashMap<>();
    private WriteStamp forgotten = WriteStamp.getDefaultInstance();

    /** The row that an unknown id is read as. */
    Row rowOf(String id) {
        Row.Builder row = Row.newBuilder().setId(id);
        WriteStamp last = latest.getOrDefault(id, forgotten);
        return (last.getTicket() == 0 ? row : row.setLastWrite(last)).build();
    }

    /** Half are forgotten at a time, since each new stand-in makes the registrations under way read again. */
    void put(String id, WriteStamp stamp) {
        latest.putLast(id, stamp);
        if (latest.size() > MOST) {
            long highest = forgotten.getTicket();
            while (latest.size() > MOST / 2) {
                highest = Math.max(highest, latest.pollFirstEntry().getValue().getTicket());
            }
            forgotten = WriteStamp.newBuilder().setTicket(highest).build();
        }
    }

    /** For a snapshot. The row without an id stands for those that were forgotten. */
    List<Row> rows() {
        List<Row> rows = new ArrayList<>();
        latest.forEach((id, stamp) -> rows.add(saved(id, stamp)));
        if (forgotten.getTicket() != 0) {
            rows.add(saved("", forgotten));
        }
        return rows;
    }

    /** Takes one of the {@link #rows}. */
    void restore(Row row) {
        if (row.getId().isEmpty()) {
            forgotten = row.getLastWrite();
        } else {
            latest.putLast(row.getId(), row.getLastWrite());
        }
    }

    private static Row saved(String id, WriteStamp stamp) {
        return Row.newBuilder().setId(id).setLastWrite(stamp).setUnknown(true).build();
    }
}

package org.harbinger.index.feed;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalDouble;
import java.util.OptionalLong;
import org.harbinger.api.FeedReading;
import org.harbinger.api.FeedReading.Source;
import org.harbinger.api.FeedReading.Status;

/**
 * A growing run of readings in order of stamp, in the form in which they are stored and sent. For one thread.
 *
 * <p>Each is a varint of its stamp less the one before, a varint of its length, and a body in protobuf's encodings, with no tags: flags,
 * id, {@code seq}, its age at its stamp in milliseconds, and a value if it has one. That takes about 12 bytes besides the id.
 */
final class Records {
    private static final Source[] SOURCES = Source.values();
    private static final Status[] STATUSES = Status.values();
    private static final int STATUS_SHIFT = 2;
    private static final int TWO_BITS = 3;
    private static final int WHOLE_VALUE = 1 << 4;
    private static final int OTHER_VALUE = 1 << 5;
    private static final int LATE = 1 << 6;
    private static final int CORRECTS = 1 << 7;
    private static final int MOST_HEAD_BYTES = 15;

    /** One reading, with its body unparsed. */
    record Stamped(long stamp, ByteString body) {
        FeedReading parse(String kind) {
            try {
                CodedInputStream in = body.newCodedInput();
                int flags = in.readRawByte();
                String id = in.readString();
                long seq = in.readUInt64();
                long takenAtMillis = Stamps.millisOf(stamp) - in.readSInt64();
                OptionalDouble value = (flags & WHOLE_VALUE) != 0
                        ? OptionalDouble.of(in.readSInt32())
                        : (flags & OTHER_VALUE) != 0 ? OptionalDouble.of(in.readDouble()) : OptionalDouble.empty();
                return new FeedReading(
                        id,
                        kind,
                        seq == 0 ? OptionalLong.empty() : OptionalLong.of(seq),
                        takenAtMillis,
                        value,
                        SOURCES[flags & TWO_BITS],
                        STATUSES[(flags >> STATUS_SHIFT) & TWO_BITS],
                        (flags & LATE) != 0,
                        (flags & CORRECTS) != 0);
            } catch (IOException malformed) {
                throw new UncheckedIOException(malformed);
            }
        }
    }

    /** Bytes are only ever added, so a view of the earlier ones stays true. */
    private byte[] bytes = {};

    private int size;
    private int count;
    private long first;
    private long last;

    static Records of(List<Stamped> readings) {
        Records records = new Records();
        readings.forEach(records::add);
        return records;
    }

    /** The readings after one stamp, up to the first that is beyond {@code until} or that is not among the {@code most} first. */
    static List<Stamped> read(ByteString records, long after, long until, int most) {
        List<Stamped> found = new ArrayList<>();
        CodedInputStream in = records.newCodedInput();
        in.enableAliasing(true);
        try {
            for (long stamp = 0; !in.isAtEnd() && (stamp <= after || stamp <= until) && found.size() <= most; ) {
                stamp += in.readUInt64();
                if (stamp <= after) {
                    in.skipRawBytes(in.readUInt32());
                } else {
                    found.add(new Stamped(stamp, in.readBytes()));
                }
            }
        } catch (IOException malformed) {
            throw new UncheckedIOException(malformed);
        }
        return found;
    }

    static List<Stamped> read(ByteString records) {
        return read(records, 0, Long.MAX_VALUE, Integer.MAX_VALUE);
    }

    void add(long stamp, byte[] idUtf8, Said said) {
        double value = said.value();
        boolean whole = value == (int) value;
        int flags = said.source().ordinal()
                | (said.status().ordinal() << STATUS_SHIFT)
                | (whole ? WHOLE_VALUE : Double.isNaN(value) ? 0 : OTHER_VALUE)
                | (said.late() ? LATE : 0)
                | (said.corrects() ? CORRECTS : 0);
        long ageMillis = Stamps.millisOf(stamp) - said.takenAtMillis();
        int length = 1
                + CodedOutputStream.computeByteArraySizeNoTag(idUtf8)
                + CodedOutputStream.computeUInt64SizeNoTag(said.seq())
                + CodedOutputStream.computeSInt64SizeNoTag(ageMillis)
                + (whole ? CodedOutputStream.computeSInt32SizeNoTag((int) value) : Double.isNaN(value) ? 0 : 8);
        try {
            CodedOutputStream out = begin(stamp, length);
            out.writeRawByte(flags);
            out.writeByteArrayNoTag(idUtf8);
            out.writeUInt64NoTag(said.seq());
            out.writeSInt64NoTag(ageMillis);
            if (whole) {
                out.writeSInt32NoTag((int) value);
            } else if (!Double.isNaN(value)) {
                out.writeDoubleNoTag(value);
            }
            size += out.getTotalBytesWritten();
        } catch (IOException impossible) {
            throw new UncheckedIOException(impossible);
        }
    }

    private void add(Stamped reading) {
        try {
            CodedOutputStream out = begin(reading.stamp, reading.body.size());
            out.writeRawBytes(reading.body);
            size += out.getTotalBytesWritten();
        } catch (IOException impossible) {
            throw new UncheckedIOException(impossible);
        }
    }

    private CodedOutputStream begin(long stamp, int bodyBytes) throws IOException {
        int needed = size + MOST_HEAD_BYTES + bodyBytes;
        if (needed > bytes.length) {
            bytes = Arrays.copyOf(bytes, needed + needed / 2);
        }
        CodedOutputStream out = CodedOutputStream.newInstance(bytes, size, bytes.length - size);
        out.writeUInt64NoTag(stamp - last);
        out.writeUInt32NoTag(bodyBytes);
        first = count++ == 0 ? stamp : first;
        last = stamp;
        return out;
    }

    /** What it holds now, for any thread. Nothing is copied. */
    ByteString view() {
        return UnsafeByteOperations.unsafeWrap(bytes, 0, size);
    }

    int sizeBytes() {
        return size;
    }

    int heapBytes() {
        return bytes.length;
    }

    int count() {
        return count;
    }

    long first() {
        return first;
    }

    long last() {
        return last;
    }
}

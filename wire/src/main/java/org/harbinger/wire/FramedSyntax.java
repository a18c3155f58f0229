package org.harbinger.wire;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.zip.CRC32C;
import org.harbinger.api.Answer;
import org.harbinger.api.Area;
import org.harbinger.api.Attributes;
import org.harbinger.api.Counts;
import org.harbinger.api.Field;
import org.harbinger.api.Label;
import org.harbinger.api.Names;
import org.harbinger.api.Projection;
import org.harbinger.api.Query;
import org.harbinger.api.Reason;
import org.harbinger.api.Refusal;
import org.harbinger.api.Rows;
import org.harbinger.api.ValueEstimate;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/** What the two binary forms share: a row's flags, the summary that follows the rows, and the checksum. */
abstract class FramedSyntax implements AnswerSyntax {
    static final int LABEL_MASK = 0b11;
    static final int REASON_SHIFT = 2;
    static final int HAS_READING = 0x80;
    static final Label[] LABELS = Label.values();
    static final Reason[] REASONS = Reason.values();
    static final int MAX_TEXTS_BYTES = 4 + Names.MAX_TEXT_BYTES + Attributes.MAX_BYTES + 2 * Attributes.MAX_KEYS;

    static final ValueEstimate NO_ESTIMATE = new ValueEstimate(Double.NaN, Double.NaN, Double.NaN);
    private static final int EXTRA_BITS =
            Projection.REJECTED_PLACES | Field.EXPECTED.bit() | Field.LOW.bit() | Field.HIGH.bit();

    // The summary's flags.
    private static final int COMPLETE = 1;
    private static final int HAS_FORECAST_FOR = 2;

    private final CRC32C sentChecksum = new CRC32C();
    private final @Nullable Query query;

    /** @param query null if it only decodes */
    FramedSyntax(@Nullable Query query) {
        this.query = query;
    }

    /** Clients of 0.4.0 take an answer with a later reason for damaged, so a sleeper has the number of {@code not-waited}. */
    static int reasonBits(Reason reason) {
        return (reason == Reason.ASLEEP ? Reason.NOT_WAITED : reason).ordinal() << REASON_SHIFT;
    }

    abstract void rejected(Bytes out, Rows rows, int row);

    @Override
    public int rejected(Bytes out, Rows rows, int[] order, int from, int to, int untilBytes) {
        int next = from;
        while (next < to && out.size() < untilBytes) {
            rejected(out, rows, order[next++]);
        }
        return next;
    }

    /** {@code verifiedForMillis} means something only for a verified row. */
    abstract void candidate(Bytes out, Rows rows, int row, long verifiedForMillis);

    @Override
    public int candidates(Bytes out, Rows rows, int[] order, int from, int to, int untilBytes, long arrivedNanos) {
        int next = from;
        while (next < to && out.size() < untilBytes) {
            int row = order[next++];
            candidate(out, rows, row, (rows.verifiedUntilNanos(row) - arrivedNanos) / 1_000_000);
        }
        return next;
    }

    @Override
    public void openCandidates(Bytes out) {}

    /** Writes whatever follows the summary. */
    void putTrailer(Bytes out) {}

    @Override
    public void sent(Bytes piece) {
        sentChecksum.update(piece.array(), 0, piece.size());
    }

    @Override
    public void close(Bytes out, Answer answer, OptionalLong countedForMillis) {
        byte[] cursor = Objects.requireNonNullElse(answer.nextCursor(), "").getBytes(StandardCharsets.UTF_8);
        out.reserve(64 + cursor.length + 4 * Double.BYTES * answer.missing().size());
        out.putInt(answer.counts().verifiedMatch());
        out.putInt(answer.counts().predictedMatch());
        out.putInt(answer.counts().unchecked());
        out.putInt(answer.counts().rejected());
        out.putDouble(answer.expectedMatches());
        out.putLong(answer.sentAtMillis());
        out.putByte(
                (answer.complete() ? COMPLETE : 0) | (answer.forecastForMillis().isPresent() ? HAS_FORECAST_FOR : 0));
        answer.forecastForMillis().ifPresent(out::putLong);
        out.putInt(answer.missing().size());
        for (Area.Box box : answer.missing()) {
            out.putDouble(box.west());
            out.putDouble(box.south());
            out.putDouble(box.east());
            out.putDouble(box.north());
        }
        out.putInt(cursor.length);
        out.put(cursor);
        putTrailer(out);
        if (countedForMillis.isPresent() || !answer.extras().isEmpty()) {
            out.reserve(Integer.BYTES);
            out.putInt((int) countedForMillis.orElse(0));
        }
        // They come last, where a reader of 0.4.0 passes over them.
        if (!answer.extras().isEmpty()) {
            ExtrasJson.object(out, Objects.requireNonNull(query), answer);
        }
        // The tail may be encoded again, and a running checksum cannot be wound back. So the last piece has its own.
        out.reserve(2 * Integer.BYTES);
        int tailBytes = out.size();
        out.putInt(tailBytes);
        out.putInt((int) sentChecksum.getValue() ^ checksum(out.array(), 0, tailBytes));
    }

    /** Writes what ends a row in both forms, if it was asked for: a rejected row's place, and any row's estimate. */
    static void putExtras(Bytes out, Projection shown, Rows rows, int row) {
        if (!hasExtras(shown)) {
            return;
        }
        out.reserve(5 * Double.BYTES);
        if (shown.placesRejected() && rows.label(row) == Label.REJECTED) {
            putIf(shown.has(Field.LAT), out, rows.lat(row));
            putIf(shown.has(Field.LON), out, rows.lon(row));
        }
        ValueEstimate estimate = Objects.requireNonNullElse(rows.estimate(row), NO_ESTIMATE);
        putIf(shown.has(Field.EXPECTED), out, estimate.expected());
        putIf(shown.has(Field.LOW), out, estimate.low());
        putIf(shown.has(Field.HIGH), out, estimate.high());
    }

    static boolean hasExtras(Projection shown) {
        return (shown.fieldBits() & EXTRA_BITS) != 0;
    }

    private static void putIf(boolean shown, Bytes out, double number) {
        if (shown) {
            out.putDouble(number);
        }
    }

    static void getExtras(ByteBuffer in, Projection shown, Rows rows, int row) {
        if (rows.label(row) == Label.REJECTED) {
            boolean placed = shown.placesRejected();
            rows.setPlace(
                    row,
                    getIf(placed && shown.has(Field.LAT), in),
                    getIf(placed && shown.has(Field.LON), in),
                    Double.NaN);
        }
        if (shown.hasEstimates()) {
            ValueEstimate estimate = new ValueEstimate(
                    getIf(shown.has(Field.EXPECTED), in),
                    getIf(shown.has(Field.LOW), in),
                    getIf(shown.has(Field.HIGH), in));
            rows.setEstimate(row, estimate.equals(NO_ESTIMATE) ? null : estimate);
        }
    }

    private static double getIf(boolean shown, ByteBuffer in) {
        return shown ? in.getDouble() : Double.NaN;
    }

    static void putText(Bytes out, byte[] text) {
        out.putShort(text.length);
        out.put(text);
    }

    static byte[] getText(ByteBuffer in) {
        byte[] text = new byte[in.getChar()];
        in.get(text);
        return text;
    }

    private static int checksum(byte[] bytes, int from, int to) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, from, to - from);
        return (int) crc.getValue();
    }

    /** Checks the magic number and the checksum. {@code body} reads from the first to the end of the trailer. */
    static Answer decode(byte[] bytes, int length, int magic, long sentNanos, Function<ByteBuffer, Answer> body)
            throws MalformedAnswerException {
        ByteBuffer in = ByteBuffer.wrap(bytes, 0, length).order(ByteOrder.LITTLE_ENDIAN);
        try {
            if (in.getInt() != magic) {
                throw new MalformedAnswerException("it is not the form or the version that was asked for");
            }
            int end = length - 2 * Integer.BYTES;
            int tailStart = end - in.getInt(end);
            if ((checksum(bytes, 0, tailStart) ^ checksum(bytes, tailStart, end)) != in.getInt(end + Integer.BYTES)) {
                throw new MalformedAnswerException("its checksum is wrong");
            }
            Answer answer = body.apply(in.limit(end));
            if (in.hasRemaining()) {
                answer = answer.countedUntil(AnswerDecoder.verifiedUntilNanos(sentNanos, in.getInt()));
            }
            return in.hasRemaining() ? ExtrasJson.read(Arrays.copyOfRange(bytes, in.position(), end), answer) : answer;
        } catch (BufferUnderflowException
                | IndexOutOfBoundsException
                | IllegalArgumentException
                | JacksonException
                | Refusal e) {
            throw new MalformedAnswerException("it is cut short or damaged", e);
        }
    }

    static Answer readSummary(ByteBuffer in, Rows rows) {
        Counts counts = new Counts(in.getInt(), in.getInt(), in.getInt(), in.getInt());
        double expectedMatches = in.getDouble();
        long sentAtMillis = in.getLong();
        int flags = in.get();
        OptionalLong forecastFor =
                (flags & HAS_FORECAST_FOR) == 0 ? OptionalLong.empty() : OptionalLong.of(in.getLong());
        List<Area.Box> missing = new ArrayList<>();
        for (int left = readCount(in, 4 * Double.BYTES); left > 0; left--) {
            missing.add(new Area.Box(in.getDouble(), in.getDouble(), in.getDouble(), in.getDouble()));
        }
        byte[] cursor = new byte[readCount(in, 1)];
        in.get(cursor);
        String next = cursor.length == 0 ? null : new String(cursor, StandardCharsets.UTF_8);
        return new Answer(counts, expectedMatches, rows, (flags & COMPLETE) != 0, missing, next, sentAtMillis)
                .withForecastFor(forecastFor);
    }

    /** Reads a count that the remaining bytes can hold, so that a bad one allocates nothing. */
    static int readCount(ByteBuffer in, int minBytesEach) {
        return Objects.checkIndex(in.getInt(), in.remaining() / minBytesEach + 1);
    }
}

package org.harbinger.lab.report;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;
import org.harbinger.lab.evidence.Outcome;

/** What became of one load's requests in a spell of steady traffic. Not thread-safe. */
public final class StageBook {
    static final String SUFFIX = ".stages.json";

    /**
     * A book as it is stored.
     *
     * @param noWaitMicros a histogram of the small requests that may not wait, and were answered whole
     */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    record Sheet(
            int servers,
            String client,
            long fromMillis,
            long toMillis,
            long sent,
            long failed,
            long incomplete,
            byte[] noWaitMicros) {
        Histogram noWait() {
            try {
                return Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(noWaitMicros), 0);
            } catch (DataFormatException e) {
                throw new IllegalArgumentException("a stage's histogram is damaged", e);
            }
        }
    }

    private final int servers;
    private final String client;
    private final long fromMillis;
    private final long toMillis;
    private final Histogram noWait = Latency.newHistogram();
    private long sent;
    private long failed;
    private long incomplete;

    /** The times are Unix times. */
    public StageBook(int servers, String client, long fromMillis, long toMillis) {
        this.servers = servers;
        this.client = client;
        this.fromMillis = fromMillis;
        this.toMillis = toMillis;
    }

    public void add(Outcome outcome) {
        sent++;
        if (outcome.failed()) {
            failed++;
        } else if (!outcome.complete()) {
            incomplete++;
        } else if (outcome.waitMillis() == 0 && !outcome.large()) {
            noWait.recordValue(outcome.latencyMicros());
        }
    }

    public static void write(List<StageBook> books, Path folder, String name) throws IOException {
        ReportFiles.JSON.writeValue(
                folder.resolve(name + SUFFIX),
                books.stream().map(StageBook::sheet).toList());
    }

    private Sheet sheet() {
        ByteBuffer packed = ByteBuffer.allocate(noWait.getNeededByteBufferCapacity());
        int length = noWait.encodeIntoCompressedByteBuffer(packed);
        return new Sheet(
                servers, client, fromMillis, toMillis, sent, failed, incomplete, Arrays.copyOf(packed.array(), length));
    }
}

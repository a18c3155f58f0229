package org.harbinger.index.audit;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.harbinger.index.audit.wire.AuditBlock;
import org.harbinger.index.audit.wire.AuditRecord;
import org.harbinger.index.shard.wire.Close;
import org.harbinger.runtime.AppendFile;
import org.harbinger.runtime.Checksum;
import org.harbinger.runtime.Clock;
import org.harbinger.runtime.Host;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One server's records of the past hour, on its disk. Nothing waits for them or syncs them, so a crash or a full disk
 * may drop some, and each look-up says whether that can have happened. Files are split by time and by a hash of the id,
 * so a look-up reads an eighth of them. Thread-safe.
 *
 * <p>Ages are counted on the monotonic clock. The wall clock only decides how soon an earlier run's files go, within the
 * hour after a start, when this server is in doubt anyway.
 */
final class AuditFiles {
    /** At least an hour, on a clock that runs 0.1% fast. */
    static final long HOUR_MILLIS = 3_603_600;

    private static final Logger LOG = LoggerFactory.getLogger(AuditFiles.class);
    private static final int FORMAT = 1;
    private static final int BUCKETS = 8;
    private static final int MOST_BLOCK_BYTES = 16 << 20;
    private static final int MOST_BUFFERED = 100_000;
    private static final long FILE_MILLIS = 900_000;
    private static final String PREFIX = "audit-";
    private static final Pattern OWN_NAME = Pattern.compile(PREFIX + "[0-9]{1,18}-[0-9a-f]{10,16}-[0-9]+");

    private final Host host;
    private final Clock clock;
    /** In each file's name, so that nothing is appended after the torn end of an earlier run. */
    private final String run;

    private final long startNanos;
    private final long startWallMillis;
    private final Object files = new Object();
    /** Each bucket's next block. A record is encoded while it is in the cache, and leaves the collector no object to copy. */
    private ByteString.Output[] buffers = newBuffers();

    private int buffered;
    private long prunedPeriod;
    private volatile long lastLossUpMillis;

    AuditFiles(Host host, Clock clock) {
        this.host = host;
        this.clock = clock;
        this.run = Long.toHexString(host.newRandom().nextLong() | Long.MIN_VALUE);
        this.startNanos = clock.monotonicNanos();
        this.startWallMillis = clock.wallMillis();
    }

    synchronized void add(AuditRecord.Builder record) {
        if (buffered < MOST_BUFFERED) {
            // Encoded messages that lie end to end read as one, with the records of all.
            byte[] alone = AuditBlock.newBuilder()
                    .addRecords(record.setSeenAtUpMs(upMillis()))
                    .build()
                    .toByteArray();
            buffers[bucketOf(record.getClose().getId())].write(alone, 0, alone.length);
            buffered++;
        } else {
            noteLoss();
        }
    }

    private static ByteString.Output[] newBuffers() {
        return Stream.generate(ByteString::newOutput).limit(BUCKETS).toArray(ByteString.Output[]::new);
    }

    /** Some records up to now may be missing. */
    void noteLoss() {
        lastLossUpMillis = upMillis();
    }

    /** The records of one sensor. It reads the disk. */
    AuditBlock find(String id) {
        flush();
        AuditBlock.Builder found = AuditBlock.newBuilder().setFormat(FORMAT);
        boolean whole = true;
        try {
            for (String name : host.disk().list()) {
                if (OWN_NAME.matcher(name).matches() && name.endsWith("-" + bucketOf(id))) {
                    whole &= read(name, id, found);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return found.setInDoubt(!whole || upMillis() - lastLossUpMillis < HOUR_MILLIS)
                .build();
    }

    /** Parses only the blocks whose bytes hold the id. Returns false at the first block that is torn or unreadable. */
    private boolean read(String name, String id, AuditBlock.Builder found) {
        String idField = Close.newBuilder().setId(id).build().toByteString().toString(StandardCharsets.ISO_8859_1);
        try (InputStream in = host.disk().read(name)) {
            for (byte[] head = in.readNBytes(8); head.length == 8; head = in.readNBytes(8)) {
                ByteBuffer fields = ByteBuffer.wrap(head);
                byte[] block = in.readNBytes(Math.clamp(fields.getInt(), 0, MOST_BLOCK_BYTES));
                if (Checksum.crc32c(block) != fields.getInt()) {
                    return false;
                }
                if (new String(block, StandardCharsets.ISO_8859_1).contains(idField)) {
                    AuditBlock.parseFrom(block).getRecordsList().stream()
                            .filter(record -> record.getClose().getId().equals(id))
                            .forEach(record -> found.addRecords(withAge(record, isOfThisRun(name))));
                }
            }
        } catch (IOException damaged) {
            return false;
        }
        return true;
    }

    private AuditRecord.Builder withAge(AuditRecord record, boolean ofThisRun) {
        return record.toBuilder()
                .setLeastAgeMs(upMillis() - (ofThisRun ? record.getSeenAtUpMs() : 0))
                .setSeenLive(ofThisRun && record.getSeenLive());
    }

    /** Returns once all that was added before is in the files, even if another thread is writing it. */
    void flush() {
        synchronized (files) {
            ByteString.Output[] byBucket = takeBuffers();
            long nowMillis = startWallMillis + upMillis();
            long period = nowMillis / FILE_MILLIS;
            try {
                prune((nowMillis - HOUR_MILLIS) / FILE_MILLIS);
                for (int bucket = 0; bucket < BUCKETS; bucket++) {
                    if (byBucket[bucket].size() > 0) {
                        append(PREFIX + period + "-" + run + "-" + bucket, byBucket[bucket].toByteString());
                    }
                }
            } catch (IOException e) {
                noteLoss();
                LOG.warn("Left some contacts out of this server's audit: {}", e.getMessage());
            }
        }
    }

    private synchronized ByteString.Output[] takeBuffers() {
        ByteString.Output[] taken = buffers;
        buffers = newBuffers();
        buffered = 0;
        return taken;
    }

    private void append(String name, ByteString records) throws IOException {
        byte[] block = AuditBlock.newBuilder()
                .setFormat(FORMAT)
                .build()
                .toByteString()
                .concat(records)
                .toByteArray();
        try (AppendFile file = host.disk().append(name)) {
            long sizeBytes = file.size();
            try {
                file.write(ByteBuffer.allocate(8 + block.length)
                        .putInt(block.length)
                        .putInt(Checksum.crc32c(block))
                        .put(block)
                        .array());
            } catch (IOException e) {
                file.truncate(sizeBytes);
                throw e;
            }
        }
    }

    private void prune(long firstKeptPeriod) throws IOException {
        if (firstKeptPeriod == prunedPeriod) {
            return;
        }
        prunedPeriod = firstKeptPeriod;
        for (String name : host.disk().list()) {
            if (OWN_NAME.matcher(name).matches() && hasExpired(name, firstKeptPeriod)) {
                host.disk().delete(name);
            }
        }
    }

    private boolean hasExpired(String name, long firstKeptPeriod) {
        long period = Long.parseLong(name, PREFIX.length(), name.indexOf('-', PREFIX.length()), 10);
        return period < firstKeptPeriod || (!isOfThisRun(name) && upMillis() >= HOUR_MILLIS);
    }

    private boolean isOfThisRun(String name) {
        return name.contains("-" + run + "-");
    }

    private long upMillis() {
        return (clock.monotonicNanos() - startNanos) / 1_000_000;
    }

    private static int bucketOf(String id) {
        return Math.floorMod(id.hashCode(), BUCKETS);
    }
}

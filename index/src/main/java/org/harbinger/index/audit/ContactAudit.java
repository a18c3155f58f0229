package org.harbinger.index.audit;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.harbinger.api.Purpose;
import org.harbinger.cluster.ClusterException;
import org.harbinger.cluster.Replicas;
import org.harbinger.cluster.Rpc;
import org.harbinger.index.audit.wire.AuditBlock;
import org.harbinger.index.audit.wire.AuditRecord;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.Service;
import org.harbinger.index.shard.wire.Close;
import org.harbinger.index.shard.wire.Ending;
import org.harbinger.index.shard.wire.OpenCharge;
import org.harbinger.runtime.AppendFile;
import org.harbinger.runtime.Checksum;
import org.harbinger.runtime.Clock;
import org.harbinger.runtime.Host;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Each server's record of the charges that its replicas have seen closed in the past hour. It explains budgets and
 * does not keep them, so it is never waited for: with three copies of each record, a crash or a full disk may drop
 * one. Files are split by time and by a hash of the id, so a look-up reads an eighth of them. Thread-safe.
 */
public final class ContactAudit {
    private static final Logger LOG = LoggerFactory.getLogger(ContactAudit.class);
    private static final int FORMAT = 1;
    private static final int BUCKETS = 8;
    private static final int MOST_BLOCK_BYTES = 16 << 20;
    private static final int MOST_BUFFERED = 100_000;
    private static final int MOST_LOOKUPS = 4;
    private static final long HOUR_MILLIS = 3_600_000;
    private static final long FILE_MILLIS = 900_000;
    private static final long FLUSH_NANOS = 5_000_000_000L;
    private static final Duration LOOKUP_TIMEOUT = Duration.ofSeconds(5);
    private static final String PREFIX = "audit-";

    private final Host host;
    private final Clock clock;
    private final Rpc rpc;
    private final long startedMillis;
    /** In each file's name, so that nothing is appended after the torn end of an earlier run. */
    private final String run;

    private final LongAdder[] byPurpose =
            Stream.generate(LongAdder::new).limit(Purpose.values().length).toArray(LongAdder[]::new);
    private final AtomicInteger lookups = new AtomicInteger();
    private final Object files = new Object();
    private List<AuditRecord> buffer = new ArrayList<>();
    private long prunedPeriod;

    public ContactAudit(Host host, Clock clock, Rpc rpc) {
        this.host = host;
        this.clock = clock;
        this.rpc = rpc;
        this.startedMillis = clock.wallMillis();
        this.run = Long.toHexString(host.newRandom().nextLong());
        rpc.register(Service.CONTACT_AUDIT.number(), (_, id) -> lookUpHere(id.toStringUtf8()));
        host.loops().getFirst().repeat(FLUSH_NANOS, () -> host.background().execute(this::flush));
    }

    /** {@code led} if this server's replica leads, so that each contact is counted once in the cluster. */
    public void record(Close close, OpenCharge charge, boolean led) {
        if (led && close.getEnding() != Ending.ENDING_NOT_SENT) {
            byPurpose[charge.getPurpose()].increment();
        }
        AuditRecord record = AuditRecord.newBuilder()
                .setClose(close)
                .setGateway(charge.getGateway())
                .setPurpose(charge.getPurpose())
                .setApp(charge.getApp())
                .setChargedAtMs(charge.getChargedAtMs())
                .build();
        synchronized (this) {
            if (buffer.size() < MOST_BUFFERED) {
                buffer.add(record);
            }
        }
    }

    /** The contacts that this server has made since it started. */
    public long contacts(Purpose purpose) {
        return byPurpose[purpose.ordinal()].sum();
    }

    /**
     * Asks every server, since a sensor may have changed shards, and its shard servers, within the hour.
     *
     * @param settledSeq the number of the sensor's last closed charge, unless the sensor is gone or cannot be reached
     */
    public CompletableFuture<Contact.History> pastHour(String id, OptionalLong settledSeq) {
        long sinceMillis = clock.wallMillis() - HOUR_MILLIS;
        List<CompletableFuture<Optional<ByteString>>> replies = rpc.addresses().keySet().stream()
                .map(server -> rpc.call(
                                server, Service.CONTACT_AUDIT.number(), ByteString.copyFromUtf8(id), LOOKUP_TIMEOUT)
                        .handle((reply, _) -> Optional.ofNullable(reply)))
                .toList();
        return Futures.each(replies, Function.identity()).thenApply(all -> {
            Map<Long, AuditRecord> bySeq = new TreeMap<>();
            List<AuditBlock> blocks = all.stream()
                    .flatMap(Optional::stream)
                    .map(reply -> Futures.parse(AuditBlock.parser(), reply))
                    .toList();
            blocks.stream()
                    .flatMap(block -> block.getRecordsList().stream())
                    .forEach(record -> bySeq.put(record.getClose().getSeq(), record));
            // A record is missing only if every server that had it is in doubt.
            long inDoubt = all.size()
                    - blocks.stream().filter(block -> !block.getYoung()).count();
            boolean witnessed = blocks.size() == all.size() && inDoubt < Math.min(Replicas.MAX_VOTERS, all.size());
            List<Contact> contacts = bySeq.values().stream()
                    .filter(record -> record.getChargedAtMs() >= sinceMillis
                            && record.getClose().getEnding() != Ending.ENDING_NOT_SENT)
                    .map(ContactAudit::contactOf)
                    .toList();
            return new Contact.History(
                    contacts,
                    witnessed || (settledSeq.isPresent() && isUnbroken(bySeq, settledSeq.getAsLong(), sinceMillis)));
        });
    }

    /** Charges are numbered one by one, so a run back to the first, or to one older than the hour, leaves none out. */
    private static boolean isUnbroken(Map<Long, AuditRecord> bySeq, long lastSeq, long sinceMillis) {
        for (long seq = lastSeq; seq > 0; seq--) {
            AuditRecord record = bySeq.get(seq);
            if (record == null || record.getChargedAtMs() < sinceMillis) {
                return record != null;
            }
        }
        return true;
    }

    private static Contact contactOf(AuditRecord record) {
        Close close = record.getClose();
        Contact.Result result = switch (close.getEnding()) {
            case ENDING_READING -> Contact.Result.READING;
            case ENDING_STALE_READING -> Contact.Result.STALE_READING;
            case ENDING_NO_REPLY -> Contact.Result.NO_REPLY;
            default -> Contact.Result.UNKNOWN;
        };
        boolean answered = result == Contact.Result.READING || result == Contact.Result.STALE_READING;
        return new Contact(
                close.getSeq(),
                record.getChargedAtMs(),
                record.getGateway(),
                Purpose.values()[record.getPurpose()],
                record.getApp(),
                result,
                answered ? close.getValue() : Double.NaN);
    }

    private CompletableFuture<ByteString> lookUpHere(String id) {
        if (lookups.incrementAndGet() > MOST_LOOKUPS) {
            lookups.decrementAndGet();
            return CompletableFuture.failedFuture(
                    new ClusterException(ClusterException.Reason.BUSY, "too many audit look-ups"));
        }
        return CompletableFuture.supplyAsync(() -> scan(id), host.background())
                .whenComplete((_, _) -> lookups.decrementAndGet());
    }

    private ByteString scan(String id) {
        flush();
        long sinceMillis = clock.wallMillis() - HOUR_MILLIS;
        AuditBlock.Builder found = AuditBlock.newBuilder().setFormat(FORMAT).setYoung(startedMillis > sinceMillis);
        try {
            for (String name : host.disk().list()) {
                if (name.startsWith(PREFIX) && name.endsWith("-" + bucketOf(id))) {
                    read(name, id, record -> {
                        if (record.getClose().getId().equals(id)) {
                            found.addRecords(record);
                        }
                    });
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return found.build().toByteString();
    }

    /** Parses only the blocks whose bytes hold the id. Stops at the first block that is torn or damaged. */
    private void read(String name, String id, Consumer<AuditRecord> sink) throws IOException {
        String idField = Close.newBuilder().setId(id).build().toByteString().toString(StandardCharsets.ISO_8859_1);
        try (InputStream in = host.disk().read(name)) {
            for (byte[] head = in.readNBytes(8); head.length == 8; head = in.readNBytes(8)) {
                ByteBuffer fields = ByteBuffer.wrap(head);
                byte[] block = in.readNBytes(Math.clamp(fields.getInt(), 0, MOST_BLOCK_BYTES));
                if (Checksum.crc32c(block) != fields.getInt()) {
                    return;
                }
                if (new String(block, StandardCharsets.ISO_8859_1).contains(idField)) {
                    AuditBlock.parseFrom(block).getRecordsList().forEach(sink);
                }
            }
        }
    }

    private void flush() {
        List<AuditRecord> records;
        synchronized (this) {
            records = buffer;
            buffer = new ArrayList<>();
        }
        Map<Integer, List<AuditRecord>> byBucket = records.stream()
                .collect(Collectors.groupingBy(
                        record -> bucketOf(record.getClose().getId())));
        long period = clock.wallMillis() / FILE_MILLIS;
        synchronized (files) {
            try {
                prune(period);
                for (Map.Entry<Integer, List<AuditRecord>> bucket : byBucket.entrySet()) {
                    append(PREFIX + period + "-" + run + "-" + bucket.getKey(), bucket.getValue());
                }
            } catch (IOException e) {
                LOG.warn("Left {} contacts out of this server's audit: {}", records.size(), e.getMessage());
            }
        }
    }

    private void append(String name, List<AuditRecord> records) throws IOException {
        byte[] block = AuditBlock.newBuilder()
                .setFormat(FORMAT)
                .addAllRecords(records)
                .build()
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

    private void prune(long period) throws IOException {
        if (period == prunedPeriod) {
            return;
        }
        prunedPeriod = period;
        for (String name : host.disk().list()) {
            if (name.startsWith(PREFIX)
                    && Long.parseLong(name, PREFIX.length(), name.indexOf('-', PREFIX.length()), 10)
                            < period - HOUR_MILLIS / FILE_MILLIS) {
                host.disk().delete(name);
            }
        }
    }

    private static int bucketOf(String id) {
        return Math.floorMod(id.hashCode(), BUCKETS);
    }
}

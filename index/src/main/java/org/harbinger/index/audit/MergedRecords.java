package org.harbinger.index.audit;

import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.harbinger.api.Purpose;
import org.harbinger.cluster.Replicas;
import org.harbinger.index.audit.wire.AuditBlock;
import org.harbinger.index.audit.wire.AuditRecord;
import org.harbinger.index.directory.Registry.Charges;
import org.harbinger.index.shard.wire.Close;
import org.harbinger.index.shard.wire.Ending;
import org.harbinger.index.shard.wire.OpenCharge;
import org.jspecify.annotations.Nullable;

/**
 * Merges the servers' records of one sensor, and decides whether they hold every contact of the past hour.
 *
 * <p>A charge's time is from its leader's wall clock, which may be wrong, and so may this server's. So only a monotonic
 * clock can show that a charge is over an hour old. One that merely looks so is left out, and counts as missing.
 */
final class MergedRecords {
    private final NavigableMap<Long, AuditRecord> listed = new TreeMap<>();
    /** Charges that only look old. Those of a server in doubt are not here: it may have replayed an old log. */
    private final NavigableSet<Long> undated = new TreeSet<>();
    /** A record can be lost only if every server that had it is in doubt. */
    private final boolean witnessed;
    /** The last charge that is known to have closed over an hour ago; 0 if none is. */
    private long lastOldSeq;

    /** {@code blocks} are the replies of those of the {@code servers} that answered. */
    MergedRecords(List<AuditBlock> blocks, int servers, long sinceMillis) {
        witnessed = blocks.size() == servers
                && blocks.stream().filter(AuditBlock::getInDoubt).count() < Math.min(Replicas.SMALLEST_SIZE, servers);
        for (AuditBlock block : blocks) {
            for (AuditRecord record : block.getRecordsList()) {
                long seq = record.getClose().getSeq();
                if (record.getLeastAgeMs() >= AuditFiles.HOUR_MILLIS) {
                    lastOldSeq = Math.max(lastOldSeq, seq);
                } else if (record.getSeenLive() || record.getChargedAtMs() >= sinceMillis) {
                    listed.put(seq, record);
                } else if (!block.getInDoubt()) {
                    undated.add(seq);
                }
            }
        }
        listed.headMap(lastOldSeq, true).clear();
    }

    /** Without {@code charges} a probe may be out unseen, so the list is incomplete. */
    Contact.History history(@Nullable Charges charges) {
        // An open charge has no record yet, unless it has closed since it was read.
        if (charges != null && charges.open() != null) {
            Close unknown = Close.newBuilder()
                    .setSeq(charges.lastSeq())
                    .setEnding(Ending.ENDING_UNKNOWN)
                    .build();
            listed.putIfAbsent(
                    charges.lastSeq(), recordOf(unknown, charges.open()).build());
        }
        List<Contact> contacts = listed.values().stream()
                .filter(record -> record.getClose().getEnding() != Ending.ENDING_NOT_SENT)
                .map(MergedRecords::contactOf)
                .toList();
        // An arm that has ended within the hour did so by a probe, which left room for its reports.
        boolean armed = (charges != null && charges.mayHoldArm())
                || listed.values().stream().anyMatch(record -> record.getSkipped() > 0);
        return new Contact.History(contacts, charges != null && isWhole(charges.lastSeq()), armed);
    }

    /**
     * Each charge gives the number of the one before, so a run back to the first, or to one older than the hour, leaves none out. A
     * run may also end where older records have been pruned: then only the witnesses can say that nothing was lost.
     */
    private boolean isWhole(long lastSeq) {
        long seq = lastSeq;
        while (listed.containsKey(seq)) {
            seq -= 1 + listed.get(seq).getSkipped() + listed.get(seq).getPushed();
        }
        return seq <= lastOldSeq
                || (witnessed
                        && undated.subSet(lastOldSeq, false, seq, true).isEmpty()
                        && listed.headMap(seq).isEmpty());
    }

    static AuditRecord.Builder recordOf(Close close, OpenCharge charge) {
        return AuditRecord.newBuilder()
                .setClose(close)
                .setGateway(charge.getGateway())
                .setPurpose(charge.getPurpose())
                .setApp(charge.getApp())
                .setSkipped(charge.getSkipped())
                .setPushed(charge.getPushed())
                .setChargedAtMs(charge.getChargedAtMs());
    }

    private static Contact contactOf(AuditRecord record) {
        Close close = record.getClose();
        Contact.Result result = switch (close.getEnding()) {
            case ENDING_READING -> Contact.Result.READING;
            case ENDING_STALE_READING -> Contact.Result.STALE_READING;
            case ENDING_NO_REPLY -> Contact.Result.NO_REPLY;
            case ENDING_OUT_OF_SERVICE -> Contact.Result.OUT_OF_SERVICE;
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
}

package org.harbinger.index.shard;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import org.harbinger.api.Area;
import org.harbinger.cluster.QuorumRead;
import org.harbinger.cluster.ReadPoint;
import org.harbinger.core.search.LeaderTimestamp;
import org.jspecify.annotations.Nullable;

/**
 * Proof that a replica has every sensor in a search's area, and their latest readings but for a few.
 *
 * @param doubted those few
 */
public record ReadProof(LeaderTimestamp timestamp, DoubtedReadings doubted) {
    /** As a term's start, it lets no reading verify. */
    static final long NO_TERM = Long.MAX_VALUE;

    /** A reading that came after a stamp is taken to be as old as the stamp, so an older one would verify it only briefly. */
    private static final long OLDEST_STAMP_NANOS = 3_000_000_000L;

    /** Encodes {@link ShardMachine#readStamp}. */
    static ByteString stamp(long tickMillis, long termStartMillis) {
        return UnsafeByteOperations.unsafeWrap(ByteBuffer.allocate(2 * Long.BYTES)
                .putLong(tickMillis)
                .putLong(termStartMillis)
                .array());
    }

    private static LeaderTimestamp timestamp(ReadPoint point) {
        ByteBuffer stamp = point.stamp().asReadOnlyByteBuffer();
        return new LeaderTimestamp(stamp.getLong(), stamp.getLong(), point.askedAtNanos());
    }

    /** For a search that began before the leader was asked. */
    public static ReadProof confirmed(ReadPoint point) {
        return new ReadProof(timestamp(point), DoubtedReadings.NONE);
    }

    /** For a search that begins now, under a lease. */
    public static ReadProof leased(ReadPoint point, long nowNanos) {
        return new ReadProof(timestamp(point).heldUntil(nowNanos), DoubtedReadings.NONE);
    }

    /** For a search that begins now. Null if an entry in doubt may change more in its area than readings. */
    public static @Nullable ReadProof byQuorum(QuorumRead.Proof proof, ShardMachine shard, Area area, long nowNanos) {
        long[] keys = proof.unappliedKeys();
        DoubtedReadings doubted = keys == null ? null : DoubtedReadings.in(area, keys);
        if (doubted == null) {
            return null;
        }
        ReadPoint last = proof.lastPoint();
        LeaderTimestamp timestamp = last != null && nowNanos - last.askedAtNanos() < OLDEST_STAMP_NANOS
                ? timestamp(last).heldUntil(nowNanos)
                : new LeaderTimestamp(shard.lastTickMillis(), NO_TERM, nowNanos);
        return new ReadProof(timestamp, doubted);
    }

    /** Whether it gives the answer that a leader's confirmation would. */
    public boolean isFlawless() {
        return doubted.isEmpty() && timestamp.termStartMillis() != NO_TERM;
    }
}

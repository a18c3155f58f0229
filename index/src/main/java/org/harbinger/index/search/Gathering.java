package org.harbinger.index.search;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.harbinger.api.Label;
import org.harbinger.api.Purpose;
import org.harbinger.api.Query;
import org.harbinger.api.Reason;
import org.harbinger.api.Refusal;
import org.harbinger.api.Rows;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.Service;
import org.harbinger.index.map.ShardRange;
import org.harbinger.index.probe.Prober;
import org.harbinger.index.search.wire.PagePosition;
import org.harbinger.index.search.wire.ReadsReply;
import org.harbinger.index.search.wire.WantedRead;
import org.harbinger.runtime.FairQueue;
import org.harbinger.runtime.Loop;
import org.jspecify.annotations.Nullable;

/**
 * One query's dealings with its shards: rounds of parts, with waits for sensors between them. A shard is asked again
 * only if it wanted reads. Confined to the query's loop.
 */
final class Gathering {
    /** How long one set of reads is waited for before asking again, so that one lost reply stalls nothing. */
    private static final int WAVE_MILLIS = 350;
    /** A wait with less left could not bring a reading. It is longer than the leader's beat. */
    private static final int LEAST_WAIT_MILLIS = 40;
    /** Kept for the request's way to the leader, and the reply's way back. */
    private static final int REPLY_MILLIS = 10;

    private static final Reason[] REASONS = Reason.values();

    /** Fetches one round of parts. */
    interface Round {
        CompletableFuture<List<Part>> fetch();
    }

    private final Coordinator coordinator;
    private final String app;
    private final long mapVersion;
    private final FairQueue.Job job;
    private final Loop loop;
    private final long deadlineNanos;
    /** Parts of earlier rounds that had nothing to wait for, and so have counted the demand, by their first cell. */
    private final Map<Long, Part> finished = new HashMap<>();

    private final Map<String, Reason> refused = new HashMap<>();
    private boolean waitIsOver;
    private int asker = RecentRefusals.NO_ASKER;

    Gathering(Coordinator coordinator, Query query, String app, long mapVersion, FairQueue.Job job) {
        this.mapVersion = mapVersion;
        this.job = job;
        this.coordinator = coordinator;
        this.app = app;
        this.loop = job.loop();
        this.deadlineNanos = coordinator.clock().monotonicNanos() + query.waitMillis() * 1_000_000L;
        this.waitIsOver = query.waitMillis() == 0;
    }

    /** Fetches rounds until no shard wants a sensor read or the wait is over, and returns the last. */
    CompletableFuture<List<Part>> settle(Round round) {
        return round.fetch().thenCompose(parts -> {
            List<CompletableFuture<Boolean>> reads = new ArrayList<>(0);
            for (Part part : parts) {
                if (part.wantsReads()) {
                    reads.add(askLeader(part));
                }
            }
            if (reads.isEmpty()) {
                parts.forEach(this::explain);
                return CompletableFuture.completedFuture(parts);
            }
            parts.stream()
                    .filter(part -> part.standing() == Part.Standing.CURRENT && !part.wantsReads())
                    .forEach(part -> finished.put(part.fromCell(), part));
            return Futures.each(reads, Function.identity()).thenCompose(anyRead -> {
                if (anyRead.contains(true)) {
                    return settle(round);
                }
                boolean passing =
                        refused.containsValue(Reason.GATEWAY_BUSY) || refused.containsValue(Reason.SHARD_UNAVAILABLE);
                if (passing && Prober.mayTryAgain(waitLeftMillis())) {
                    return Futures.after(loop, Prober.BUSY_PAUSE_NANOS).thenCompose(_ -> settle(round));
                }
                waitIsOver = true;
                return settle(round);
            });
        });
    }

    /** One range's parts, with the wait that is left. {@code share} counts toward demand unless it has already. */
    CompletableFuture<List<Part>> fetch(
            Query query, ShardRange range, int rowLimit, int asOfChange, @Nullable PagePosition after, float share) {
        PartRequest request = new PartRequest(
                query,
                range.group(),
                range.fromCell(),
                range.toCell(),
                rowLimit,
                asOfChange,
                after,
                waitLeftMillis(),
                finished.containsKey(range.fromCell()) ? 0 : share,
                app,
                asker,
                mapVersion,
                List.of());
        return coordinator.fetcher().fetch(request, range.members(), job);
    }

    /** The parts of several ranges, which share the query's weight. With no weight, all are fetched afresh. */
    CompletableFuture<List<Part>> fetchAll(Query query, List<ShardRange> ranges, int rowLimit, float weight) {
        List<CompletableFuture<List<Part>>> pieces = new ArrayList<>(ranges.size());
        for (ShardRange range : ranges) {
            Part kept = weight > 0 ? finished.get(range.fromCell()) : null;
            pieces.add(
                    kept != null && kept.toCell() == range.toCell()
                            ? CompletableFuture.completedFuture(List.of(kept))
                            : fetch(query, range, rowLimit, PartRequest.NOW, null, weight / ranges.size()));
        }
        return PartFetcher.concat(pieces);
    }

    /** Some sensors' rows in a range, as of a change. */
    CompletableFuture<List<Part>> fetchOnly(Query query, ShardRange range, int asOfChange, List<String> ids) {
        PartRequest request = new PartRequest(
                query,
                range.group(),
                range.fromCell(),
                range.toCell(),
                ids.size(),
                asOfChange,
                null,
                0,
                0,
                app,
                asker,
                mapVersion,
                ids);
        return coordinator.fetcher().fetch(request, range.members(), job);
    }

    Loop loop() {
        return loop;
    }

    long nowNanos() {
        return coordinator.clock().monotonicNanos();
    }

    private int waitLeftMillis() {
        if (waitIsOver) {
            return 0;
        }
        int leftMillis = (int) ((deadlineNanos - coordinator.clock().monotonicNanos()) / 1_000_000);
        return leftMillis < LEAST_WAIT_MILLIS ? 0 : leftMillis;
    }

    /** Completes with whether anything was read. A leader that cannot be reached reads nothing. */
    private CompletableFuture<Boolean> askLeader(Part part) {
        int leftMillis = waitLeftMillis();
        if (leftMillis == 0) {
            return CompletableFuture.completedFuture(false);
        }
        asker = asker == RecentRefusals.NO_ASKER ? coordinator.refusals().newAsker() : asker;
        int leadersMillis = leftMillis - REPLY_MILLIS;
        ByteString ask = part.wants().toBuilder()
                .setWaitMs(Math.min(WAVE_MILLIS, leadersMillis))
                .setLeftMs(leadersMillis)
                .setApp(app)
                .build()
                .toByteString();
        return coordinator
                .rpc()
                .call(part.leader(), Service.READ_SENSORS.number(), ask, Duration.ofMillis(leftMillis))
                .handleAsync(
                        (bytes, failure) -> {
                            if (failure != null) {
                                part.wants()
                                        .getReadsList()
                                        .forEach(read -> refused.put(read.getId(), Reason.SHARD_UNAVAILABLE));
                                return false;
                            }
                            ReadsReply reply = Futures.parse(ReadsReply.parser(), bytes);
                            part.wants().getReadsList().forEach(read -> refused.remove(read.getId()));
                            reply.getRefusedList()
                                    .forEach(read -> refused.put(read.getId(), REASONS[read.getReason()]));
                            part.wants().getReadsList().forEach(this::remember);
                            return reply.getAnyRead();
                        },
                        loop);
    }

    private void remember(WantedRead read) {
        Reason reason = refused.get(read.getId());
        if (reason != null && reason != Reason.SHARD_UNAVAILABLE && read.getPurpose() != Purpose.VERIFY.ordinal()) {
            coordinator.refusals().note(read.getId(), app, read.getValue(), reason, asker);
        }
    }

    /** Completes in the query's next turn on its loop, so that others may run between two long pieces of its work. */
    <T> CompletableFuture<T> inNextTurn(T value) {
        CompletableFuture<T> turn = new CompletableFuture<>();
        job.queue(new FairQueue.Step() {
            @Override
            public void run() {
                turn.complete(value);
            }

            @Override
            public void drop() {
                turn.completeExceptionally(Refusal.overloaded());
            }
        });
        return turn;
    }

    /** Gives the leader's reason to each unchecked sensor that it would not read. */
    private void explain(Part part) {
        if (refused.isEmpty() || part.standing() != Part.Standing.CURRENT) {
            return;
        }
        Rows rows = part.rows();
        for (int row = 0; row < rows.size(); row++) {
            Reason reason = rows.label(row) == Label.UNCHECKED ? refused.get(rows.id(row)) : null;
            if (reason != null && rows.reason(row) != Reason.NO_REPLY) {
                rows.setReason(row, reason);
            }
        }
    }
}

package org.harbinger.index.feed;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.harbinger.cluster.Group;
import org.harbinger.cluster.Replicas;
import org.harbinger.index.calls.RetryDeadline;
import org.harbinger.index.feed.FeedLog.View;
import org.harbinger.index.feed.Records.Stamped;
import org.harbinger.index.feed.wire.Chunk;
import org.harbinger.index.feed.wire.FeedReply;
import org.harbinger.index.feed.wire.FeedRequest;
import org.harbinger.index.feed.wire.FeedStep;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.shard.wire.Command;
import org.harbinger.index.shard.wire.ShardInfo;
import org.harbinger.runtime.Host;

/** Answers for the feeds of this server's replicas. A group's loop only lends a view, and the rest is done in the background. */
record ReplicaFeeds(Host host, ExpiryClock expiry, Replicas replicas, Supplier<Topology> topology, ChunkCopies copies) {
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(2);
    private static final int MOST_SPANS = 8;

    private record Seen(View view, FeedReply.Builder reply) {}

    CompletableFuture<FeedReply> answer(FeedRequest request) {
        Group group = replicas.local(request.getGroup());
        if (group == null || !(group.machine() instanceof FeedShard shard)) {
            return CompletableFuture.failedFuture(RetryDeadline.notYet("a shard has moved"));
        }
        // A replica that is behind may lack a donor's readings from before its clock. If the shard has split again at
        // the same place, not even its range shows that.
        Supplier<CompletableFuture<Seen>> lookAtPresent =
                () -> group.confirmState().thenApplyAsync(_ -> look(shard, request), group.loop());
        if (request.getUntil() == 0) {
            return lookAtPresent.get().thenApply(ReplicaFeeds::outline);
        }
        return lookAtPresent
                .get()
                .thenCompose(seen -> seen.view.clock() >= request.getUntil()
                        ? CompletableFuture.completedFuture(seen)
                        : close(request).thenCompose(_ -> lookAtPresent.get()))
                .thenComposeAsync(seen -> read(request, seen, 0, new ArrayList<>()), host.background());
    }

    private Seen look(FeedShard shard, FeedRequest request) {
        ShardInfo range = shard.feedRange();
        if (range == null) {
            throw RetryDeadline.notYet("a shard is being made or recovered");
        }
        View view = shard.feed().viewAfter(request.getAfter());
        long expired = shard.feed().expiredThrough(expiry.limits(topology.get(), range.getSensors()));
        return new Seen(
                view,
                FeedReply.newBuilder()
                        .setFromCell(range.getFromCell())
                        .setToCell(range.getToCell())
                        .setClock(view.clock())
                        .setNewest(view.newest())
                        .setDroppedThrough(view.droppedThrough())
                        .setExpiredThrough(expired));
    }

    private static FeedReply outline(Seen seen) {
        seen.view.chunks().stream().limit(MOST_SPANS).forEach(seen.reply::addSpans);
        return seen.reply.build();
    }

    /** Has a quiet shard promise that it will give no reading a stamp up to the one that is asked for. */
    private CompletableFuture<ByteString> close(FeedRequest request) {
        Command command = Command.newBuilder()
                .setFeed(FeedStep.newBuilder().setCloseThrough(request.getUntil()))
                .build();
        return replicas.submit(
                request.getGroup(),
                topology.get().membersOf(request.getGroup()),
                command.toByteString(),
                CLOSE_TIMEOUT);
    }

    /** Reads chunks from the {@code next} on, until none of the rest can hold a wanted reading. They overlap after a merge of shards. */
    private CompletableFuture<FeedReply> read(FeedRequest request, Seen seen, int next, List<Stamped> found) {
        List<Chunk> chunks = seen.view.chunks();
        long wholeThrough =
                next == chunks.size() ? seen.view.clock() : chunks.get(next).getFirst() - 1;
        int most = request.getMostReadings();
        if (next == chunks.size()
                || wholeThrough >= Math.max(request.getAfter(), request.getUntil())
                || (found.size() > most && found.get(most).stamp() <= wholeThrough)) {
            return CompletableFuture.completedFuture(finish(request, seen.reply, found, wholeThrough));
        }
        Chunk chunk = chunks.get(next);
        boolean excused = chunk.getLast() <= request.getExcusedThrough();
        CompletableFuture<ByteString> bytes = chunk.getId() == View.OPEN_ID
                ? CompletableFuture.completedFuture(seen.view.open())
                : copies.find(request.getGroup(), chunk, !excused);
        return bytes.thenComposeAsync(
                records -> {
                    if (records.isEmpty() && !excused) {
                        return CompletableFuture.completedFuture(missing(chunk, seen.reply));
                    }
                    found.addAll(Records.read(records, request.getAfter(), request.getUntil(), most));
                    found.sort(Comparator.comparingLong(Stamped::stamp));
                    return read(request, seen, next + 1, found);
                },
                host.background());
    }

    /** A chunk that was given up for room is about to be dropped, so it has expired. */
    private FeedReply missing(Chunk chunk, FeedReply.Builder reply) {
        if (chunk.getLast() <= copies.shedThrough()) {
            reply.setExpiredThrough(Math.max(reply.getExpiredThrough(), chunk.getLast()));
        }
        return reply.setLostThrough(chunk.getLast()).build();
    }

    private static FeedReply finish(
            FeedRequest request, FeedReply.Builder reply, List<Stamped> found, long wholeThrough) {
        long through = wholeThrough;
        for (int i = 0; i < found.size(); i++) {
            if (i == request.getMostReadings() || found.get(i).stamp() > request.getUntil()) {
                through = Math.min(through, found.get(i).stamp() - 1);
                break;
            }
        }
        long last = through;
        List<Stamped> given =
                found.stream().takeWhile(reading -> reading.stamp() <= last).toList();
        return reply.setRecords(Records.of(given).view()).setThrough(through).build();
    }
}

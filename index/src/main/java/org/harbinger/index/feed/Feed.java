package org.harbinger.index.feed;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.harbinger.api.ClusterVersion;
import org.harbinger.api.FeedGap;
import org.harbinger.api.FeedPage;
import org.harbinger.api.Kind;
import org.harbinger.api.Refusal;
import org.harbinger.cluster.Replicas;
import org.harbinger.cluster.Rpc;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.RetryDeadline;
import org.harbinger.index.calls.Service;
import org.harbinger.index.feed.wire.FeedReply;
import org.harbinger.index.feed.wire.FeedRequest;
import org.harbinger.index.feed.wire.Limits;
import org.harbinger.index.metadata.ShardRange;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.time.ServerClock;
import org.harbinger.runtime.Cancellable;
import org.harbinger.runtime.Host;
import org.jspecify.annotations.Nullable;

/** One server's way into the feed of readings. It keeps nothing about any reader, so each page may come from another server. Thread-safe. */
public final class Feed {
    /** A waiting reader is given news this often. Each page costs every quiet shard a log entry, so they must not come faster. */
    private static final long POLL_MILLIS = 500;

    /** Past its wait, a request goes on through an empty stretch of the feed for this long. */
    private static final long OVERTIME_MILLIS = 2_000;

    /** Outlasts a failover or a split. */
    private static final long PAGE_NANOS = 8_000_000_000L;

    /** A page does not wait longer for a disk that hangs. */
    private static final long RECEIPT_NANOS = 1_000_000_000;

    private final Host host;
    private final ServerClock clock;
    private final Rpc rpc;
    private final Supplier<Topology> topology;
    private final Supplier<CompletableFuture<Topology>> refresh;
    private final ExpiryClock expiry;
    private final Receipts receipts;
    private final ChunkCopies copies;
    private final ShardFeeds shards;

    /**
     * What a reader asks for.
     *
     * @param kind null for the cursor's kind, or else for all
     * @param after a cursor, {@link FeedPage#NOW}, or null for the oldest readings that are kept
     * @param waitMillis how long to wait for a reading, if there is none
     */
    public record Ask(@Nullable String kind, @Nullable String after, int limit, long waitMillis) {
        public Ask {
            Refusal.require(
                    limit >= 1 && limit <= FeedPage.MOST_READINGS,
                    "limit",
                    "must be from 1 to " + FeedPage.MOST_READINGS);
            Refusal.require(
                    waitMillis >= 0 && waitMillis <= 1_000L * FeedPage.MOST_WAIT_SECONDS,
                    "wait_s",
                    "must be from 0 to " + FeedPage.MOST_WAIT_SECONDS);
        }
    }

    /** Whoever asks for a page. */
    public interface Asker {
        /** Asked before each further look for news. */
        boolean keepsWaiting();

        /** Told, on any thread, each time that lines are about to be fetched. It may refuse the request. */
        default void makeRoom() {}
    }

    /** {@code refresh} brings {@code topology} up to date, with all that was acknowledged before the call. */
    public Feed(
            Host host,
            ServerClock clock,
            Rpc rpc,
            Replicas replicas,
            Supplier<Topology> topology,
            Supplier<CompletableFuture<Topology>> refresh) {
        this.refresh = refresh;
        this.receipts = new Receipts(host);
        this.host = host;
        this.clock = clock;
        this.rpc = rpc;
        this.topology = topology;
        this.copies = new ChunkCopies(host, rpc, replicas, topology);
        this.shards = new ShardFeeds(rpc, clock);
        this.expiry = new ExpiryClock(clock);
        ReplicaFeeds local = new ReplicaFeeds(host, expiry, replicas, topology, copies);
        rpc.register(
                Service.FEED.number(),
                (_, request) -> local.answer(Futures.parse(FeedRequest.parser(), request))
                        .thenApply(FeedReply::toByteString));
    }

    /** Refuses whatever needs the feed, until an upgrade from 0.4.0 is finalized. */
    public void requireAvailable() {
        rpc.versions().require(ClusterVersion.RELEASE_0_5);
    }

    /** For a new replica. */
    public FeedLog newLog(long group) {
        return new FeedLog(group, copies.files());
    }

    /** How much a shard of so many sensors is to keep now. */
    public Limits limits(Topology metadata, int sensors) {
        return expiry.limits(metadata, sensors);
    }

    /** How many of the feed's files this server has yet to copy from others. */
    public long lackingChunks() {
        return copies.lacking();
    }

    /** How many more it wants, and has found on no running server. */
    public long unfoundChunks() {
        return copies.unfound();
    }

    /** If this server is draining, how many of its files other servers may still need. */
    public long chunksOwedByDrain() {
        return copies.owedByDrain();
    }

    /** Whether a shard must take no pushes, until its servers' disks have caught up with the feed. */
    public boolean holdsUpPushes(long group) {
        return copies.backlog().holdsUp(group);
    }

    /** Gives the next page, which is empty if nothing came within the wait. Fails with a {@link Refusal}. */
    public CompletableFuture<FeedPage> read(Ask ask, Asker asker) {
        return awaitNews(ask, asker)
                .thenCompose(page ->
                        page.cursor().equals(ask.after) ? CompletableFuture.completedFuture(page) : withReceipt(page));
    }

    /** If the disk takes no receipt, the cursor keeps its last one. */
    private CompletableFuture<FeedPage> withReceipt(FeedPage page) {
        if (!isAlone(topology.get()) || !rpc.versions().has(ClusterVersion.RELEASE_0_6)) {
            return CompletableFuture.completedFuture(page);
        }
        CompletableFuture<FeedPage> result = new CompletableFuture<>();
        Cancellable timer = host.networkLoop().schedule(RECEIPT_NANOS, () -> result.complete(page));
        var _ = receipts.issue().whenComplete((receipt, failure) -> {
            timer.cancel();
            Cursor cursor = Cursor.parse(page.cursor());
            result.complete(
                    failure != null
                            ? page
                            : new FeedPage(
                                    page.readings(),
                                    cursor.with(cursor.head().toBuilder().setReceipt(receipt))
                                            .text(),
                                    page.more(),
                                    page.gap()));
        });
        return result;
    }

    private static boolean isAlone(Topology metadata) {
        return metadata.servers().size() == 1;
    }

    private CompletableFuture<FeedPage> awaitNews(Ask ask, Asker asker) {
        return Futures.attempt(() -> {
            requireAvailable();
            long endNanos = clock.monotonicNanos() + ask.waitMillis * 1_000_000;
            String after = ask.after;
            if (after == null || after.equals(FeedPage.NOW)) {
                // No second request can find the same "now", so a reader must be able to save it before it has any
                // line.
                boolean givesOnlyCursor = after != null && ask.waitMillis == 0;
                return patiently(() -> start(ask.kind == null ? "" : ask.kind, after != null))
                        .thenCompose(start -> givesOnlyCursor
                                ? CompletableFuture.completedFuture(start)
                                : follow(Cursor.parse(start.cursor()), ask, endNanos, asker));
            }
            Cursor cursor = Cursor.parse(after);
            String kind = cursor.head().getKind();
            Refusal.require(
                    ask.kind == null || ask.kind.equals(kind),
                    "kind",
                    kind.isEmpty()
                            ? "must be left out, since the cursor is for all kinds"
                            : "must be the cursor's, " + kind);
            long sinceMillis = Math.abs(clock.wallMillis() - cursor.head().getCaughtUpAtMs());
            return pause(Math.min(ask.waitMillis, POLL_MILLIS - sinceMillis))
                    .thenCompose(_ -> follow(cursor, ask, endNanos, asker));
        });
    }

    private CompletableFuture<FeedPage> follow(Cursor cursor, Ask ask, long endNanos, Asker asker) {
        return patiently(() -> page(cursor, ask.limit, asker)).thenCompose(page -> {
            long leftMillis = (endNanos - clock.monotonicNanos()) / 1_000_000;
            boolean isNews = page.gap() != null || !page.readings().isEmpty();
            if (isNews || leftMillis <= (page.more() ? -OVERTIME_MILLIS : 0) || !asker.keepsWaiting()) {
                return CompletableFuture.completedFuture(page);
            }
            return pause(page.more() ? 0 : Math.min(leftMillis, POLL_MILLIS))
                    .thenCompose(_ -> follow(Cursor.parse(page.cursor()), ask, endNanos, asker));
        });
    }

    private CompletableFuture<Void> pause(long millis) {
        return millis <= 0 ? Futures.done() : Futures.after(host.networkLoop(), millis * 1_000_000);
    }

    private CompletableFuture<FeedPage> patiently(Supplier<CompletableFuture<FeedPage>> step) {
        return RetryDeadline.run(host, PAGE_NANOS, deadline -> deadline.retry(step));
    }

    private CompletableFuture<FeedPage> start(String kind, boolean now) {
        Topology metadata = settledMetadata();
        Cursor fresh = Cursor.fresh(metadata, kind);
        return outline(metadata, fresh, 0).thenCompose(read -> now ? read.fromNow(fresh) : read.fromOldest(fresh));
    }

    private CompletableFuture<FeedPage> page(Cursor cursor, int limit, Asker asker) {
        Topology metadata = settledMetadata();
        if (cursor.head().getClusterId() != metadata.clusterId()) {
            FeedGap gap = new FeedGap(FeedGap.Cause.OTHER_CLUSTER, 0, clock.wallMillis());
            return start(cursor.head().getKind(), false)
                    .thenApply(start -> new FeedPage(List.of(), start.cursor(), true, gap));
        }
        boolean knowsItsKinds = cursor.places().keySet().stream().allMatch(metadata::hasKnownGroup)
                && cursor.head().getDeletedKinds() <= metadata.cluster().getDeletedKinds();
        if (cursor.head().getEpoch() > metadata.epoch()
                || (cursor.head().getEpoch() == metadata.epoch() && !knowsItsKinds)) {
            throw RetryDeadline.notYet("this server's metadata is older than the cursor");
        }
        boolean isDisowned = isAlone(metadata) && receipts.disowns(cursor.head());
        return outline(metadata, cursor, limit)
                .thenComposeAsync(read -> read.after(cursor, isDisowned, asker::makeRoom), host.background());
    }

    private Topology settledMetadata() {
        Topology metadata = topology.get();
        metadata.requireJoined();
        if (metadata.isRecovering()) {
            throw RetryDeadline.notYet("a forced recovery is under way");
        }
        return metadata;
    }

    private CompletableFuture<PageRead> outline(Topology metadata, Cursor cursor, int limit) {
        String only = cursor.head().getKind();
        if (!only.isEmpty() && metadata.kind(only) == null) {
            return refresh.get().thenApply(current -> {
                current.requireKind(only);
                throw RetryDeadline.notYet("this server has only just heard of the kind");
            });
        }
        List<CompletableFuture<Outline>> outlines = new ArrayList<>();
        for (Kind kind : only.isEmpty() ? metadata.kinds() : List.of(metadata.requireKind(only))) {
            List<ShardRange> ranges = metadata.shardsOf(kind.name());
            for (ShardRange shard : ranges) {
                long firstGroup = ranges.getFirst().group();
                FeedRequest.Builder request = FeedRequest.newBuilder()
                        .setAfter(cursor.placeOf(firstGroup).after());
                outlines.add(shards.ask(shard, request).thenApply(reply -> new Outline(shard, firstGroup, reply)));
            }
        }
        return Futures.each(outlines, outline -> outline)
                .thenCompose(all -> (only.isEmpty() ? confirmKinds(metadata) : Futures.done())
                        .thenApply(_ ->
                                new PageRead(shards, host.background(), metadata, all, limit, clock.wallMillis())));
    }

    /** A page has only lines that its outlines knew of. So a kind that is added after this can have none that should precede them. */
    private CompletableFuture<Void> confirmKinds(Topology used) {
        return refresh.get().thenAccept(current -> {
            if (current.epoch() != used.epoch()
                    || current.cluster().getDeletedKinds() != used.cluster().getDeletedKinds()
                    || current.kinds().size() != used.kinds().size()) {
                throw RetryDeadline.notYet("the kinds have just changed");
            }
        });
    }
}

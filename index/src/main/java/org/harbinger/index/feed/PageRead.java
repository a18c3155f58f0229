package org.harbinger.index.feed;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.ToLongFunction;
import org.harbinger.api.FeedGap;
import org.harbinger.api.FeedGap.Cause;
import org.harbinger.api.FeedPage;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.feed.Cursor.Place;
import org.harbinger.index.feed.Records.Stamped;
import org.harbinger.index.feed.wire.FeedReply;
import org.harbinger.index.feed.wire.FeedRequest;
import org.harbinger.index.metadata.Recoveries;
import org.harbinger.index.metadata.Topology;
import org.jspecify.annotations.Nullable;

/**
 * Makes one page from the outlines of all the shards that a cursor covers.
 *
 * <p>A page ends at a stamp that every shard's clock has reached, so no reading can later turn up before it. A shard's clock passes that of
 * any shard from which it takes a sensor, so the order of stamps is each sensor's own order.
 */
record PageRead(
        ShardFeeds shards, Executor background, Topology metadata, List<Outline> outlines, int limit, long nowMillis) {
    /** Each shard may give this many more than its share of a page. */
    private static final int SPARE_READINGS = 16;

    private record OfKind(Stamped reading, String kind) {}

    /** Each kind starts where all its shards still have everything. */
    CompletableFuture<FeedPage> fromOldest(Cursor fresh) {
        Map<Long, Place> places = new HashMap<>();
        outlines.forEach(outline -> places.merge(
                outline.firstGroup(),
                Place.START.movedTo(outline.reply().getExpiredThrough()),
                (one, other) -> one.movedTo(other.after())));
        Cursor start = fresh.with(places);
        long recovery = metadata.epoch() == 0 ? 0 : Stamps.ofMillis(Recoveries.startMillis(metadata.epoch()));
        boolean precedesRecovery = outlines.stream()
                .anyMatch(outline -> outline.reply().getSpansCount() > 0 && outline.emptyThrough(start) < recovery);
        return closed(start.with(start.head().toBuilder().setRecoveryStamp(precedesRecovery ? recovery : 0)))
                .thenApply(cursor -> empty(cursor, true));
    }

    CompletableFuture<FeedPage> fromNow(Cursor fresh) {
        long now = highest(FeedReply::getClock);
        return closed(withEveryKind(fresh).withEach(place -> place.movedTo(now)))
                .thenApply(start -> empty(start, false));
    }

    /** {@code isDisowned} is as {@link Receipts#disowns} says. {@code makeRoom} runs before any line is fetched. */
    CompletableFuture<FeedPage> after(Cursor given, boolean isDisowned, Runnable makeRoom) {
        Cursor cursor = withEveryKind(given);
        Cause broken = breakInHistory(given, cursor, isDisowned);
        if (broken != null) {
            // A shard that lost entries may stamp readings below the cursor, until its clock has been raised again.
            long clock = highest(FeedReply::getClock);
            Cursor resumed = (broken == Cause.RECOVERY ? withReplacedGroups(given, cursor) : cursor)
                    .inHistoryOf(metadata)
                    .withEach(place -> new Place(Math.min(place.after(), clock), place.excusedThrough()));
            return closed(resumed).thenApply(next -> gap(next, broken, given.earliest(), Long.MAX_VALUE));
        }
        FeedPage missing = gapIn(cursor, outlines);
        if (missing != null) {
            return CompletableFuture.completedFuture(missing);
        }
        long recovery = cursor.head().getRecoveryStamp();
        boolean hasNews = outlines.stream().anyMatch(outline -> outline.reply().getSpansCount() > 0);
        if (recovery != 0 && (!hasNews || cursor.earliest() >= recovery)) {
            Cursor told = cursor.with(cursor.head().toBuilder().clearRecoveryStamp());
            return CompletableFuture.completedFuture(gap(told, Cause.RECOVERY, 0, recovery));
        }
        if (!hasNews) {
            return CompletableFuture.completedFuture(empty(cursor, false));
        }
        makeRoom.run();
        return read(cursor);
    }

    private @Nullable Cause breakInHistory(Cursor given, Cursor ofPresentKinds, boolean isDisowned) {
        if (given.head().getEpoch() != metadata.epoch()) {
            return Cause.RECOVERY;
        }
        if (given.head().getRestoredAtMs() != Cursor.restoredAtMillis(metadata)) {
            return Cause.RESTORE;
        }
        boolean anyKindIsGone =
                given.head().getDeletedKinds() != metadata.cluster().getDeletedKinds();
        if ((given.head().getKind().isEmpty() && anyKindIsGone)
                || !ofPresentKinds.places().keySet().containsAll(given.places().keySet())) {
            return Cause.KIND_DELETED;
        }
        // Every clock had reached the cursor, so this is a lone server on an old copy of its folder.
        boolean wentBack = outlines.stream()
                .anyMatch(outline ->
                        outline.reply().getClock() < outline.placeIn(given).after());
        return wentBack || isDisowned ? Cause.LOST : null;
    }

    /**
     * A recovery gives a lost first shard a new group, which leaves its kind without a place and a place without a kind. Every page moves
     * all places to its end, so the lowest of those skips no line, and repeats none of a kind that the reader had caught up with.
     */
    private static Cursor withReplacedGroups(Cursor given, Cursor ofPresentKinds) {
        Place orphaned = given.places().entrySet().stream()
                .filter(place -> !ofPresentKinds.places().containsKey(place.getKey()))
                .map(Map.Entry::getValue)
                .min(Comparator.comparingLong(Place::after))
                .orElse(Place.START);
        Map<Long, Place> places = new HashMap<>(ofPresentKinds.places());
        places.replaceAll((group, _) -> given.places().getOrDefault(group, orphaned));
        return ofPresentKinds.with(places);
    }

    private Cursor withEveryKind(Cursor cursor) {
        Map<Long, Place> places = new HashMap<>();
        outlines.forEach(outline -> places.put(outline.firstGroup(), outline.placeIn(cursor)));
        return cursor.with(places);
    }

    /** Null unless a shard lacks readings that the cursor has yet to pass. The other shards' readings of that time are still given. */
    private @Nullable FeedPage gapIn(Cursor cursor, List<Outline> replies) {
        Map<Long, Place> places = new HashMap<>(cursor.places());
        long from = Long.MAX_VALUE;
        long until = 0;
        Cause cause = Cause.EXPIRED;
        for (Outline outline : replies) {
            FeedReply reply = outline.reply();
            Place place = outline.placeIn(cursor);
            if (Math.max(reply.getDroppedThrough(), reply.getLostThrough()) > place.knownThrough()) {
                long excused = Math.max(reply.getExpiredThrough(), reply.getLostThrough());
                places.merge(outline.firstGroup(), place, (known, _) -> known.excusing(excused));
                from = Math.min(from, place.after());
                until = Math.max(until, excused);
                cause = reply.getLostThrough() > reply.getExpiredThrough() ? Cause.LOST : cause;
            }
        }
        return until == 0 ? null : gap(cursor.with(places), cause, from, until);
    }

    /** The end of the page is a guess. If nothing lies before it, the replies show where the next line is, so that quiet time is crossed at once. */
    private CompletableFuture<FeedPage> read(Cursor cursor) {
        long newest = highest(FeedReply::getNewest);
        long recovery = cursor.head().getRecoveryStamp();
        long most = recovery == 0 ? Long.MAX_VALUE : recovery;
        long until = Math.min(Outline.endOfPage(outlines, cursor, limit, newest), most);
        return fetch(cursor, until)
                .thenCompose(replies -> {
                    long next = Math.min(nextLine(cursor, replies), Math.min(newest, most));
                    return next > until ? fetch(cursor, next) : CompletableFuture.completedFuture(replies);
                })
                .thenApplyAsync(
                        replies -> {
                            FeedPage missing = gapIn(cursor, replies);
                            return missing != null ? missing : merge(cursor, replies, most, newest);
                        },
                        background);
    }

    /** The lowest stamp that a line after the cursor may have, or 0 if the replies hold one. */
    private static long nextLine(Cursor cursor, List<Outline> replies) {
        long next = Long.MAX_VALUE;
        for (Outline part : replies) {
            long through =
                    Math.max(part.reply().getThrough(), part.placeIn(cursor).after());
            if (!part.reply().getRecords().isEmpty() || part.reply().getLostThrough() != 0) {
                return 0;
            } else if (part.reply().getNewest() > through) {
                next = Math.min(next, through + 1);
            }
        }
        return next;
    }

    private CompletableFuture<List<Outline>> fetch(Cursor cursor, long until) {
        long givers = outlines.stream()
                .filter(outline -> outline.estimate(cursor, until) > 0)
                .count();
        return Futures.each(outlines, outline -> {
            if (outline.emptyThrough(cursor) >= until) {
                FeedReply nothing = outline.reply().toBuilder()
                        .setThrough(outline.emptyThrough(cursor))
                        .build();
                return CompletableFuture.completedFuture(new Outline(outline.shard(), outline.firstGroup(), nothing));
            }
            double share = outline.estimate(cursor, until) + (double) limit / Math.max(1, givers);
            return ask(outline, outline.placeIn(cursor), until, (int) Math.min(limit, share) + SPARE_READINGS);
        });
    }

    private FeedPage merge(Cursor cursor, List<Outline> replies, long most, long newest) {
        long end = replies.stream().mapToLong(part -> part.reply().getThrough()).reduce(most, Math::min);
        List<OfKind> merged = new ArrayList<>();
        for (Outline part : replies) {
            Records.read(part.reply().getRecords())
                    .forEach(reading ->
                            merged.add(new OfKind(reading, part.shard().kind())));
        }
        merged.sort(Comparator.comparingLong(one -> one.reading.stamp()));
        long through = merged.size() > limit
                ? Math.min(end, merged.get(limit - 1).reading.stamp())
                : end;
        boolean more = through < newest || cursor.head().getRecoveryStamp() != 0;
        Cursor next = cursor.withEach(place -> place.movedTo(through))
                .with(cursor.head().toBuilder().setCaughtUpAtMs(more ? 0 : nowMillis));
        return new FeedPage(
                merged.stream()
                        .takeWhile(one -> one.reading.stamp() <= through)
                        // Two shards list the same chunks once a forced recovery has called off their merge.
                        .distinct()
                        .map(one -> one.reading.parse(one.kind))
                        .toList(),
                next.text(),
                more,
                null);
    }

    /** Completes once every shard's clock has reached the cursor. */
    private CompletableFuture<Cursor> closed(Cursor cursor) {
        List<Outline> behind = outlines.stream()
                .filter(outline ->
                        outline.reply().getClock() < outline.placeIn(cursor).after())
                .toList();
        return Futures.each(behind, outline -> {
                    Place place = outline.placeIn(cursor);
                    return ask(outline, place, place.after(), 0);
                })
                .thenApply(_ -> cursor);
    }

    private CompletableFuture<Outline> ask(Outline outline, Place place, long until, int mostReadings) {
        FeedRequest.Builder request = FeedRequest.newBuilder()
                .setAfter(place.after())
                .setExcusedThrough(place.excusedThrough())
                .setUntil(until)
                .setMostReadings(mostReadings);
        return shards.ask(outline.shard(), request)
                .thenApply(reply -> new Outline(outline.shard(), outline.firstGroup(), reply));
    }

    private long highest(ToLongFunction<FeedReply> stamp) {
        return outlines.stream().map(Outline::reply).mapToLong(stamp).max().orElse(0);
    }

    private static FeedPage empty(Cursor cursor, boolean more) {
        return new FeedPage(List.of(), cursor.text(), more, null);
    }

    /** Stamps may be ahead of the time, so the gap's times are only rough. */
    private FeedPage gap(Cursor next, Cause cause, long from, long until) {
        long untilMillis = Math.min(Stamps.millisOf(until) + 1, nowMillis);
        FeedGap gap = new FeedGap(cause, Math.min(Stamps.millisOf(from), untilMillis), untilMillis);
        return new FeedPage(List.of(), next.text(), true, gap);
    }
}

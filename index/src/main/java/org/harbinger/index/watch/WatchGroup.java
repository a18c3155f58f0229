package org.harbinger.index.watch;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.harbinger.api.Answer;
import org.harbinger.api.Area;
import org.harbinger.api.KnownRows;
import org.harbinger.api.KnownRows.Difference;
import org.harbinger.api.Query;
import org.harbinger.api.Refusal;
import org.harbinger.api.Rows;
import org.harbinger.api.SpareRows;
import org.harbinger.api.WatchEvent;
import org.harbinger.core.geo.Cells;
import org.harbinger.index.search.IncrementalSearch;
import org.harbinger.runtime.ByteBudget;
import org.jspecify.annotations.Nullable;

/**
 * Like watches that share one repeated search, of a box around all their areas. Confined to its lane's loop.
 *
 * <p>Twice a second it fetches the sensors that have been written to. Every ten seconds it fetches the whole box, to find the
 * labels that have changed by age, or through what neighbours read. It also does so for a new watch's snapshot. Each search
 * begins after the last has ended and proves that its replicas are current, so no {@code seq} goes back. What came and went
 * between two searches is sent first, as a {@link Replay}.
 *
 * <p>journal/watches.md has the designs that this was weighed against.
 */
final class WatchGroup {
    private static final long TICK_NANOS = 500_000_000;
    private static final int TICKS_PER_WHOLE_SEARCH = 20;

    /** A tick that finds a search still under way sends the status itself, so there are at most 4.5 s between two. */
    private static final int TICKS_PER_STATUS = 8;

    /** Groups tick at this many moments of the period. That spreads their work, and still lets their events travel together. */
    private static final int PHASES = 7;

    /** The watches are blind unless a search that began within this time has succeeded. */
    private static final long BLIND_AFTER_NANOS = 1_500_000_000;

    /** Watches whose searches have all been refused for this long are ended, so that their apps can go elsewhere. */
    private static final long MOST_REFUSED_NANOS = 10_000_000_000L;

    /** Cutting a snapshot out of a box takes up to a third of a millisecond. */
    private static final int MOST_JOINING_AT_ONCE = 16;

    private static final int MOST_SHARED_ROWS = 4 * Query.MAX_LIMIT;
    private static final long USUAL_SNAPSHOT_BYTES = 256 << 10;

    private final WatchLane lane;
    private final GroupKey key;
    private final IncrementalSearch incremental;
    private final StandingDemand demand;
    private final ByteBudget.Charge memory;
    private final long phaseNanos;

    /** Those that have had their snapshot. */
    private final List<Watch> members = new ArrayList<>();

    /** Those that wait for a search to begin. One that is under way may be older than their request. */
    private final Deque<Watch> waiting = new ArrayDeque<>();

    /** Of the last whole search that succeeded. */
    private Query query;

    private KnownRows known = new KnownRows(new Rows(0));
    private IncrementalSearch.@Nullable Bookmark bookmark;
    private List<Area.Box> missing = List.of();

    /** When the last search that succeeded began. */
    private long confirmedNanos;

    /** Since when every search has been refused. */
    private OptionalLong refusedNanos = OptionalLong.empty();

    /** The periods that have passed, some of which a late loop may have skipped. */
    private long ticks;

    private long nextTickNanos;
    private boolean searching;
    private boolean wholeIsDue;
    private boolean statusIsDue;
    private boolean wasComplete;

    /** {@code number} sets the moments at which it works, so that groups take turns. */
    WatchGroup(
            WatchLane lane,
            GroupKey key,
            int number,
            IncrementalSearch incremental,
            StandingDemand demand,
            ByteBudget.Charge memory) {
        this.lane = lane;
        this.key = key;
        this.incremental = incremental;
        this.demand = demand;
        this.memory = memory;
        this.query = key.query();
        this.ticks = number;
        this.phaseNanos = Math.floorMod(number, PHASES) * TICK_NANOS / PHASES;
        scheduleTick();
    }

    void join(Watch watch) {
        // When thousands start at once, their snapshots fill the app's share of memory. The rest are then refused
        // before any
        // work is done for them, and while there is still room for the app's searches.
        if (!memory.add(USUAL_SNAPSHOT_BYTES)) {
            lane.end(watch, Refusal.overloaded());
            return;
        }
        memory.force(-USUAL_SNAPSHOT_BYTES);
        waiting.add(watch);
        if (!searching) {
            search();
        }
    }

    private void scheduleTick() {
        long nowNanos = lane.nowNanos();
        nextTickNanos = nowNanos + TICK_NANOS - Math.floorMod(nowNanos - phaseNanos, TICK_NANOS);
        lane.loop().schedule(nextTickNanos - nowNanos, this::tick);
    }

    private void tick() {
        if (memory.callerKeepsTooMuch()) {
            endAll(
                    new Refusal(
                            Refusal.Code.OVER_QUOTA,
                            "this app's watches no longer fit in its share of this server's memory; watch less, or on another server"));
        }
        members.removeIf(Watch::isOver);
        waiting.removeIf(Watch::isOver);
        if (members.isEmpty() && waiting.isEmpty() && !searching) {
            memory.close();
            lane.retire(key);
            return;
        }
        long periods = 1 + (lane.nowNanos() - nextTickNanos) / TICK_NANOS;
        scheduleTick();
        if (searching) {
            sendStatus();
        }
        ticks += periods;
        wholeIsDue |= Math.floorMod(ticks, TICKS_PER_WHOLE_SEARCH) < periods;
        statusIsDue |= Math.floorMod(ticks, TICKS_PER_STATUS) < periods;
        if (!searching) {
            search();
        }
    }

    private void search() {
        List<Watch> joining = new ArrayList<>(0);
        while (!waiting.isEmpty() && joining.size() < MOST_JOINING_AT_ONCE) {
            joining.add(waiting.remove());
        }
        boolean whole = wholeIsDue || !joining.isEmpty();
        Query asked = whole && key.isSquare() ? query.withArea(boxAround(members, joining)) : query;
        long begunNanos = lane.nowNanos();
        searching = true;
        incremental
                .search(
                        asked,
                        mostRows(),
                        whole && bookmark != null ? bookmark.forWholeScope() : bookmark,
                        joining.isEmpty(),
                        key.app(),
                        lane.loop())
                .thenAccept(result -> take(asked, result, joining, begunNanos))
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        fail(WatchLane.asRefusal(failure), joining);
                    }
                    searching = false;
                    sendStatus();
                    if (!waiting.isEmpty()) {
                        lane.loop().schedule(0, this::serveWaiting);
                    }
                });
    }

    private void serveWaiting() {
        if (!searching && !waiting.isEmpty()) {
            search();
        }
    }

    private int mostRows() {
        return key.isSquare() ? MOST_SHARED_ROWS : Query.MAX_LIMIT;
    }

    private static Area.Box boxAround(List<Watch> some, List<Watch> others) {
        return Stream.concat(some.stream(), others.stream())
                .map(Watch::bounds)
                .reduce((one, other) -> new Area.Box(
                        Math.min(one.west(), other.west()),
                        Math.min(one.south(), other.south()),
                        Math.max(one.east(), other.east()),
                        Math.max(one.north(), other.north())))
                .orElseThrow();
    }

    private void take(Query asked, IncrementalSearch.Result result, List<Watch> joining, long begunNanos) {
        Answer found = result.answer();
        if (found.counts().inScope() > mostRows()) {
            breakUp(joining);
            return;
        }
        query = asked;
        bookmark = result.bookmark();
        missing = found.missing();
        confirmedNanos = begunNanos;
        refusedNanos = OptionalLong.empty();
        demoteVerified(found);
        if (!members.isEmpty()) {
            replay(new Replay(known, found.rows(), result.isWhole(), result.trails(), result.lacksTrail()));
        }
        sendChanges(found, result.isWhole(), result.isSettled());
        if (result.isWhole()) {
            wholeIsDue = false;
            members.removeIf(Watch::isOver);
            admit(joining, found, result.isSettled());
            demand.review(members, found, begunNanos);
        }
        SpareRows.giveBack(found.rows());
    }

    /** An app keeps a row for longer than a verification lasts, so each gets the label that it will have after that. */
    private void demoteVerified(Answer found) {
        Rows rows = found.rows();
        for (int row = rows.nextVerified(0); row < rows.size(); row = rows.nextVerified(row + 1)) {
            rows.demoteIfExpired(row, query, found.kindMaxAgeSeconds(), rows.verifiedUntilNanos(row));
        }
    }

    private void replay(Replay replay) {
        for (Rows step : replay.steps()) {
            List<Difference> differences = known.update(step, List.of());
            for (Watch watch : members) {
                WatchEvent.Change change = watch.isOver() ? null : watch.pastChange(step, differences);
                if (change != null) {
                    lane.send(watch, change);
                }
            }
        }
        for (Watch watch : members) {
            if (!watch.isOver() && replay.hasSkipped(watch)) {
                lane.send(watch, watch.skipped(lane.wallMillis()));
                wasComplete = false;
            }
        }
    }

    private void sendChanges(Answer found, boolean isWhole, boolean isSettled) {
        List<Difference> differences =
                isWhole ? known.replace(found.rows(), missing) : known.update(found.rows(), List.of());
        if (differences.isEmpty() && !isWhole) {
            return;
        }
        for (Watch watch : members) {
            WatchEvent.Change change = watch.isOver() ? null : watch.change(found, isSettled, differences);
            if (change != null && watch.sensors() > watch.query().limit()) {
                lane.end(watch, WatchLimits.tooMany(watch.query()));
            } else if (change != null) {
                lane.send(watch, change);
            }
        }
    }

    /** If memory is short, watches that have begun keep theirs, and new ones are refused. */
    private void admit(List<Watch> joining, Answer whole, boolean isSettled) {
        long moreBytes =
                known.heapBytes() + members.stream().mapToLong(Watch::heapBytes).sum() - memory.bytes();
        boolean hasRoom = memory.add(moreBytes);
        if (!hasRoom) {
            memory.force(moreBytes);
            wholeIsDue = !joining.isEmpty(); // That search leaves out the areas of those that are refused.
        }
        for (Watch watch : joining) {
            WatchEvent.Snapshot snapshot = watch.snapshot(whole, isSettled, key.isSquare());
            Refusal refusal = WatchLimits.refusalOf(watch.query(), watch.sensors(), whole.kindMaxAgeSeconds());
            if (refusal == null && hasRoom && memory.add(watch.heapBytes())) {
                members.add(watch);
                lane.send(watch, snapshot);
            } else {
                lane.end(watch, Objects.requireNonNullElseGet(refusal, Refusal::overloaded));
            }
        }
    }

    /** The box has too many sensors. Each watch may still have few enough in its own area. */
    private void breakUp(List<Watch> joining) {
        for (Watch watch : joining) {
            if (key.isSquare()) {
                lane.join(GroupKey.exact(key.app(), watch.query()), watch);
            } else {
                lane.end(watch, WatchLimits.tooMany(watch.query()));
            }
        }
        if (joining.isEmpty()) {
            endAll(new Refusal(Refusal.Code.UNAVAILABLE, "many sensors have been added nearby; start the watch again"));
        }
    }

    /** After a short overload the members carry on, and are blind in the meantime. */
    private void fail(Refusal refusal, List<Watch> joining) {
        joining.forEach(watch -> lane.end(watch, refusal));
        long sinceNanos = refusedNanos.orElse(lane.nowNanos());
        refusedNanos = OptionalLong.of(sinceNanos);
        if (refusal.code() != Refusal.Code.OVER_QUOTA || lane.nowNanos() - sinceNanos >= MOST_REFUSED_NANOS) {
            endAll(refusal);
        }
    }

    private void endAll(Refusal refusal) {
        members.stream().filter(watch -> !watch.isOver()).forEach(watch -> lane.end(watch, refusal));
        members.clear();
        // At once, or the app's other groups would find the memory still taken, and end too.
        known = new KnownRows(new Rows(0));
        bookmark = null;
        memory.force(-memory.bytes());
    }

    private void sendStatus() {
        List<Area.Box> lacking =
                lane.nowNanos() - confirmedNanos > BLIND_AFTER_NANOS ? List.of(Cells.bounds(query.area())) : missing;
        if (!statusIsDue && lacking.isEmpty() && wasComplete) {
            return;
        }
        long wallMillis = lane.wallMillis();
        for (Watch watch : members) {
            WatchEvent.Status status = watch.isOver() ? null : watch.status(lacking, statusIsDue, wallMillis);
            if (status != null) {
                lane.send(watch, status);
            }
        }
        statusIsDue = false;
        wasComplete = lacking.isEmpty();
    }
}

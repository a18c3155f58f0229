package org.harbinger.index.search;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.harbinger.api.Answer;
import org.harbinger.api.Query;
import org.harbinger.api.Refusal;
import org.harbinger.api.Rows;
import org.harbinger.core.table.RecentWrites;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.metadata.ShardRange;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.search.wire.Trail;
import org.harbinger.index.shard.ReplacedReadings;
import org.harbinger.runtime.FairQueue;
import org.harbinger.runtime.Loop;
import org.jspecify.annotations.Nullable;

/**
 * Repeats a reliable search for a watch, and fetches only the sensors that have been written to since the last time. It goes
 * through the same stages as any search, so each part comes from a replica that has proved that it is current. Thread-safe.
 */
public final class IncrementalSearch {
    /** Two searches that lie within this time cannot have a shard's last notes and its giving them up between them. */
    private static final long CLOSE_NANOS = ReplacedReadings.LEAST_SEALED_NANOS * 9 / 10;

    /** How far a search has followed the log of each of its shards. */
    public static final class Bookmark {
        private final Topology topology;
        private final List<ShardRange> ranges;
        /** Null if the next search has to fetch the whole scope. */
        private final long @Nullable [] entries;

        /** By group. A shard that fails to answer keeps its own. */
        private final Map<Long, Followed> followed;

        /** When the search began, or null unless it was {@linkplain Result#isSettled settled}. */
        private final @Nullable Long settledNanos;

        /** When the last complete search began, or null if there has been none. */
        private final @Nullable Long completeNanos;

        private Bookmark(
                Topology topology,
                List<ShardRange> ranges,
                long @Nullable [] entries,
                Map<Long, Followed> followed,
                @Nullable Long settledNanos,
                @Nullable Long completeNanos) {
            this.completeNanos = completeNanos;
            this.settledNanos = settledNanos;
            this.followed = followed;
            this.topology = topology;
            this.ranges = ranges;
            this.entries = entries;
        }

        /** The same, for a search that must fetch the whole scope. */
        public Bookmark forWholeScope() {
            return new Bookmark(topology, List.of(), null, followed, settledNanos, completeNanos);
        }
    }

    /**
     * What a search found.
     *
     * @param answer it has no pages. If its counts exceed the limit on rows, some rows are left out.
     * @param isWhole whether it has the whole scope. Otherwise it has the sensors that were written to, and no sensor has
     *     entered or left the scope.
     * @param isSettled whether every shard was current, hid no reading and named its entry. Later trails then begin at this search.
     * @param trails one for each shard that is current
     * @param lacksTrail whether a shard has given sensors away, and its last notes of them may not have been fetched
     */
    public record Result(
            Answer answer,
            boolean isWhole,
            boolean isSettled,
            Bookmark bookmark,
            List<Trail> trails,
            boolean lacksTrail) {}

    /** The last entry of a shard's trail that has been fetched, and where its part ended. */
    private record Followed(long entry, long toCell) {
        /** A shard that has absorbed another can give two parts, each at its own entry. */
        Followed with(Followed other) {
            return new Followed(Math.min(entry, other.entry), Math.max(toCell, other.toCell));
        }
    }

    private final Coordinator coordinator;

    public IncrementalSearch(Coordinator coordinator) {
        this.coordinator = coordinator;
    }

    /**
     * Call it on {@code loop}, where it also completes, or fails with a refusal. It neither waits for sensors nor counts as demand.
     *
     * @param since from the last result for the same query, or null for the first
     * @param isRepeat whether it serves only watches that have begun. Many of those search at the same moment, so refusing them would
     *     keep an overload going after its cause had ended.
     */
    public CompletableFuture<Result> search(
            Query query, int mostRows, @Nullable Bookmark since, boolean isRepeat, String app, Loop loop) {
        return Futures.attempt(() -> {
            Topology topology = coordinator.topologyFor(query);
            TimedQuery timed =
                    TimedQuery.of(query.waitMillis() == 0 ? query : query.withWaitMillis(0), coordinator.clock());
            // In the line for large jobs, an app's watches take turns with its searches, and neither waits behind the
            // other.
            FairQueue queue = coordinator.queueOf(loop);
            FairQueue.Job job = isRepeat ? queue.readmit(app) : queue.admit(app, true, true);
            if (job == null) {
                throw Refusal.overloaded();
            }
            QueryExecution execution = new QueryExecution(coordinator, timed, app, topology, queue, job, 0);
            Attempt attempt = new Attempt(timed.query(), mostRows, topology, execution);
            execution.resume(_ -> attempt.start(since), attempt);
            return execution.outcome().thenApply(answer -> attempt.resultOf(answer));
        });
    }

    /** It is compared with times that other servers have measured, so it must go on through a suspend, which the monotonic clock does not. */
    private long elapsedNanos() {
        return coordinator.clock().monotonicNanos() + coordinator.clock().sleptMillis() * 1_000_000;
    }

    private final class Attempt {
        private final Query query;
        private final int mostRows;
        private final Topology topology;
        private final QueryExecution execution;
        private List<ShardRange> ranges = List.of();
        private boolean isWhole;
        private long @Nullable [] entries;
        private Map<Long, Followed> followed = Map.of();
        private final long startNanos = elapsedNanos();
        private boolean followsClosely;
        private boolean followsSettled;
        private @Nullable Long completeNanos;
        private List<ShardPart> lastParts = List.of();

        Attempt(Query query, int mostRows, Topology topology, QueryExecution execution) {
            this.query = query;
            this.mostRows = mostRows;
            this.topology = topology;
            this.execution = execution;
        }

        void start(@Nullable Bookmark since) {
            // A forced recovery begins a new epoch, in which logs may use their numbers again.
            Bookmark usable = since != null && since.topology.epoch() == topology.epoch() ? since : null;
            followed = usable == null ? Map.of() : usable.followed;
            completeNanos = usable == null ? null : usable.completeNanos;
            followsSettled = usable != null && usable.settledNanos != null;
            followsClosely =
                    usable != null && usable.settledNanos != null && startNanos - usable.settledNanos < CLOSE_NANOS;
            long[] written = usable == null ? null : usable.entries;
            ranges = usable != null && written != null && usable.topology.version() == topology.version()
                    ? usable.ranges
                    : QueryShards.rangesOf(query, topology);
            if (usable != null && written != null && usable.ranges.equals(ranges) && !execution.mayLackSensors()) {
                fetchWritten(written);
            } else {
                fetchWhole();
            }
        }

        private void fetchWritten(long[] since) {
            execution.watchSince(range -> since[ranges.indexOf(range)]);
            Round round = new Round(execution, all -> {
                Parts parts = new Parts(all);
                lastParts = all;
                entries = parts.complete() ? entriesOf(all) : null;
                if (entries == null) {
                    fetchWhole();
                } else {
                    execution.finish(coordinator.answer(parts.counts(), 0, parts.takeRows(), true, List.of(), null));
                }
            });
            execution.fetchAll(round, query, ranges, mostRows, 0);
        }

        private void fetchWhole() {
            isWhole = true;
            execution.watchSince(range -> PartRequest.wholeWatch(followedEntry(range)));
            ScopeSnapshot.take(execution, query, topology, ranges, mostRows, scope -> {
                // While two shards hold a sensor that is moving, a write to either copy could pass for one to the
                // other.
                entries = scope.complete() && scope.repeats().isEmpty()
                        ? entriesOf(scope.parts().all())
                        : null;
                lastParts = scope.parts().all();
                Rows rows = Listing.withoutRepeats(
                        scope.parts().takeRows(), scope.repeats(), new TreeSet<>(scope.staleCopies()));
                execution.finish(coordinator.answer(
                        scope.counts(),
                        scope.expectedMatches(),
                        rows,
                        scope.complete(),
                        scope.missing(query.area()),
                        null));
            });
        }

        /** A shard that has grown lacks its donor's trail. So it is followed afresh, unless the last search found the donor sealed. */
        private long followedEntry(ShardRange range) {
            Followed last = followed.get(range.group());
            return last == null || (last.toCell < range.toCell() && !followsClosely) ? 0 : last.entry;
        }

        Result resultOf(Answer answer) {
            long sinceCompleteNanos = completeNanos == null ? Long.MAX_VALUE : elapsedNanos() - completeNanos;
            Map<Long, Followed> further = new HashMap<>();
            List<Trail> trails = new ArrayList<>(lastParts.size());
            for (ShardPart part : lastParts) {
                if (part.standing() != ShardPart.Standing.CURRENT) {
                    continue;
                }
                Trail trail = part.trail();
                if (part.entry() != RecentWrites.NO_ENTRY) {
                    further.merge(trail.getGroup(), new Followed(part.entry(), part.toCell()), Followed::with);
                }
                // After a settled search a whole trail has no old row, whatever the clocks say.
                trails.add((followsSettled && trail.getIsWhole()
                                ? trail.toBuilder()
                                : withOldRowsMarked(trail, sinceCompleteNanos))
                        .setFromCell(part.fromCell())
                        .setToCell(part.toCell())
                        .build());
            }
            ranges.forEach(range -> further.computeIfAbsent(range.group(), followed::get));
            boolean isSettled =
                    answer.complete() && lastParts.stream().allMatch(part -> part.entry() != RecentWrites.NO_ENTRY);
            return new Result(
                    answer,
                    isWhole,
                    isSettled,
                    new Bookmark(
                            topology,
                            ranges,
                            entries,
                            further,
                            isSettled ? startNanos : null,
                            answer.complete() ? (Long) startNanos : completeNanos),
                    trails,
                    sinceCompleteNanos >= CLOSE_NANOS && hasLostSightOfShard(trails));
        }

        /** A replica that applied a row's entry late makes it seem newer, but none can make it seem older. */
        private static Trail.Builder withOldRowsMarked(Trail trail, long sinceCompleteNanos) {
            Trail.Builder marked = trail.toBuilder();
            marked.getSensorsBuilderList()
                    .forEach(sensor -> sensor.getRowsBuilderList()
                            .forEach(row -> row.setIsOld(row.getReplacedForMs() * 1_000_000L > sinceCompleteNanos)));
            return marked;
        }

        /** Whether a shard that was followed gave no trail, and is no longer asked or may have handed sensors to a new one. */
        private boolean hasLostSightOfShard(List<Trail> trails) {
            boolean anyIsNew = trails.stream().anyMatch(Trail::getIsFirst);
            Set<Long> asked = ranges.stream().map(ShardRange::group).collect(Collectors.toSet());
            Set<Long> answered = trails.stream().map(Trail::getGroup).collect(Collectors.toSet());
            return followed.keySet().stream()
                    .anyMatch(group -> !answered.contains(group) && (anyIsNew || !asked.contains(group)));
        }

        /** Null if a shard has split or merged, or names no entry because it is newly built or has a reading in doubt. */
        private long @Nullable [] entriesOf(List<ShardPart> parts) {
            if (parts.size() != ranges.size()
                    || IntStream.range(0, parts.size()).anyMatch(i -> isOfAnother(parts.get(i), ranges.get(i)))) {
                return null;
            }
            long[] last = parts.stream().mapToLong(ShardPart::entry).toArray();
            return LongStream.of(last).anyMatch(entry -> entry == RecentWrites.NO_ENTRY) ? null : last;
        }

        /** Release 0.4.0 names no group. */
        private static boolean isOfAnother(ShardPart part, ShardRange range) {
            return part.trail().getGroup() != 0 && part.trail().getGroup() != range.group();
        }
    }
}

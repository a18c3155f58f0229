package org.harbinger.index.watch;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.harbinger.api.Answer;
import org.harbinger.api.Query;
import org.harbinger.api.WatchEvent;
import org.harbinger.index.search.IncrementalSearch;
import org.harbinger.index.time.ServerClock;
import org.harbinger.runtime.ByteBudget;
import org.harbinger.runtime.Cancellable;
import org.harbinger.runtime.Host;
import org.harbinger.runtime.Loop;

/** The watches that one server serves. It puts each in its {@link WatchGroup}, and keeps none on disk. Thread-safe. */
public final class Watches {
    /** An ordinary search, which counts as demand and may read sensors. */
    public interface Search {
        CompletableFuture<Answer> search(Query query, String app, Loop loop);
    }

    private final List<WatchLane> lanes;

    public Watches(Host host, ServerClock clock, IncrementalSearch incremental, Search ordinary, ByteBudget budget) {
        this.lanes = host.queryLoops().stream()
                .map(loop -> new WatchLane(loop, clock, incremental, ordinary, budget))
                .toList();
    }

    /**
     * Starts a watch, which lasts until it is cancelled or has sent its {@link WatchEvent.End}.
     *
     * @param admitted the watch waits for this, and is refused if it fails
     * @param listener is called on {@code loop}, and never inside this call
     * @throws Refusal if no watch could have this query
     */
    public Cancellable open(
            Query query, String app, CompletableFuture<?> admitted, Loop loop, Consumer<WatchEvent> listener) {
        WatchLimits.requireWatchable(query);
        Watch watch = new Watch(query, loop, listener);
        GroupKey key = GroupKey.of(app, query, watch.bounds());
        WatchLane lane = lanes.get(Math.floorMod(key.spread(), lanes.size()));
        admitted.whenCompleteAsync(
                (_, failure) -> {
                    if (failure == null) {
                        lane.join(key, watch);
                    } else {
                        lane.end(watch, WatchLane.asRefusal(failure));
                    }
                },
                lane.loop());
        return watch::close;
    }

    /** How many searches are being repeated for the watches. */
    public int groups() {
        return lanes.stream().mapToInt(WatchLane::groups).sum();
    }
}

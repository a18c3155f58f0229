package org.harbinger.index.search;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.Answer;
import org.harbinger.api.Query;
import org.harbinger.api.Refusal;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.directory.Whereabouts;
import org.harbinger.index.directory.wire.Home;
import org.harbinger.index.metadata.Topology;
import org.harbinger.runtime.FairQueue;
import org.harbinger.runtime.Host;
import org.harbinger.runtime.Loop;

/**
 * Answers searches by id. The directory says where each sensor is, and its shard is then asked for it as for any part, so it is proved
 * current, waits for reads and counts as demand in the usual way. Thread-safe.
 *
 * <p>A sensor that a current shard has is where it belongs, whoever said so. So places can be remembered, and the directory is asked
 * again only about a sensor that was not found. See journal/search-by-id.md.
 */
public final class IdSearches {
    /** Remembered places may take this part of the heap. */
    private static final int HEAP_PART = 128;

    /** A remembered place or an asked sensor, without the letters of its id. */
    static final int SENSOR_BYTES = 200;

    /** More sensors than this make a search a large one. */
    private static final int FEW_SENSORS = 200;

    /** The directory, as a search needs it. */
    public interface Directory {
        CompletableFuture<List<Whereabouts>> whereabouts(List<String> ids, long mostNanos);
    }

    private final Coordinator coordinator;
    private final Directory directory;
    private final Cache<String, Home> homes;

    public IdSearches(Host host, Coordinator coordinator, Directory directory) {
        this.coordinator = coordinator;
        this.directory = directory;
        this.homes = CacheBuilder.newBuilder()
                .maximumWeight(host.heapBytes() / HEAP_PART)
                .<String, Home>weigher((id, _) -> SENSOR_BYTES + 2 * id.length())
                .build();
    }

    /** As {@link Coordinator#search}. */
    public CompletableFuture<Answer> search(Query query, String app, Loop loop) {
        if (!loop.inLoop()) {
            return Futures.done().thenComposeAsync(_ -> search(query, app, loop), loop);
        }
        try {
            Topology metadata =
                    query.kind().equals(Query.ANY_KIND) ? coordinator.topology() : coordinator.topologyFor(query);
            if (metadata.directoryGroups().isEmpty()) {
                throw new Refusal(Refusal.Code.UNAVAILABLE, "this server has yet to hear of its cluster");
            }
            TimedQuery timed = TimedQuery.ofSensors(query.withSensors(query.sensorsAsAsked()), coordinator.clock());
            FairQueue queue = coordinator.queueOf(loop);
            FairQueue.Job job = queue.admit(app, query.sensors().size() > FEW_SENSORS);
            if (job == null) {
                throw Refusal.overloaded();
            }
            QueryExecution execution = new QueryExecution(coordinator, timed, app, metadata, queue, job, 0);
            execution.inNextTurn(
                    IdSearch::start, new IdSearch(coordinator, directory, homes, timed.query(), metadata, execution));
            return execution.outcome();
        } catch (RuntimeException refused) {
            return CompletableFuture.failedFuture(refused);
        }
    }
}

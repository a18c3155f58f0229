package org.harbinger.peers;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Function;
import org.harbinger.api.Answer;
import org.harbinger.api.Query;
import org.harbinger.api.Refusal;
import org.harbinger.runtime.ByteBudget;
import org.harbinger.runtime.Credentials;
import org.harbinger.runtime.FairQueue;
import org.harbinger.runtime.HostPort;
import org.harbinger.runtime.Loop;
import org.harbinger.runtime.RealHost;
import org.harbinger.runtime.Role;
import org.harbinger.runtime.Uplink;
import org.harbinger.server.http.HttpFront;
import org.harbinger.server.http.Reply;
import org.harbinger.server.http.Route;
import org.harbinger.server.routes.SearchRoute;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Loads a peer, then serves searches from it through Harbinger's HTTP server and encoder while it is updated. */
@Command(name = "front")
@SuppressWarnings("NullAway.Init") // Set by picocli.
final class Front implements Callable<Integer> {
    static final String STOP_FEED_PATH = "/stop-feed";

    enum Engine {
        LUCENE,
        POSTGIS,
        VALKEY,
        /** Answers that Lucene found once, and that are then sent again. */
        FLOOR
    }

    @Mixin
    Peers.CityOptions city;

    @Option(names = "--engine", required = true)
    Engine engine;

    @Option(names = "--dir", required = true, description = "An empty folder.")
    Path folder;

    @Option(names = "--database", description = "PostgreSQL's address, or each Valkey server's.")
    List<String> databases = new ArrayList<>();

    @Option(names = "--password", defaultValue = "${env:PEERS_PASSWORD}")
    String password;

    @Option(names = "--updates-per-s", required = true)
    double updatesPerSecond;

    @Override
    public Integer call() throws Exception {
        ReadingStream readings = city.readings();
        Map<String, Finder> finders = load(readings);
        System.gc(); // Loading is not measured, so neither is clearing up after it.
        Feed feed = new Feed(readings, finders);

        int cores = Runtime.getRuntime().availableProcessors();
        // Lucene answers on the loop, from the same kind of queue as ours. A database's calls block, so they get
        // threads of their own.
        ByteBudget budget = ByteBudget.ofHeap(Runtime.getRuntime().maxMemory());
        Map<Loop, FairQueue> byLoop = new ConcurrentHashMap<>();
        Function<Loop, FairQueue> queues =
                loop -> byLoop.computeIfAbsent(loop, _ -> new FairQueue(loop, RealHost.CLOCK, Uplink.ENDLESS, budget));
        Executor callers = Executors.newFixedThreadPool(2 * cores);
        SearchRoute.Index index = (query, app, loop) -> {
            Finder finder = Objects.requireNonNull(finders.get(query.kind()));
            return engine == Engine.LUCENE
                    ? searchInTurn(finder, query, queues.apply(loop).admit(app, false))
                    : search(finder, query, callers, loop);
        };
        List<Route> routes = List.of(
                engine == Engine.FLOOR
                        ? new Floor(finders).route()
                        : new SearchRoute(index, _ -> List.of(), RealHost.CLOCK).route(),
                Route.onLoop(
                        "GET /healthz",
                        Route.Access.ANYONE,
                        _ -> CompletableFuture.completedFuture(Reply.json(HttpResponseStatus.OK, "ok"))),
                Route.of("POST " + STOP_FEED_PATH, Route.Access.ANYONE, _ -> feed.stop()));
        Path credentials = folder.resolve("credentials");
        Credentials.create(credentials);
        try (RealHost host = RealHost.start(cores, Credentials.load(credentials, Role.SERVER), folder.resolve("host"));
                HttpFront front = new HttpFront(host, queues, routes, (_, _) -> "", (_, _, _) -> {})) {
            System.out.println("ready http://127.0.0.1:" + front.listen(new HostPort("127.0.0.1", 0), null));
            feed.run(updatesPerSecond);
            Thread.currentThread().join(); // Serves until it is killed.
        }
        return 0;
    }

    private Map<String, Finder> load(ReadingStream readings) throws Exception {
        Map<String, Finder> finders = new HashMap<>();
        for (var ofKind : readings.allAfter(0).entrySet()) {
            int kind = readings.world().scenario().kinds().indexOf(ofKind.getKey());
            Store store = switch (engine) {
                case LUCENE, FLOOR -> new LuceneStore(folder.resolve("kind" + kind));
                case POSTGIS -> new PostgisStore(databases.getFirst(), password, kind);
                case VALKEY -> new ValkeyStore(databases, password, kind);
            };
            store.load(ofKind.getValue().stream()
                    .map(entry -> Map.entry(entry.cell(), entry))
                    .sorted(Map.Entry.comparingByKey())
                    .map(Map.Entry::getValue)
                    .toList());
            finders.put(ofKind.getKey(), new Finder(store, ofKind.getValue().size()));
        }
        return finders;
    }

    private static CompletableFuture<Answer> searchInTurn(Finder finder, Query query, FairQueue.@Nullable Job job) {
        if (job == null) {
            return CompletableFuture.failedFuture(Refusal.overloaded());
        }
        CompletableFuture<Answer> answered = new CompletableFuture<>();
        job.setGivesWay(query.waitMillis() > 0);
        job.queue(new FairQueue.Step() {
            @Override
            public void run() {
                job.close();
                try {
                    answered.complete(finder.search(query));
                } catch (Exception e) {
                    answered.completeExceptionally(e);
                }
            }

            @Override
            public void drop() {
                answered.completeExceptionally(Refusal.overloaded());
            }
        });
        return answered;
    }

    private static CompletableFuture<Answer> search(Finder finder, Query query, Executor callers, Loop loop) {
        CompletableFuture<Answer> answered = new CompletableFuture<>();
        callers.execute(() -> {
            try {
                Answer answer = finder.search(query);
                loop.execute(() -> answered.complete(answer));
            } catch (Exception e) {
                loop.execute(() -> answered.completeExceptionally(e));
            }
        });
        return answered;
    }
}

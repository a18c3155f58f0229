package org.harbinger.cli.warmup;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.harbinger.api.Gateway;
import org.harbinger.index.IndexNode;
import org.harbinger.index.metadata.ApiKey;
import org.harbinger.runtime.RealHost;
import org.harbinger.server.access.Secrets;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs made-up searches through a {@link SandboxCluster}, so that the JVM has compiled the server's code before apps depend on it.
 * Until then a search costs ten to forty times its usual CPU. See journal/starting-warm.md.
 */
public final class WarmUp {
    static final String THREAD_GROUP = "warm-up";

    private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);
    /** It usually takes about 100 core-seconds. The rest is for a server that has replicas to catch up meanwhile. */
    private static final int LIMIT_CORE_SECONDS = 160;
    /** A smaller server has little room for the sandbox, and is not meant for heavy traffic. */
    private static final long LEAST_HEAP_BYTES = 1_000_000_000;
    /** By then the compiler has done nearly all of its work. */
    static final int ENOUGH_SEARCHES = 50_000;

    private final Duration limit;
    private final CompletableFuture<Void> ended = new CompletableFuture<>();

    /** It ends when it has done its work, or else after {@code limit}. */
    public WarmUp(Duration limit) {
        this.limit = limit;
        if (limit.isZero()) {
            ended.complete(null);
        }
    }

    /** The limit for this process, unless the operator has set one. */
    public static Duration usualLimit() {
        Runtime jvm = Runtime.getRuntime();
        return jvm.maxMemory() < LEAST_HEAP_BYTES
                ? Duration.ZERO
                : Duration.ofSeconds(Math.clamp(LIMIT_CORE_SECONDS / jvm.availableProcessors(), 40, 130));
    }

    /** Never fails, since a cold server is only slow. */
    public CompletableFuture<Void> ended() {
        return ended;
    }

    /** Warms up in the background, from when the cluster can spare {@code node} until it needs it. */
    public void startFor(IndexNode node) {
        CompletableFuture.anyOf(node.warmedUp(), node.mayWarmUp()).thenRun(() -> {
            if (node.isWarmingUp()) {
                begin(node.warmedUp());
            }
        });
    }

    private void begin(CompletableFuture<?> needed) {
        LOG.info("Warming up for at most {} s; see --warm-up-s", limit.toSeconds());
        CompletableFuture<Boolean> over =
                needed.thenApply(_ -> true).completeOnTimeout(true, limit.toMillis(), TimeUnit.MILLISECONDS);
        CompletableFuture<Void> gone = rehearse(over, ENOUGH_SEARCHES)
                .thenAccept(searches -> LOG.info("Warmed up with {} made-up searches", searches))
                .exceptionally(failure -> {
                    LOG.warn("Could not warm up, so the first minute of searches will be slow", failure);
                    return null;
                });
        // On a busy machine even ending the sandbox takes long, and the limit must hold all the same.
        CompletableFuture.anyOf(gone, over).whenComplete((_, _) -> ended.complete(null));
    }

    /** Stops early at {@code over}, which it fails if a server halts. Gives how many searches were answered, once the sandbox is gone. */
    static CompletableFuture<Integer> rehearse(CompletableFuture<?> over, int enoughSearches) {
        // At the sandbox's priority the meter would take a busy server for a starved one.
        RealHost.startCpuMeter();
        // A thread joins the group of the thread that makes it, so the whole sandbox gives way to the real server.
        ThreadGroup threads = new ThreadGroup(THREAD_GROUP);
        threads.setMaxPriority(Thread.MIN_PRIORITY);
        PrintStream log = System.err;
        System.setErr(mutedFor(threads, log));
        return CompletableFuture.supplyAsync(
                        () -> run(over, enoughSearches),
                        Thread.ofPlatform().group(threads).name(THREAD_GROUP).daemon()::start)
                .whenComplete((_, _) -> System.setErr(log));
    }

    private static int run(CompletableFuture<?> over, int enoughSearches) {
        try (SandboxCluster cluster = new SandboxCluster(over::completeExceptionally)) {
            String apiKey = Secrets.newApiKey();
            Gateway gateway = cluster.startGateway(SandboxCity.GATEWAY, SandboxCity::radio);
            CompletableFuture<?> filled =
                    cluster.start(SandboxCity.SHARD_SENSORS).thenCompose(node -> fill(node, gateway, apiKey));
            CompletableFuture.anyOf(filled, over).join();
            try (SandboxTraffic traffic = new SandboxTraffic(cluster.urls(), apiKey, enoughSearches)) {
                CompletableFuture.anyOf(traffic.finished(), over).join();
                return traffic.answered();
            }
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    private static CompletableFuture<?> fill(IndexNode node, Gateway gateway, String apiKey) {
        return CompletableFuture.allOf(
                node.admin().putKey(new ApiKey("sandbox", Secrets.hash(apiKey), Integer.MAX_VALUE)),
                node.admin().putGateways(List.of(gateway)).thenCompose(_ -> SandboxCity.load(node)));
    }

    /** The sandbox's servers log their elections and splits, which an operator would take for the real cluster's. */
    private static PrintStream mutedFor(ThreadGroup threads, PrintStream log) {
        FilterOutputStream filter = new FilterOutputStream(log) {
            @Override
            public void write(byte[] bytes, int offset, int length) {
                if (!threads.equals(Thread.currentThread().getThreadGroup())) {
                    log.write(bytes, offset, length);
                }
            }
        };
        return new PrintStream(filter, true, log.charset());
    }
}

package org.harbinger.cli.warmup;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.harbinger.api.Gateway;
import org.harbinger.index.IndexNode;
import org.harbinger.index.metadata.ApiKey;
import org.harbinger.server.Secrets;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs made-up searches through a {@link SandboxCluster}, so that the JVM has compiled the server's code before apps depend on it.
 * Until then a search costs ten to forty times its usual CPU. See journal/starting-warm.md.
 */
public final class WarmUp {
    static final String THREAD_GROUP = "warm-up";

    private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);
    /** Leaves time to end the sandbox, so that a server is ready 30 s after its process began. */
    private static final Duration USUAL_END = Duration.ofSeconds(27);
    /** For a server that took long to load its replicas. */
    private static final Duration LEAST_USUAL_TIME = Duration.ofSeconds(15);
    /** A smaller server has little room for the sandbox, and is not meant for heavy traffic. */
    private static final long LEAST_HEAP_BYTES = 1_000_000_000;
    /** By then the compiler has done nearly all of its work, so a machine with many cores finishes early. */
    private static final int ENOUGH_SEARCHES = 60_000;

    /** Completes when the warm-up must end, and fails if a server of the sandbox halts. */
    private final CompletableFuture<?> over;

    private final int enoughSearches;

    private WarmUp(CompletableFuture<?> over, int enoughSearches) {
        this.enoughSearches = enoughSearches;
        this.over = over;
    }

    /** How long this process should warm up from now on, unless the operator has said. */
    public static Duration usualTime() {
        if (Runtime.getRuntime().maxMemory() < LEAST_HEAP_BYTES) {
            return Duration.ZERO;
        }
        Duration left =
                USUAL_END.minusMillis(ManagementFactory.getRuntimeMXBean().getUptime());
        return left.compareTo(LEAST_USUAL_TIME) < 0 ? LEAST_USUAL_TIME : left;
    }

    /** Warms up in the background, for {@code time} at most, and only until the server is {@code needed}. The future never fails, since a cold server is only slow. */
    public static CompletableFuture<Void> start(Duration time, CompletableFuture<?> needed) {
        if (time.isZero()) {
            return CompletableFuture.allOf();
        }
        LOG.info("Warming up for at most {} s; see --warm-up-s", time.toSeconds());
        CompletableFuture<Boolean> over =
                needed.thenApply(_ -> true).completeOnTimeout(true, time.toMillis(), TimeUnit.MILLISECONDS);
        return rehearse(over, ENOUGH_SEARCHES)
                .thenAccept(searches -> LOG.info("Warmed up with {} made-up searches", searches))
                .exceptionally(failure -> {
                    LOG.warn("Could not warm up, so the first minute of searches will be slow", failure);
                    return null;
                });
    }

    /** Gives how many searches were answered, once the sandbox is gone. */
    static CompletableFuture<Integer> rehearse(CompletableFuture<?> over, int enoughSearches) {
        // A thread joins the group of the thread that makes it, so the whole sandbox gives way to the real server.
        ThreadGroup threads = new ThreadGroup(THREAD_GROUP);
        threads.setMaxPriority(Thread.MIN_PRIORITY);
        PrintStream log = System.err;
        System.setErr(mutedFor(threads, log));
        return CompletableFuture.supplyAsync(
                        new WarmUp(over, enoughSearches)::run,
                        Thread.ofPlatform().group(threads).name(THREAD_GROUP).daemon()::start)
                .whenComplete((_, _) -> System.setErr(log));
    }

    private int run() {
        try (SandboxCluster cluster = new SandboxCluster(over::completeExceptionally)) {
            String apiKey = Secrets.newApiKey();
            Gateway gateway = cluster.startGateway(SandboxCity.GATEWAY, SandboxCity::radio);
            await(cluster.start(SandboxCity.SHARD_SENSORS).thenCompose(node -> fill(node, gateway, apiKey)));
            try (SandboxTraffic traffic = new SandboxTraffic(cluster.urls(), apiKey, enoughSearches)) {
                await(traffic.finished());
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

    /** Waits for a step, unless the warm-up must end first. */
    private void await(CompletableFuture<?> step) {
        CompletableFuture.anyOf(step, over).join();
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

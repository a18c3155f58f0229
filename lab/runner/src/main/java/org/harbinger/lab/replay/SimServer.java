package org.harbinger.lab.replay;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.harbinger.api.Purpose;
import org.harbinger.api.Refusal;
import org.harbinger.api.VersionRange;
import org.harbinger.cluster.ClusterConfig;
import org.harbinger.index.Founding;
import org.harbinger.index.IndexNode;
import org.harbinger.index.NodeConfig;
import org.harbinger.index.SeedsMissing;
import org.harbinger.runtime.Cancellable;
import org.harbinger.runtime.Host;
import org.harbinger.runtime.Loop;
import org.harbinger.sim.Machine;
import org.harbinger.sim.Simulation;
import org.jspecify.annotations.Nullable;

/**
 * A production {@link IndexNode} on a simulated machine, and the way to it from outside.
 *
 * <p>Calls stand in for HTTP. They run on the server's loops, so a pause holds them up and a crash fails them. They pass
 * through cuts between servers, so that a server that is cut off is still asked, and can be caught answering wrongly.
 */
public final class SimServer implements Station {
    private static final long HOP_NANOS = 100_000;

    /** What the sockets of a paused server hold. Further calls are refused. */
    private static final int MOST_UNREAD_CALLS = 1_024;

    private static final Duration LONGEST_STOP = Duration.ofSeconds(8);

    /** One life of the server. */
    public record Life(Host host, IndexNode node) {}

    private final Simulation simulation;
    private final Machine machine;
    private final UnaryOperator<ClusterConfig> storage;
    private final Map<Long, CompletableFuture<?>> openCalls = new LinkedHashMap<>();
    private final Function<SimServer, VersionRange> release;
    private Supplier<NodeConfig> config;
    private @Nullable Founding founding;
    private @Nullable Life life;
    private boolean published = true;
    private boolean stopping;
    private boolean retired;
    private long calls;
    private int unreadCalls;

    SimServer(
            Simulation simulation,
            Machine machine,
            Supplier<NodeConfig> config,
            UnaryOperator<ClusterConfig> storage,
            Function<SimServer, VersionRange> release) {
        this.release = release;
        this.simulation = simulation;
        this.machine = machine;
        this.config = config;
        this.storage = storage;
    }

    @Override
    public Machine machine() {
        return machine;
    }

    /** The contacts that it has made since it started; 0 while it is down. */
    long contacts(Purpose purpose) {
        return life == null ? 0 : life.node().audit().contacts(purpose);
    }

    public String name() {
        return machine.name();
    }

    /** Null while it is down. */
    public @Nullable Life life() {
        return life;
    }

    /** Its command line. */
    public NodeConfig config() {
        return config.get();
    }

    /** Changes its command line, from the next start on. */
    public void setConfig(NodeConfig changed) {
        config = () -> changed;
    }

    /** Has it try to create a cluster at each start, if it has seeds, as {@code --create} does. */
    public void leaveCreateOn(Founding created) {
        founding = created;
    }

    /** Until it is published, nobody has its URL but the operator who {@link #callDirectly calls it directly}. */
    public void setPublished(boolean known) {
        published = known;
    }

    @Override
    public void start() {
        if (!machine.isUp() && !retired) {
            forgetLife();
            VersionRange speaks = release.apply(this);
            Host host = machine.boot();
            host.loops().getFirst().execute(() -> {
                IndexNode node;
                try {
                    node = IndexNode.start(
                            host, config.get(), usual -> storage.apply(usual).speaking(speaks));
                } catch (SeedsMissing refusal) {
                    atClient(() -> restartWith(refusal, null));
                    return;
                }
                Life begun = new Life(host, node);
                life = begun;
                node.versions().mismatch().thenRun(() -> atClient(() -> exitAndRestart(begun)));
                node.seedsMissing().thenAccept(refusal -> atClient(() -> restartWith(refusal, begun)));
                if (founding != null && config.get().mayCreateAtStart()) {
                    var _ = node.createCluster(founding);
                }
            });
        }
    }

    /** The operator does as the refusal says. */
    private void restartWith(SeedsMissing refusal, @Nullable Life ending) {
        NodeConfig old = config.get();
        setConfig(new NodeConfig(old.name(), old.address(), old.zone(), old.url(), refusal.suggested(), old.mark()));
        if (machine.isUp() && Objects.equals(life, ending)) {
            crash();
            start();
        }
    }

    /** A server of the wrong release exits, and is started again, perhaps with another. */
    private void exitAndRestart(Life ending) {
        if (ending.equals(life)) {
            crash();
            start();
        }
    }

    /** Does what SIGTERM does. The result completes on the observer's loop, once this life has ended. */
    public CompletableFuture<Void> stop() {
        Life leaving = life;
        if (leaving == null) {
            crash();
            return CompletableFuture.allOf();
        }
        stopping = true;
        CompletableFuture<Boolean> left = new CompletableFuture<>();
        leaving.host()
                .loops()
                .getFirst()
                .execute(() -> leaving.node().leave().whenComplete((_, _) -> atClient(() -> left.complete(true))));
        simulation.after(LONGEST_STOP, () -> left.complete(false));
        return left.thenRun(() -> {
            if (leaving.equals(life)) {
                crash();
            }
        });
    }

    @Override
    public void crash() {
        machine.crash();
        forgetLife();
    }

    @Override
    public void pauseAtNextSend() {
        machine.pauseAtNextSend();
    }

    @Override
    public void resume() {
        machine.resume();
    }

    /** Makes a call on one of the server's loops. The result completes on the observer's, within {@code timeout}. Cancelling it hangs up. */
    public <T> CompletableFuture<T> call(Duration timeout, BiFunction<Life, Loop, CompletableFuture<T>> request) {
        return published ? callDirectly(timeout, request) : refuseConnection();
    }

    /** As {@link #call}, published or not. */
    public <T> CompletableFuture<T> callDirectly(
            Duration timeout, BiFunction<Life, Loop, CompletableFuture<T>> request) {
        Life called = life;
        if (called == null || stopping || (machine.isPaused() && unreadCalls >= MOST_UNREAD_CALLS)) {
            return refuseConnection();
        }
        CompletableFuture<T> result = new CompletableFuture<>();
        long number = calls++;
        List<Loop> loops = called.host().loops();
        Loop loop = loops.get(Math.floorMod(number, loops.size()));
        CompletableFuture<CompletableFuture<T>> begun = new CompletableFuture<>();
        unreadCalls++;
        loop.schedule(HOP_NANOS, () -> {
            unreadCalls--;
            begun.complete(begin(() -> request.apply(called, loop)));
        });
        // The reply is a task of its own, so that a pause can fall between the last check and the send.
        begun.thenCompose(work -> work)
                .whenComplete((value, failure) -> loop.execute(() -> reply(result, value, failure)));
        Cancellable timer =
                simulation.after(timeout, () -> result.completeExceptionally(unavailable("did not answer")));
        openCalls.put(number, result);
        result.whenComplete((_, failure) -> {
            if (failure != null) { // The client hangs up, which the server learns once it has read the request.
                loop.schedule(HOP_NANOS, () -> begun.thenAccept(work -> work.cancel(false)));
            }
            timer.cancel();
            openCalls.remove(number);
        });
        return result;
    }

    private <T> CompletableFuture<T> refuseConnection() {
        CompletableFuture<T> result = new CompletableFuture<>();
        atClient(() -> result.completeExceptionally(unavailable("refused the connection")));
        return result;
    }

    private static <T> CompletableFuture<T> begin(Supplier<CompletableFuture<T>> request) {
        try {
            return request.get();
        } catch (Refusal refusal) {
            return CompletableFuture.failedFuture(refusal);
        }
    }

    private <T> void reply(CompletableFuture<T> result, T value, @Nullable Throwable failure) {
        atClient(failure == null ? () -> result.complete(value) : () -> result.completeExceptionally(failure));
    }

    void retire() {
        retired = true;
        machine.losePower();
        forgetLife();
    }

    void bringBack() {
        retired = false;
    }

    private void forgetLife() {
        life = null;
        stopping = false;
        unreadCalls = 0;
        for (CompletableFuture<?> call : openCalls.values()) {
            atClient(() -> call.completeExceptionally(unavailable("broke the connection")));
        }
    }

    private void atClient(Runnable task) {
        simulation.observer().loops().getFirst().schedule(HOP_NANOS, task);
    }

    private Refusal unavailable(String what) {
        return new Refusal(Refusal.Code.UNAVAILABLE, name() + " " + what);
    }
}

package org.harbinger.server.http;

import com.google.protobuf.ByteString;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.harbinger.cluster.Group;
import org.harbinger.core.plan.Planner;
import org.harbinger.core.plan.wire.AppDebts;
import org.harbinger.core.plan.wire.Bulletin;
import org.harbinger.core.plan.wire.Debts;
import org.harbinger.index.IndexNode;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.directory.Registry;
import org.harbinger.index.shard.ShardMachine;
import org.harbinger.ports.Ports;
import org.harbinger.protocol.Radio;
import org.harbinger.protocol.Relay;
import org.harbinger.runtime.Clock;
import org.harbinger.runtime.Credentials;
import org.harbinger.runtime.Host;
import org.harbinger.runtime.Loop;
import org.harbinger.runtime.RealHost;
import org.harbinger.runtime.Role;

/**
 * The process of a {@link SmallServer} with one loop for queries, whose threads a test can hold up and whose clock it can set.
 * So a limit is reached by counting, however fast the machine is. Its gateway shares the clock, and never hears from a dock, so a read of one is always wanted.
 */
final class Levers implements Clock, Radio {
    static final String GATEWAY = "live";

    enum Lever {
        /** Each handler that is not on a loop waits at its first call to the index. */
        HOLD_HANDLERS,
        /** Gives how many are waiting. */
        COUNT_HANDLERS,
        /** Searches that want a read then wait for it without end. */
        HOLD_NETWORK_LOOP,
        HOLD_QUERY_LOOP,
        /** Ends every hold. */
        RELEASE,
        STOP_CLOCK,
        /** Starts it, and has each step in the fair queue take 20 ms more. */
        SLOW_STEPS,
        START_CLOCK,
        /** Has the app "greedy" owe this many reads for each parking bay, as a shard that restarts may find. */
        OWE_29,
        OWE_60,
        GATEWAY_ADDRESS,
        SERVER_ADDRESS
    }

    private static final long STEP_NANOS = 20_000_000;

    private final long startMillis = System.currentTimeMillis();
    private final long startNanos = System.nanoTime();
    private final AtomicInteger heldHandlers = new AtomicInteger();
    private final String address = Ports.freeAddress();
    private final RealHost host;
    private final IndexNode node;
    private final String gatewayAddress;

    private volatile CompletableFuture<Void> release = new CompletableFuture<>();
    private volatile boolean holdingHandlers;
    // Guarded by this.
    private long nowNanos = startNanos;
    private long lookedNanos = startNanos;
    private boolean inStep;
    private Lever pace = Lever.START_CLOCK;

    private Levers(String[] arguments) throws IOException {
        Path folder = Path.of(arguments[0]);
        host = RealHost.start(1, Credentials.load(folder, Role.SERVER), folder.resolve("data"));
        node = SmallServer.startNode(
                standIn(
                        Host.class,
                        (_, method, given) -> method.getName().equals("clock") ? this : call(host, method, given)),
                address);
        RealHost gateway = RealHost.startWithoutDisk(1, Credentials.load(folder, Role.GATEWAY));
        Relay relay = new Relay(GATEWAY, 100_000, this, this, gateway.loops().getFirst(), gateway.newRandom());
        gatewayAddress = gateway.network().listen("127.0.0.1:0", relay).address();
        Registry registry = standIn(Registry.class, (_, method, given) -> callIndex(node.registry(), method, given));
        SmallServer.serve(
                host,
                standIn(
                        IndexNode.class,
                        (_, method, given) ->
                                method.getName().equals("registry") ? registry : callIndex(node, method, given)),
                arguments);
    }

    /** Serves until its input ends, as it does with the process that started it. */
    public static void main(String[] arguments) throws IOException {
        Levers levers = new Levers(arguments);
        new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8))
                .lines()
                .forEach(line -> SmallServer.say(levers.pull(Lever.valueOf(line))));
        Runtime.getRuntime().halt(0);
    }

    private Object pull(Lever lever) {
        return switch (lever) {
            case HOLD_HANDLERS -> holdHandlers();
            case COUNT_HANDLERS -> heldHandlers.get();
            case HOLD_NETWORK_LOOP -> hold(host.networkLoop());
            case HOLD_QUERY_LOOP -> hold(host.queryLoops().getFirst());
            case RELEASE -> release();
            case STOP_CLOCK, SLOW_STEPS, START_CLOCK -> setClock(lever);
            case OWE_29 -> owe(29);
            case OWE_60 -> owe(60);
            case GATEWAY_ADDRESS -> gatewayAddress;
            case SERVER_ADDRESS -> address;
        };
    }

    private boolean holdHandlers() {
        holdingHandlers = true;
        return true;
    }

    private boolean hold(Loop loop) {
        CompletableFuture<Void> until = release;
        CompletableFuture<Boolean> held = new CompletableFuture<>();
        loop.execute(() -> {
            held.complete(true);
            until.join();
        });
        return held.join();
    }

    private boolean owe(float reads) {
        for (Group group : node.groups()) {
            if (group.machine() instanceof ShardMachine shard
                    && shard.contents().kind().name().equals("parking-bay")) {
                Runnable edit = () -> owe(shard.contents().planner(), reads);
                CompletableFuture.runAsync(edit, group.loop()).join();
            }
        }
        return true;
    }

    private static void owe(Planner planner, float reads) {
        Debts.Builder debts = Debts.newBuilder()
                .addApps(AppDebts.newBuilder().setApp("greedy").addOwedReads(reads));
        byte[] state = planner.exportState();
        planner.importState(Futures.parse(Bulletin.parser(), ByteString.copyFrom(state)).toBuilder()
                .setDebts(debts)
                .build()
                .toByteArray());
    }

    private boolean release() {
        holdingHandlers = false;
        CompletableFuture<Void> over = release;
        release = new CompletableFuture<>();
        heldHandlers.set(0);
        return over.complete(null);
    }

    private Object callIndex(Object real, Method method, Object[] given) throws Throwable {
        CompletableFuture<Void> until = release;
        if (holdingHandlers && Thread.currentThread().isVirtual()) {
            heldHandlers.incrementAndGet();
            until.join();
        }
        return call(real, method, given);
    }

    private static Object call(Object real, Method method, Object[] given) throws Throwable {
        try {
            return method.invoke(real, given);
        } catch (InvocationTargetException thrown) {
            throw thrown.getCause();
        }
    }

    private static <T> T standIn(Class<T> type, InvocationHandler handler) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }

    private synchronized long setClock(Lever lever) {
        monotonicNanos();
        pace = lever;
        return nowNanos;
    }

    @Override
    public synchronized long monotonicNanos() {
        long realNanos = System.nanoTime();
        nowNanos += pace == Lever.STOP_CLOCK ? 0 : realNanos - lookedNanos;
        Loop queries = host.queryLoops().getFirst();
        if (pace == Lever.SLOW_STEPS && queries.inLoop()) {
            boolean wasInStep = inStep;
            inStep = node.queueOf(queries).inStep();
            nowNanos += inStep && !wasInStep ? STEP_NANOS : 0;
        }
        lookedNanos = realNanos;
        return nowNanos;
    }

    @Override
    public long wallMillis() {
        return startMillis + (monotonicNanos() - startNanos) / 1_000_000;
    }

    @Override
    public boolean reaches(String sensor) {
        return true;
    }

    @Override
    public void transmit(String sensor, long seq, Consumer<Reply> done) {
        if (!sensor.startsWith("bike-dock")) {
            done.accept(Reply.fresh(1));
        }
    }
}

package org.harbinger.index.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.WeakReference;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.harbinger.api.Positions;
import org.harbinger.api.Query;
import org.harbinger.api.RouteArea;
import org.harbinger.cluster.Group;
import org.harbinger.cluster.ReadPoint;
import org.harbinger.cluster.Replicas;
import org.harbinger.core.geo.Cells;
import org.harbinger.index.TestCluster;
import org.harbinger.runtime.ByteBudget;
import org.harbinger.runtime.Cancellable;
import org.harbinger.runtime.Clock;
import org.harbinger.runtime.FairQueue;
import org.harbinger.runtime.Loop;
import org.harbinger.runtime.Uplink;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Readers share a replica's round, and a stalled one outlasts them. What it kept of them would be charged to nobody. */
@Tag("fast")
class UnconfirmedReadsTest {
    private static final int READS = 100;

    private final CompletableFuture<ReadPoint> stalledRound = new CompletableFuture<>();
    private final Group group = standIn(Group.class, (_, method, _) -> switch (method.getName()) {
        case "confirmRead", "readByQuorum" -> stalledRound;
        case "usualRoundNanos" -> 0L;
        case "equals", "isSound" -> true;
        default -> null;
    });
    private final Clock clock = standIn(Clock.class, (_, _, _) -> 0L);
    private final Queue<Runnable> background = new ArrayDeque<>();
    private final LocalParts local = new LocalParts(
            new AppLanes(background::add, clock, 1),
            standIn(Replicas.class, (_, _, _) -> group),
            clock,
            new RecentRefusals(clock),
            () -> {
                throw new UnsupportedOperationException();
            },
            1 << 20);

    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final Loop loop = new Loop() {
        @Override
        public void execute(Runnable task) {
            tasks.add(task);
        }

        @Override
        public Cancellable schedule(long delayNanos, Runnable task) {
            tasks.add(task);
            return () -> tasks.remove(task);
        }

        @Override
        public boolean inLoop() {
            return true;
        }
    };
    private final FairQueue queue = new FairQueue(loop, clock, Uplink.ENDLESS, new ByteBudget(1 << 20));
    private int answered;

    @Test
    void aStalledRoundKeepsNoQueryThatHasGivenUpOnIt() {
        List<WeakReference<?>> queries = Stream.<WeakReference<?>>generate(() -> read(TestCluster.nearby()))
                .limit(READS)
                .toList();
        runTasks();

        System.gc();

        assertThat(answered).isEqualTo(READS);
        assertThat(queries.stream().filter(query -> !query.refersTo(null)).count())
                .isZero();
        assertThat(stalledRound).isNotDone();
        assertThat(stalledRound.getNumberOfDependents()).isOne();
    }

    @Test
    void aShapeWithManyPointsLeavesTheLoopToTheReadsBehindIt() {
        read(TestCluster.nearby().withArea(RouteArea.of(Positions.ofLonLat(new double[1_000]), 50)));
        read(TestCluster.nearby());
        runTasks();
        assertThat(answered).isEqualTo(1);

        background.remove().run();
        runTasks();
        assertThat(answered).isEqualTo(2);
    }

    private WeakReference<?> read(Query query) {
        PartRequest request = new PartRequest(
                query.withWaitMillis(0),
                1,
                0,
                Cells.END,
                1,
                PartRequest.NOW,
                null,
                0,
                1,
                "app",
                RecentRefusals.NO_ASKER,
                1,
                List.of(),
                PartRequest.NO_WATCH);
        CompletableFuture<ShardPart> part = local.read(request, queue.admit("app", false));
        var _ = part.thenRun(() -> answered++);
        return new WeakReference<>(part);
    }

    private void runTasks() {
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }
    }

    private static <T> T standIn(Class<T> type, InvocationHandler handler) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }
}

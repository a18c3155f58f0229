package org.harbinger.index.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.harbinger.cluster.Rpc;
import org.harbinger.index.search.wire.AskReads;
import org.harbinger.index.search.wire.AskReadsBatch;
import org.harbinger.index.search.wire.ReadsReply;
import org.harbinger.index.search.wire.ReadsReplyBatch;
import org.harbinger.index.search.wire.WantedRead;
import org.harbinger.runtime.Host;
import org.harbinger.runtime.Role;
import org.harbinger.sim.Simulation;
import org.junit.jupiter.api.Test;

class ProbeCoalescerTest {
    private final Simulation sim = new Simulation(1);
    private final Host host = sim.addMachine("s0", Role.SERVER, 2).boot();
    private final List<AskReadsBatch> requests = new ArrayList<>();
    private final List<Rpc.Handler> handlers = new ArrayList<>();
    private final Map<String, String> woken = new TreeMap<>();
    private final List<CompletableFuture<ByteString>> receipts = new ArrayList<>();
    private final ProbeCoalescer coalescer = new ProbeCoalescer(host, (Rpc) Proxy.newProxyInstance(
            Rpc.class.getClassLoader(), new Class<?>[] {Rpc.class}, (_, method, arguments) -> {
                if (method.getName().equals("register")) {
                    return handlers.add((Rpc.Handler) arguments[1]);
                }
                if (arguments[0].equals("down")) {
                    return CompletableFuture.failedFuture(new IllegalStateException("down"));
                }
                requests.add(AskReadsBatch.parseFrom((ByteString) arguments[2]));
                if (method.getName().equals("send")) {
                    return null;
                }
                receipts.add(new CompletableFuture<>());
                return receipts.getLast();
            }));

    @Test
    void likeQueriesShareAnAskAndEachAskIsAnsweredAlone() {
        park("first", "s1", "a", 1, 1_000);
        park("like it", "s1", "a", 1.5f, 1_000);
        park("another sensor", "s1", "b", 1, 1_000);
        pass(41);
        park("like it, later", "s1", "a", 1, 1_000);
        pass(41);
        assertThat(requests).hasSize(1);
        assertThat(requests.getFirst().getAsksList()).hasSize(2);

        ReadsReply.Builder reply =
                ReadsReply.newBuilder().setTicket(requests.getFirst().getAsks(0).getTicket());
        handlers.getFirst()
                .handle(
                        "s1",
                        ReadsReplyBatch.newBuilder().addReplies(reply).build().toByteString());
        pass(1);

        assertThat(woken).containsOnlyKeys("first", "like it", "like it, later").doesNotContainValue("no reply");
    }

    @Test
    void aQueryThatOffersMuchMoreOrHasLessTimeAsksForItself() {
        park("first", "s1", "a", 1, 1_000);
        park("richer", "s1", "a", 3, 1_000);
        park("hastier", "s1", "a", 1, 100);
        pass(41);

        assertThat(requests.getFirst().getAsksList())
                .extracting(AskReads::getLeftMs)
                .allMatch(left -> left < 1_000)
                .hasSize(3);
    }

    @Test
    void aLeaderThatIsDownWakesAtOnceAndALostReplyAtTheDeadline() {
        park("of the dead", "down", "a", 1, 1_000);
        park("of the silent", "s1", "b", 1, 300);
        pass(290);
        assertThat(woken).isEqualTo(Map.of("of the dead", "no reply"));

        pass(70);
        assertThat(woken).containsEntry("of the silent", "no reply");
    }

    @Test
    void asksLeaveTogetherJustBeforeTheBeatOfTheWallClock() {
        for (int i = 0; i < 400; i++) {
            park("query " + i, "s1", "sensor " + i, 1, 1_000);
            int before = requests.size();
            pass(1);
            if (requests.size() > before) {
                assertThat(host.clock().wallMillis() % 40).isBetween(34L, 37L);
            }
        }

        assertThat(requests).hasSizeBetween(9, 11);
    }

    @Test
    void aQueryWithNoTimeForABeatIsWokenAtOnceAndItsReadsAreStillAskedFor() {
        park("hasty", "s1", "a", 1, 30);
        pass(1);
        assertThat(woken).isEqualTo(Map.of("hasty", "reply"));

        pass(100);
        assertThat(requests).hasSize(1);
        assertThat(woken).isEqualTo(Map.of("hasty", "reply"));
    }

    @Test
    void oneReceiptAtATimeWatchesALeaderForAllItsAsks() {
        for (String sensor : List.of("a", "b", "c")) {
            park(sensor, "s1", sensor, 1, 1_000);
            pass(60);
        }
        assertThat(requests).hasSize(3);
        assertThat(receipts).hasSize(1);

        receipts.getFirst().complete(ByteString.EMPTY);
        park("d", "s1", "d", 1, 1_000);
        park("of another leader", "s2", "e", 1, 1_000);
        pass(60);
        receipts.get(1).completeExceptionally(new IllegalStateException("down"));
        pass(1);

        assertThat(woken).containsOnlyKeys("a", "b", "c", "d").doesNotContainValue("reply");
    }

    private void park(String name, String leader, String sensor, float value, int waitMillis) {
        AskReads wants = AskReads.newBuilder()
                .addReads(WantedRead.newBuilder().setId(sensor).setValue(value))
                .build();
        coalescer.park(new ProbeCoalescer.Parked(
                wants,
                leader,
                "app",
                host.clock().monotonicNanos() + waitMillis * 1_000_000L,
                host.queryLoops().getFirst(),
                reply -> woken.put(name, reply == null ? "no reply" : "reply")));
    }

    private void pass(int millis) {
        sim.runFor(Duration.ofMillis(millis));
    }
}

package org.harbinger.index.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import org.harbinger.api.ClusterVersion;
import org.harbinger.index.shard.wire.Observe;
import org.harbinger.index.shard.wire.Push;
import org.harbinger.index.shard.wire.PushFate;
import org.junit.jupiter.api.Test;

/** Random pushes in random orders, beside a model that knows only the set: a sure label is the one value of those that may be the last. */
class SureByTheSetTest {
    private static final int UNKNOWN = -1;
    private static final int CLOSED = -2;
    private static final int FAULT = 9_999;
    private static final int[] VALUES = {0, 9, 9, 9, 12, UNKNOWN, FAULT, CLOSED};
    private static final int SETS = Integer.getInteger("pushes.sets", 3_000);

    private record Sent(long from, long until, boolean hasSpan, int value) {
        static Sent at(long millis, int value) {
            return new Sent(millis, millis % 1_000 == 0 ? millis + 999 : millis, false, value);
        }

        boolean precedes(Sent other) {
            return until < other.from || (hasSpan && other.hasSpan && from < other.from);
        }

        String label() {
            return value == UNKNOWN || value == FAULT
                    ? "unchecked"
                    : OneDock.named(value == CLOSED ? OneDock.OUT : value);
        }
    }

    @Test
    void noOrderGivesASureLabelAgainstAPushThatMayBeTheLast() {
        Random random = new Random(1);
        int sure = 0;
        int mightBeSure = 0;
        for (int n = 0; n < SETS; n++) {
            List<Sent> order = anyOrder(random);
            OneDock dock = new OneDock();
            long startMillis = start(dock);
            for (int count = 1; count <= order.size(); count++) {
                push(dock, startMillis, order.get(count - 1));
                switch (random.nextInt(12)) {
                    case 0 -> dock.restart();
                    case 1 -> dock.moveToAnotherShard(0, 0);
                    case 2 -> dock.removeAndRegisterAgain();
                    default -> {}
                }
                Set<String> labels = mayBeLast(order.subList(0, count));
                mightBeSure += labels.size() == 1 && !labels.contains("unchecked") ? 1 : 0;
                if (!dock.evidence().equals("unchecked")) {
                    sure++;
                    assertThat(labels).as("%s", order.subList(0, count)).containsExactly(dock.evidence());
                }
            }
            push(dock, startMillis, Sent.at(7_001, 4));
            assertThat(dock.evidence()).as("after %s", order).isEqualTo("4");
        }
        // A removal drops the reading, and a doubt lasts until something follows both of its sides.
        assertThat(sure).isGreaterThan(mightBeSure * 4 / 5);
    }

    @Test
    void aReplicaThatKeepsRestartingReachesTheSameState() {
        Random random = new Random(2);
        for (int n = 0; n < SETS / 10; n++) {
            OneDock steady = new OneDock();
            OneDock restarted = new OneDock();
            long startMillis = start(steady);
            start(restarted);
            for (Sent one : anyOrder(random)) {
                assertThat(push(restarted, startMillis, one)).isEqualTo(push(steady, startMillis, one));
                restarted.restart();
            }
            assertThat(ShardImage.capture(restarted.state).get().rows())
                    .isEqualTo(ShardImage.capture(steady.state).get().rows());
        }
    }

    @Test
    void aSpanThatMayFollowAReadDisputesItThoughItLiesInsideAnother() {
        OneDock dock = new OneDock();
        long startMillis = start(dock);
        push(dock, startMillis, new Sent(100, 9_500, true, 9));
        push(dock, startMillis, Sent.at(300, 9));
        dock.answer(dock.charge(false), 9);
        dock.nowMillis += 400;

        push(dock, startMillis, new Sent(200, 9_300, true, 0));

        assertThat(dock.evidence()).isEqualTo("unchecked");
    }

    @Test
    void aRefusedChangeWithinTheSecondOfAHeartbeatEndsItsCertainty() {
        for (boolean hasHeartbeat : List.of(false, true)) {
            OneDock dock = new OneDock();
            dock.setHeartbeat(hasHeartbeat ? 600 : 0);
            long startMillis = start(dock);
            push(dock, startMillis, Sent.at(3_000, 9));

            assertThat(push(dock, startMillis, Sent.at(3_000, 0))).isEqualTo(PushFate.PUSH_FATE_CONTRADICTS);
            push(dock, startMillis, Sent.at(3_000, 9));

            assertThat(dock.evidence()).isEqualTo(hasHeartbeat ? "unchecked" : "9");
            push(dock, startMillis, Sent.at(4_000, 0));
            assertThat(dock.evidence()).isEqualTo("0");
        }
    }

    @Test
    void nothingNewIsStoredBeforeTheUpgradeIsFinalized() {
        OneDock dock = new OneDock(ClusterVersion.RELEASE_0_5);
        long startMillis = start(dock);
        push(dock, startMillis, Sent.at(3_000, 0));
        push(dock, startMillis, Sent.at(3_200, 9));

        assertThat(dock.evidence()).isEqualTo("9");
        assertThat(dock.state.time.getRecentPushes()).isZero();
        assertThat(dock.freeze())
                .matches(row -> !row.hasRecentPushes() && row.getPushed().getLatestCount() == 0);
    }

    private static Set<String> mayBeLast(List<Sent> sent) {
        List<Sent> latest = sent.stream()
                .filter(one -> sent.stream().noneMatch(one::precedes))
                .toList();
        return latest.stream().map(Sent::label).collect(Collectors.toSet());
    }

    /** No two have one time, since the second would be refused. Some come twice. */
    private static List<Sent> anyOrder(Random random) {
        List<Sent> all = new ArrayList<>();
        for (int size = 2 + random.nextInt(4); all.size() < size; ) {
            int value = VALUES[random.nextInt(VALUES.length)];
            long from = 5 + 10L * random.nextInt(300);
            Sent one = switch (random.nextInt(3)) {
                case 0 -> Sent.at(from, value);
                case 1 -> Sent.at(from / 1_000 * 1_000, value);
                default -> new Sent(from, from + 3 + 10L * random.nextInt(250), true, value);
            };
            if (all.stream().noneMatch(other -> other.from == one.from)) {
                all.add(one);
            }
        }
        for (int repeats = random.nextInt(3); repeats > 0; repeats--) {
            all.add(all.get(random.nextInt(all.size())));
        }
        Collections.shuffle(all, random);
        return all;
    }

    /** Gives the time that those of {@link Sent} count from. All of them are past. */
    private static long start(OneDock dock) {
        long startMillis = dock.nowMillis / 1_000 * 1_000 + 1_000;
        dock.nowMillis = startMillis + 9_000;
        return startMillis;
    }

    private static PushFate push(OneDock dock, long startMillis, Sent one) {
        Push.Builder push = Push.newBuilder().setId("s").setTakenAtMs(startMillis + one.from);
        if (one.value >= 0) {
            push.setValue(one.value);
        }
        if (one.hasSpan) {
            push.setSpanMs(one.until - one.from);
        }
        Observe.Builder entry = Observe.newBuilder().addPushes(push.setUnknown(one.value == UNKNOWN));
        return Pushes.apply(dock.state, entry.setAtMs(dock.nowMillis).build()).getFirst();
    }
}

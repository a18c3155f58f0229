package org.harbinger.field.world;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.PriorityQueue;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.harbinger.field.Scenarios;
import org.harbinger.field.scenario.Scenario;
import org.harbinger.protocol.wire.Arm;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class DeviceTest implements Device.Timers {
    private static final long HOUR = 3_600_000;
    private static final World WORLD = World.load(Scenarios.small(), null);

    private record Task(long atMillis, long order, Runnable action) {}

    private record Sent(long atMillis, long seq, ContactOutcome report) {}

    private final PriorityQueue<Task> tasks =
            new PriorityQueue<>(Comparator.comparingLong(Task::atMillis).thenComparingLong(Task::order));
    private final List<Sent> sent = new ArrayList<>();
    private World world = WORLD;
    private long nowMillis;
    private long scheduled;

    @Override
    public long nowMillis() {
        return nowMillis;
    }

    @Override
    public void after(long delayMillis, Runnable task) {
        tasks.add(new Task(nowMillis + delayMillis, scheduled++, task));
    }

    private void runUntil(long millis) {
        while (!tasks.isEmpty() && tasks.element().atMillis() <= millis) {
            Task task = tasks.remove();
            nowMillis = task.atMillis();
            task.action().run();
        }
        nowMillis = millis;
    }

    private static int[] bays() {
        return IntStream.range(0, 1000)
                .filter(s -> WORLD.city().kind(s) == 0
                        && LongStream.range(0, 720)
                                .noneMatch(minute -> Double.isNaN(WORLD.truth().value(s, minute * 60_000))))
                .toArray();
    }

    /** Arms a bay at time zero. The gateway answers what it hears with {@code answer}, or never if that is null. */
    private void arm(int bay, int gapMillis, @Nullable Boolean answer) {
        arm(bay, Arm.newBuilder().setGapMs(gapMillis), answer);
    }

    private void arm(int bay, Arm.Builder terms, @Nullable Boolean answer) {
        tasks.clear();
        sent.clear();
        nowMillis = 0;
        Device device = new Device(world, this, bay);
        device.take(
                terms.addEdges(1).setMostReports(63).setBurst(3).build(),
                100,
                new ContactOutcome(ContactOutcome.Outcome.READING, WORLD.truth().value(bay, 0), 1),
                (_, seq, report, _, reply) -> {
                    sent.add(new Sent(nowMillis, seq, report));
                    if (answer != null && report.outcome() != ContactOutcome.Outcome.REPORT_LOST) {
                        after(1, () -> reply.accept(answer));
                    }
                });
        device.watch();
    }

    @Test
    void keepsItsGatewayRightThroughLossAndAStorm() {
        int wrong = 0;
        int repeats = 0;
        for (int bay : bays()) {
            arm(bay, 1, true);
            for (long millis = 60_000; millis < 6 * HOUR; millis += 60_000) {
                runUntil(millis);
                double known = sent.stream()
                        .filter(row -> row.report().outcome().isAnswered())
                        .mapToDouble(row -> row.report().value())
                        .reduce(WORLD.truth().value(bay, 0), (_, later) -> later);
                wrong += known == WORLD.truth().value(bay, millis) ? 0 : 1;
            }
            repeats += sent.size()
                    - (int) sent.stream().mapToLong(Sent::seq).distinct().count();
            assertThat(sent).extracting(Sent::seq).isSorted().allMatch(seq -> seq > 100);
        }
        assertThat(wrong).as("only after a restart or a garbled report").isLessThan(bays().length * 360 / 200);
        assertThat(repeats).isPositive();
    }

    @Test
    void neverOutspendsItsSavings() {
        for (int bay : bays()) {
            arm(bay, 1_800_000, true);
            runUntil(12 * HOUR);
            for (int first = 0; first < sent.size(); first++) {
                for (int last = first; last < sent.size(); last++) {
                    assertThat(sent.get(last).atMillis())
                            .isGreaterThanOrEqualTo(Math.max(
                                    (last + 1) * 1_800_000L,
                                    sent.get(first).atMillis() + (last - first - 2) * 1_800_000L));
                }
            }
        }
    }

    @Test
    void waitsForItsPeriodUnlessItHasLeapt() {
        Arm.Builder hourly =
                Arm.newBuilder().setGapMs(1).setPeriodMs((int) HOUR).setLeapMs(8_000);
        LongSummaryStatistics leapDelays = new LongSummaryStatistics();
        int looks = 0;
        for (int bay : bays()) {
            arm(bay, hourly.clone().setLeap(2), true);
            runUntil(12 * HOUR);
            if (!sent.isEmpty()) {
                assertThat(sent.getFirst().atMillis() % HOUR).isLessThanOrEqualTo(100);
                looks++;
            }

            arm(bay, hourly.clone().setLeap(1), true);
            runUntil(12 * HOUR);
            long changeMillis = 0;
            while (!sent.isEmpty()
                    && WORLD.truth().value(bay, changeMillis) == WORLD.truth().value(bay, 0)) {
                changeMillis = WORLD.truth().nextChangeMillis(bay, changeMillis);
            }
            if (!sent.isEmpty() && WORLD.truth().nextChangeMillis(bay, changeMillis) > changeMillis + 8_000) {
                leapDelays.accept(sent.getFirst().atMillis() - changeMillis);
            }
        }
        assertThat(looks).isGreaterThan(100);
        assertThat(leapDelays.getMax()).isLessThanOrEqualTo(8_000);
        assertThat(leapDelays.getAverage()).isBetween(3_000.0, 5_000.0);
    }

    @Test
    void aStockDeviceRepeatsAtOnceWhateverItsGap() {
        world = World.load(
                Scenario.parse(
                        Scenarios.SMALL.replace("centres: 1", "centres: 1\n  firmware: stock-coap"), "stock.yaml"),
                null);
        LongSummaryStatistics spans = new LongSummaryStatistics();
        for (int bay : bays()) {
            arm(bay, 300_000, null);
            runUntil(12 * HOUR);
            if (sent.size() == 5) {
                spans.accept(sent.getLast().atMillis() - sent.getFirst().atMillis());
                assertThat(sent).extracting(Sent::seq).containsOnly(101L);
            }
        }

        assertThat(spans.getCount()).isGreaterThan(100);
        assertThat(spans.getMin()).isGreaterThanOrEqualTo(30_000);
        assertThat(spans.getMax()).isLessThanOrEqualTo(45_000);
    }

    @Test
    void givesUpAfterFiveTriesOrARejection() {
        IntUnaryOperator unanswered = bay -> {
            arm(bay, 1, null);
            runUntil(12 * HOUR);
            return sent.size();
        };
        IntUnaryOperator rejected = bay -> {
            arm(bay, 1, false);
            runUntil(12 * HOUR);
            return sent.size();
        };

        assertThat(IntStream.of(bays()).map(unanswered).max()).hasValue(5);
        assertThat(IntStream.of(bays()).map(rejected).average().orElseThrow()).isBetween(0.9, 1.1);
    }
}

package org.harbinger.index.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.harbinger.api.ClusterVersion;
import org.harbinger.index.shard.Observation.Source;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Draws what a dock truly said and when, and delivers that in every order that a network allows. After each delivery, searches must go
 * by the truly latest that has arrived, or by nothing.
 */
@Tag("fast")
class TrueOrderTest {
    private static final int STORIES = 30;
    private static final int SAYINGS = 4;
    private static final double[] VALUES = {0, 12, 77, OneDock.OUT};

    /** A probe takes {@code downMillis} to reach the dock, and an answer or a report {@code upMillis} to reach its gateway. */
    private record Said(Source source, double value, long atMillis, long downMillis, long upMillis, long ageMillis) {
        boolean isAnswer() {
            return source == Source.MEASURED_ON_REQUEST || source == Source.STORED;
        }

        Said withoutReport() {
            return source == Source.REPORTED ? new Said(Source.PUSHED, value, atMillis, downMillis, upMillis, 0) : this;
        }

        long askedMillis() {
            return atMillis + ageMillis - downMillis;
        }

        long heardMillis() {
            return atMillis + ageMillis + upMillis;
        }
    }

    private enum Upset {
        NONE,
        RESTART,
        SMALL_MOVE,
        FAULT_CODE,
        SMALLER_CAPACITY,
        REMOVAL,
        CLOCK_STEP,
        RECOVERY,
        RESTORE
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void whatIsSaidFarApartAlwaysEndsAsTheLatest(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        inEveryOrder(random, 40_000, order -> order.delivery(false).run(-1, Upset.NONE));
    }

    @ParameterizedTest
    @ValueSource(longs = {3, 4})
    void whatIsSaidCloseTogetherEndsAsTheLatestOrUnchecked(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        inEveryOrder(random, 10, order -> order.delivery(true).run(-1, Upset.NONE));
    }

    @ParameterizedTest
    @ValueSource(longs = {5, 6, 7, 8})
    void theOrderOutlastsWhateverForgetsAReading(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        Upset[] upsets = Upset.values();
        inEveryOrder(
                random,
                seed % 2 == 0 ? 10 : 40_000,
                order -> order.delivery(true).run(random.nextInt(SAYINGS), upsets[random.nextInt(1, upsets.length)]));
    }

    @ParameterizedTest
    @ValueSource(ints = {-1_900, -700, 700, 1_900})
    void theOrderHoldsUnderALeaderWhoseClockIsOff(int aheadMillis) {
        inEveryOrder(new SplittableRandom(aheadMillis), 10, order -> {
            Delivery delivery = order.delivery(true);
            delivery.dock.leaderAheadMillis = aheadMillis;
            delivery.run(-1, Upset.NONE);
        });
    }

    private record Order(List<Said> sayings, ClusterVersion rules) {
        Delivery delivery(boolean mayBeUnchecked) {
            return new Delivery(sayings, rules, mayBeUnchecked);
        }
    }

    /** Each story is told under the last rules that had reports, and under today's with a push for each report. */
    private static void inEveryOrder(SplittableRandom random, long leastGapMillis, Consumer<Order> check) {
        for (int story = 0; story < STORIES; story++) {
            List<Said> told = draw(random, leastGapMillis);
            permute(List.of(), told, order -> check.accept(new Order(order, ClusterVersion.SAFER_RULES)));
            permute(
                    List.of(),
                    told.stream().map(Said::withoutReport).toList(),
                    order -> check.accept(new Order(order, ClusterVersion.RELEASE_0_5)));
        }
    }

    private static List<Said> draw(SplittableRandom random, long leastGapMillis) {
        List<Source> sources = List.of(
                Source.PUSHED,
                Source.PUSHED,
                Source.MEASURED_ON_REQUEST,
                Source.STORED,
                Source.REPORTED,
                Source.HISTORY);
        List<Said> story = new ArrayList<>();
        long atMillis = new OneDock().nowMillis + 60_000;
        long answeredMillis = 0;
        while (story.size() < SAYINGS) {
            atMillis += leastGapMillis + random.nextLong(random.nextBoolean() ? 1_000 : 12_000);
            Source source = sources.get(random.nextInt(sources.size()));
            Said said = new Said(
                    source,
                    VALUES[random.nextInt(VALUES.length - (source == Source.HISTORY ? 1 : 0))],
                    atMillis,
                    random.nextLong(1, 5_000),
                    random.nextLong(1, source == Source.REPORTED ? 10_000 : 5_000),
                    source == Source.STORED ? random.nextLong(1, 8_000) : 0);
            // A sensor has one read at a time.
            if (!said.isAnswer() || said.askedMillis() > answeredMillis) {
                story.add(said);
                answeredMillis = said.isAnswer() ? said.heardMillis() : answeredMillis;
            }
        }
        return story;
    }

    /** A read begins only when the last has ended, and a report waits for the read that armed it. Anything else may overtake. */
    private static void permute(List<Said> chosen, List<Said> left, Consumer<List<Said>> check) {
        if (left.isEmpty()) {
            check.accept(chosen);
        }
        for (Said next : left) {
            boolean blocked = next.source.hasNumber()
                    && left.stream().anyMatch(other -> other.isAnswer() && other.atMillis < next.atMillis);
            if (!blocked) {
                List<Said> longer = new ArrayList<>(chosen);
                longer.add(next);
                permute(
                        longer,
                        left.stream().filter(other -> !other.equals(next)).toList(),
                        check);
            }
        }
    }

    /** One order of one story, for a dock that was read, and armed if it can be, a minute before it. */
    private static final class Delivery {
        private final OneDock dock;
        private final List<Said> order;
        private final boolean mayBeUnchecked;
        private final List<Said> reads = new ArrayList<>();
        private final List<Long> readNumbers = new ArrayList<>();
        private final List<Said> arrived = new ArrayList<>();
        /** A gateway keeps a report while its sensor has a read open. */
        private final List<Said> kept = new ArrayList<>();

        private boolean readIsOpen;
        private Upset upset = Upset.NONE;
        private int upsetAfter;

        Delivery(List<Said> order, ClusterVersion rules, boolean mayBeUnchecked) {
            this.dock = new OneDock(rules);
            this.order = order;
            this.mayBeUnchecked = mayBeUnchecked;
            reads.add(new Said(Source.MEASURED_ON_REQUEST, 5, dock.nowMillis, 0, 0, 0));
            order.stream().filter(Said::isAnswer).forEach(reads::add);
            beginReadBy(dock.nowMillis);
            deliver(reads.getFirst());
        }

        void run(int fromStep, Upset planned) {
            for (int step = 0; step < order.size(); step++) {
                if (!beginReadBy(order.get(step).heardMillis())) {
                    return;
                }
                deliver(order.get(step));
                if (step >= fromStep && upset == Upset.NONE && !readIsOpen) {
                    upset = planned;
                    upsetAfter = step;
                    upset();
                    check();
                }
            }
            for (Said again : List.copyOf(arrived)) {
                if (!again.isAnswer()) {
                    deliver(again);
                }
            }
            dock.run(20_000);
            dock.push(3, dock.nowMillis - 1_000);
            assertThat(dock.evidence()).as(this::describe).isEqualTo("3");
        }

        private void deliver(Said said) {
            dock.run(Math.max(1, said.heardMillis() - dock.nowMillis));
            if (said.source == Source.REPORTED) {
                kept.add(said);
            } else {
                if (said.isAnswer()) {
                    dock.answer(readNumbers.getLast(), said.value, said.ageMillis, said.heardMillis());
                    readIsOpen = false;
                } else if (said.source == Source.PUSHED) {
                    dock.push(said.value, said.atMillis);
                } else {
                    dock.uploadHistory(said.value, said.atMillis);
                }
                arrived.add(said);
                check();
            }
            while (!readIsOpen && !kept.isEmpty()) {
                report(kept.removeFirst());
            }
        }

        /** False if the last answer was held up past the start of the next read, so that the story cannot go on. */
        private boolean beginReadBy(long millis) {
            if (readIsOpen || readNumbers.size() == reads.size()) {
                return true;
            }
            long askedMillis = reads.get(readNumbers.size()).askedMillis();
            if (askedMillis < dock.nowMillis) {
                return false;
            }
            if (askedMillis <= millis) {
                dock.nowMillis = askedMillis;
                readNumbers.add(dock.charge(dock.state.hasArms()));
                assertThat(readNumbers.getLast()).isPositive();
                readIsOpen = true;
            }
            return true;
        }

        private void report(Said said) {
            int read = (int) reads.stream()
                            .filter(one -> one.atMillis < said.atMillis)
                            .count()
                    - 1;
            long seq = readNumbers.get(read)
                    + order.stream()
                            .filter(one -> one.source == Source.REPORTED)
                            .filter(one -> reads.get(read).atMillis < one.atMillis && one.atMillis <= said.atMillis)
                            .count();
            // A shard takes no report that it cannot number. That is as if the radio had lost it.
            if (dock.state.table.seq(dock.slot()) != 0 && seq >= dock.state.time.getSeqFloor()) {
                arrived.add(said);
            }
            dock.report(seq, said.value, said.heardMillis());
            check();
        }

        private void upset() {
            switch (upset) {
                case NONE -> {}
                case RESTART -> dock.restart();
                case SMALL_MOVE -> dock.moveToAnotherShard(0.00001, 0);
                case FAULT_CODE -> {
                    dock.declareFaultCode(77);
                    dock.declareFaultCode(78);
                }
                case SMALLER_CAPACITY -> {
                    dock.setCapacity(15);
                    dock.setCapacity(0);
                }
                case REMOVAL -> dock.removeAndRegisterAgain();
                // The dates were true, but the shard cannot know that.
                case CLOCK_STEP -> dock.stepClockBack(0);
                case RECOVERY -> dock.distrust(false);
                case RESTORE -> dock.distrust(true);
            }
        }

        private void check() {
            Said latest = arrived.stream()
                    .max(Comparator.comparingLong(Said::atMillis))
                    .orElseThrow();
            String truth = OneDock.named(latest.value);
            assertThat(dock.evidence()).as(this::describe).isIn(truth, mayBeUnchecked ? "unchecked" : truth);
            if (dock.mayVerify()) {
                assertThat(dock.reading()).as(this::describe).isEqualTo(latest.value);
            }
        }

        private String describe() {
            return "%s after step %d, %d arrivals of %s".formatted(upset, upsetAfter, arrived.size() - 1, order);
        }
    }
}

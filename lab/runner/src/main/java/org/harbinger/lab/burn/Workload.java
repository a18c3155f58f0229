package org.harbinger.lab.burn;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalDouble;
import java.util.random.RandomGenerator;
import org.harbinger.field.scenario.Event;
import org.harbinger.field.scenario.Scenario;

/** The events of one burn. Queries and writes crowd around the faults, where they can catch something out. */
final class Workload {
    static final long DURATION_MILLIS = 70 * 60_000;

    private static final int BURST_QUERIES = 8;
    private static final long BURST_MILLIS = 3_000;
    private static final int MOST_SPLITS = 3;
    private static final int STORMY_ONE_SEED_IN = 4;

    /** The lab writes to each of the town's sensors at most once. */
    private static final int MOST_REWRITES = 100;

    private static final int SENSORS_A_WRITE = 2;

    /** Half of the sensors send uplinks in the seeds of these millions. Others keep the plans that they had. */
    private static final List<Long> UPLINK_MILLIONS = List.of(12L, 15L, 17L, 22L, 25L, 27L, 43L);

    /** Apps also ask about polygons and routes in the seeds of these millions. */
    private static final List<Long> SHAPE_MILLIONS = List.of(18L, 28L);

    /** Apps also ask about later times in the seeds of these millions. */
    private static final List<Long> LATER_MILLIONS = List.of(16L, 26L);

    /** Apps also ask for any matches, for groups and by id in the seeds of these millions. */
    private static final List<Long> FORM_MILLIONS = List.of(34L, 44L);

    /** Apps also keep watches open in the seeds of these millions. */
    private static final List<Long> WATCH_MILLIONS = List.of(12L, 17L, 19L, 22L, 27L, 29L);

    /** In the seeds of these millions, some sensors send every change, some sleep, and some have a daily limit. */
    private static final List<Long> DEVICE_MILLIONS = List.of(14L, 24L);

    /** In the seeds of these millions, shards also merge. */
    private static final List<Long> MERGE_MILLIONS = List.of(12L, 13L, 22L, 23L, 33L);

    /** A reader follows the feed of readings in the seeds of these millions. */
    private static final List<Long> FEED_MILLIONS = List.of(12L, 22L, 33L, 43L);

    private Workload() {}

    static boolean hasFeedReader(long seed) {
        return FEED_MILLIONS.contains(seed / 1_000_000);
    }

    static boolean hasMerges(long seed) {
        return MERGE_MILLIONS.contains(seed / 1_000_000);
    }

    static boolean hasWatches(long seed) {
        return WATCH_MILLIONS.contains(seed / 1_000_000);
    }

    static boolean hasWatchedUplinks(long seed) {
        return hasWatches(seed) && UPLINK_MILLIONS.contains(seed / 1_000_000);
    }

    static Scenario of(long seed, Plan plan, RandomGenerator random) {
        Scenario town = BurnTown.scenario(seed, DURATION_MILLIS);
        List<Event> events = new ArrayList<>();
        int rewrites = 0;
        int splits = 0;
        for (Plan.Strike strike : plan.strikes()) {
            for (long edgeMillis : List.of(strike.fromMillis(), strike.toMillis())) {
                events.add(burst(
                        edgeMillis - BURST_MILLIS / 3,
                        town.kinds().get(random.nextInt(town.kinds().size()))));
            }
            // So soon before the fault that it lands in the write, or just after its acknowledgement.
            long atMillis = strike.fromMillis() - Plan.logUniform(random, 1, 1_000);
            int choice = random.nextInt(10);
            boolean quiet = strike.writes() == Plan.Writes.NONE;
            if (choice < (quiet ? 5 : 1) && splits++ < MOST_SPLITS) {
                events.add(new Event.Split(atMillis, 1));
                continue;
            }
            if (quiet) {
                continue;
            }
            if (choice < 3
                    || strike.writes() == Plan.Writes.NEW_SENSORS
                    || (rewrites += SENSORS_A_WRITE) > MOST_REWRITES) {
                events.add(new Event.Register(atMillis, SENSORS_A_WRITE, 1));
            } else if (choice < 7) {
                events.add(new Event.Move(atMillis, SENSORS_A_WRITE, 1));
            } else {
                events.add(new Event.Reregister(atMillis, SENSORS_A_WRITE, 1));
            }
        }
        events.sort(Comparator.comparingLong(Event::atMillis));
        Scenario played =
                seed % STORMY_ONE_SEED_IN == 0 ? BurnTown.stormy(town.withEvents(events)) : town.withEvents(events);
        if (DEVICE_MILLIONS.contains(seed / 1_000_000)) {
            return BurnTown.withDevices(played);
        }
        if (SHAPE_MILLIONS.contains(seed / 1_000_000)) {
            return BurnTown.withShapes(played);
        }
        if (FORM_MILLIONS.contains(seed / 1_000_000)) {
            return BurnTown.withOtherForms(played);
        }
        if (LATER_MILLIONS.contains(seed / 1_000_000)) {
            return BurnTown.withLaterTimes(played);
        }
        return UPLINK_MILLIONS.contains(seed / 1_000_000)
                ? played.withUplinks(new Scenario.UplinkSpec(0.5, Plan.logUniform(random, 5_000, 300_000)))
                : played;
    }

    private static Event burst(long atMillis, String kind) {
        return new Event.Herd(
                atMillis,
                BURST_QUERIES,
                BURST_MILLIS,
                BURST_MILLIS,
                BURST_MILLIS,
                kind,
                2_000,
                OptionalDouble.of(0),
                OptionalDouble.empty(),
                100);
    }
}

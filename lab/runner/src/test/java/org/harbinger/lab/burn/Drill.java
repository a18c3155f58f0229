package org.harbinger.lab.burn;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.harbinger.field.scenario.Event;
import org.harbinger.field.scenario.Scenario;
import org.harbinger.lab.evidence.FaultLog;
import org.harbinger.lab.evidence.Write;
import org.harbinger.lab.replay.Replay;
import org.harbinger.lab.replay.Rig;
import org.harbinger.lab.replay.SimServer;
import org.harbinger.sim.SimDisk;

/** Short scripted runs, each aimed at one weak spot. Each gives the violations of every promise and oracle. */
public enum Drill implements Supplier<Map<String, Long>> {
    /** No faults: queries press on readings as they age, and on the edges between shards. */
    CALM(Duration.ofMinutes(1), new Event.Surge(0, 20, 60_000)),

    /** Many readings contradict the forecasts that were made before them. */
    STORM(Duration.ofMinutes(1), new Event.Surge(0, 10, 60_000), new Event.Storm(5_000, 200, 5_000, 120_000)),

    /** Half of the queries come to a server that hands them on, and servers pause with answers on their way. */
    RELAYS(Duration.ofMinutes(1), new Event.Surge(0, 20, 60_000)) {
        @Override
        int servers() {
            return 6;
        }

        @Override
        void perform(Rig rig) {
            for (SimServer server : rig.servers()) {
                letPass(rig, 5);
                server.machine().pause();
                letPass(rig, 3);
                server.resume();
            }
        }
    },

    /** Sensors at their limit move and register again, in the middle of a budget's hour. */
    MOVES_AT_THE_LIMIT(
            Duration.ofMinutes(60), new Event.Move(600_000, 50, 60_000), new Event.Reregister(700_000, 50, 60_000)),

    /** A few sensors have their fields changed again and again, and then rest while they are asked about. */
    EDITS(Duration.ofMinutes(10)) {
        @Override
        void perform(Rig rig, Editor editor) {
            for (int edit = 0; edit < 100; edit++) {
                editor.edit();
                letPass(rig, 1);
            }
            // Random edits may leave no sensor both readable and on a small budget.
            editor.lowerSomeBudgets();
        }
    },

    /** Every sensor pushes each few seconds, amid storms. Servers pause, so pushes come again and out of order. */
    UPLINKS(Duration.ofMinutes(2), new Event.Surge(0, 10, 120_000), new Event.Move(30_000, 20, 20_000)) {
        @Override
        Scenario dress(Scenario town) {
            return BurnTown.stormy(town).withUplinks(new Scenario.UplinkSpec(1, 5_000));
        }

        @Override
        void perform(Rig rig) {
            for (SimServer server : rig.servers()) {
                letPass(rig, 10);
                server.machine().pause();
                letPass(rig, 25);
                server.resume();
            }
        }
    },
    /** One server is cut off from the others, and apps go on asking it. */
    CUT_OFF(Duration.ofMinutes(5)) {
        @Override
        void perform(Rig rig) {
            letPass(rig, 10);
            rig.simulation().network().isolate(rig.servers().getFirst().machine());
            letPass(rig, 270);
            rig.simulation().network().heal();
        }
    },

    /** The same, once every server has answered for every shard. Only then has it a lease or a proof to trust for too long. */
    CUT_OFF_AFTER_SERVING(Duration.ofMinutes(5), new Event.Surge(0, 20, 10_000)) {
        @Override
        void perform(Rig rig) {
            CUT_OFF.perform(rig);
        }
    },

    /** Apps watch while sensors move, and while each server in turn is cut off from the others. */
    WATCHES(Duration.ofMinutes(2), new Event.Surge(0, 4, 120_000), new Event.Move(5_000, 60, 100_000)) {
        @Override
        void perform(Rig rig) {
            for (SimServer server : rig.servers()) {
                letPass(rig, 15);
                rig.simulation().network().isolate(server.machine());
                letPass(rig, 20);
                rig.simulation().network().heal();
            }
        }
    },

    /** Every server is suspended at once, as on a laptop, just after fresh readings. */
    SUSPENDS(Duration.ofMinutes(1), new Event.Surge(0, 20, 60_000)) {
        @Override
        void perform(Rig rig) {
            for (int seconds = 2; seconds <= 8; seconds += 3) {
                letPass(rig, 7);
                rig.servers().forEach(server -> server.machine().suspend());
                letPass(rig, seconds);
                rig.servers().forEach(SimServer::resume);
            }
        }
    },

    /** Sensors change shards, unknown to replicas that are cut off from their groups but not from other shards. */
    MOVES_BEHIND_CUTS(Duration.ofMinutes(1), new Event.Surge(0, 40, 60_000), new Event.Move(5_000, 200, 20_000)) {
        @Override
        int servers() {
            return 6;
        }

        @Override
        void perform(Rig rig) {
            letPass(rig, 1);
            for (SimServer other : rig.servers().subList(1, 4)) {
                rig.simulation()
                        .network()
                        .cut(other.machine(), rig.servers().getFirst().machine());
                rig.simulation().network().cut(rig.servers().getFirst().machine(), other.machine());
            }
            letPass(rig, 50);
            rig.simulation().network().heal();
        }
    },

    /** All power fails while writes are being acknowledged. One disk that keeps an unsynced write saves it, so it recurs. */
    BLACKOUT(
            Duration.ofMinutes(2),
            LongStream.range(0, 6)
                    .mapToObj(blackout -> new Event.Move(10_000 + 15_000 * blackout, 40, 5_000))
                    .toArray(Event[]::new)) {
        @Override
        void perform(Rig rig) {
            for (int blackout = 0; blackout < 6; blackout++) {
                letPass(rig, 10);
                rig.servers().forEach(server -> server.machine().disk().slow(Duration.ofSeconds(1)));
                letPass(rig, 5);
                for (SimServer server : rig.servers()) {
                    server.machine().losePower();
                    server.crash();
                    server.machine().disk().slow(SimDisk.USUAL_SYNC);
                    server.start();
                }
            }
        }
    },

    /** Two servers acknowledge writes and die. One returns with an old disk, beside the third, which missed them. */
    OLD_DISK_BESIDE_A_LAGGARD(Duration.ofMinutes(2), new Event.Move(10_000, 100, 5_000)) {
        @Override
        void perform(Rig rig) {
            SimServer current = rig.servers().get(0);
            SimServer forgetful = rig.servers().get(1);
            SimServer laggard = rig.servers().get(2);
            letPass(rig, 2);
            laggard.crash();
            SimDisk.Image oldDisk = forgetful.machine().disk().copy();
            letPass(rig, 23);
            current.crash();
            forgetful.crash();
            forgetful.machine().disk().restore(oldDisk);
            forgetful.start();
            laggard.start();
            letPass(rig, 25);
            current.start();
        }
    };

    private static final int TAIL_BYTES = 1 << 20;

    private final Duration duration;

    @SuppressWarnings("ImmutableEnumChecker") // An unmodifiable list of records.
    private final List<Event> events;

    Drill(Duration duration, Event... events) {
        this.duration = duration;
        this.events = List.of(events);
    }

    @Override
    public Map<String, Long> get() {
        Replay replay = BurnTown.replay(
                dress(BurnTown.scenario(1, duration.toMillis()).withEvents(events)), servers(), TAIL_BYTES);
        try (Oracles oracles = new Oracles(replay, new SplittableRandom(1), () -> false, false)) {
            replay.setUp();
            if (this == WATCHES) {
                Watchers.start(replay, new SplittableRandom(1));
                replay.judge()
                        .fault(new FaultLog.Entry(
                                "cut-off", "each server", replay.timeline().unixMillis(15_000), Long.MAX_VALUE / 2));
            }
            CompletableFuture<List<Write>> writes = replay.play(null);
            perform(replay.rig(), oracles.editor());
            Map<String, Long> violations = new TreeMap<>(Map.of("replicas", 0L, "log", 0L));
            oracles.audit(replay.client().await(writes))
                    .promises()
                    .byName()
                    .forEach((promise, verdict) -> violations.put(promise, verdict.violations()));
            oracles.failures()
                    .forEach(failure -> violations.merge(failure.substring(0, failure.indexOf(':')), 1L, Long::sum));
            return violations;
        }
    }

    int servers() {
        return 3;
    }

    Scenario dress(Scenario town) {
        return town;
    }

    /** Injects the drill's faults, letting time pass between them. */
    void perform(Rig rig) {}

    void perform(Rig rig, Editor editor) {
        perform(rig);
    }

    static void letPass(Rig rig, int seconds) {
        rig.simulation().runFor(Duration.ofSeconds(seconds));
    }
}

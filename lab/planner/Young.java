package org.harbinger.lab.replay;

import java.nio.file.*;
import java.time.Duration;
import java.util.*;
import org.harbinger.api.Purpose;
import org.harbinger.core.forecast.model.Fitter;
import org.harbinger.field.scenario.Scenario;
import org.harbinger.field.trace.Traces;
import org.harbinger.field.world.*;
import org.harbinger.lab.evidence.*;
import org.harbinger.lab.load.*;
import org.harbinger.lab.report.*;
import org.harbinger.lab.traffic.Traffic;

/**
 * Replays a city from the moment of loading, with history up to then, as a trial has. It prints each minute's contacts and waits.
 * Arguments: scenario, traces, seed, minutes, output folder, model cache.
 */
public final class Young {
    public static void main(String[] args) throws Exception {
        int minutes = Integer.parseInt(args[3]);
        Scenario scenario = Scenario.read(Path.of(args[0])).overridden(Long.parseLong(args[2]), minutes + "m");
        World world = World.of(scenario, Traces.load(scenario, Path.of(args[1])));
        world.truth().endHistoryAt(0);
        City city = world.city();
        int kinds = scenario.kinds().size();
        census(world);
        Timeline timeline = Timeline.virtual(scenario);
        ModelCache models = new ModelCache(world, timeline, Fitter.Effort.QUICK, Path.of(args[5]));
        Replay.Setup setup = Replay.Setup.production(1, Duration.ZERO, 0.1).sizedFor(scenario);
        Replay replay = new Replay(world, models, setup);
        int[] misses = new int[city.sensors()];
        // All, silent, after a miss; then all and silent by kind.
        int[] count = new int[3 + 2 * kinds];
        replay.judge().onContact(contact -> {
            int sensor = contact.sensor();
            int silent = Double.isNaN(world.truth().value(sensor, timeline.scenarioMillis(contact.timeMillis()))) ? 1 : 0;
            count[0]++;
            count[1] += silent;
            count[2] += misses[sensor] > 0 ? 1 : 0;
            count[3 + 2 * city.kind(sensor)]++;
            count[4 + 2 * city.kind(sensor)] += silent;
            misses[sensor] = contact.answered() ? 0 : misses[sensor] + 1;
        });
        replay.setUp();
        System.out.println("contacts while loading: " + count[0]);
        Arrays.fill(count, 0);
        List<Integer> waits = new ArrayList<>();
        Witness witness = new Witness() {
            @Override
            public void outcome(Outcome outcome) {
                replay.judge().outcome(outcome);
                if (outcome.waitMillis() > 0) {
                    waits.add(outcome.latencyMicros() / 1000);
                }
            }

            @Override
            public void exchange(QueryRecord exchange) {
                replay.judge().exchange(exchange);
            }
        };
        Schedule schedule = new Schedule(replay.client(), timeline);
        long[] before = new long[Purpose.values().length];
        for (int minute = 1; minute <= minutes; minute++) {
            int at = minute;
            schedule.at(minute * 60_000L).thenRun(() -> {
                int[] waited = waits.stream().filter(ms -> ms >= 60).mapToInt(ms -> ms).sorted().toArray();
                StringBuilder line = new StringBuilder("min %d contacts %d silent %d after_miss %d may_wait %d waited %d median %d |".formatted(
                        at, count[0], count[1], count[2], waits.size(), waited.length, waited.length == 0 ? 0 : waited[waited.length / 2]));
                for (int kind = 0; kind < kinds; kind++) {
                    line.append(" %s %d/%d".formatted(scenario.kinds().get(kind).substring(0, 4), count[4 + 2 * kind], count[3 + 2 * kind]));
                }
                line.append(" |");
                for (Purpose purpose : Purpose.values()) {
                    long now = replay.rig().servers().getFirst().contacts(purpose);
                    line.append(" %s %d".formatted(purpose.name().toLowerCase(Locale.ROOT), now - before[purpose.ordinal()]));
                    before[purpose.ordinal()] = now;
                }
                System.out.println(line);
                Arrays.fill(count, 0);
                waits.clear();
            });
        }
        long leftMillis = -timeline.scenarioMillis(replay.rig().simulation().nowMillis());
        Traffic traffic = Traffic.of(scenario, city, Math.max(0, leftMillis), setup.sampleShare());
        Report report = replay.audit(replay.client().await(Driver.play(world, schedule, traffic, models.models(), null, witness)));
        Files.createDirectories(Path.of(args[4]));
        System.out.print(replay.describe(new ReportFiles(report)).write(Path.of(args[4])));
        System.exit(0);
    }

    /** Why sensors are silent at the start, and what their history shows of it. */
    private static void census(World world) {
        City city = world.city();
        PolledHistory history = new PolledHistory();
        int[][] counts = new int[world.scenario().kinds().size()][8];
        for (int sensor = 0; sensor < city.initialSensors(); sensor++) {
            int[] count = counts[city.kind(sensor)];
            count[0]++;
            if (Double.isNaN(world.truth().value(sensor, 0))) {
                world.truth().history(sensor, history);
                count[world.truth().isDead(sensor) ? 1 : 2]++;
                long gapMillis = history.rows() == 0 ? Long.MAX_VALUE : -history.timeMillis(history.rows() - 1);
                count[history.rows() == 0 ? 3 : gapMillis > 12 * 3_600_000L ? 4 : gapMillis > 2 * 3_600_000L ? 5 : 6]++;
                count[7] += Double.isNaN(world.truth().value(sensor, 3_600_000)) ? 0 : 1;
            }
        }
        System.out.println("kind: sensors, dead, in a gap; of those: no history, silent over 12 h, over 2 h, less; back in an hour");
        for (int kind = 0; kind < counts.length; kind++) {
            System.out.println(world.scenario().kinds().get(kind) + " " + Arrays.toString(counts[kind]));
        }
    }
}

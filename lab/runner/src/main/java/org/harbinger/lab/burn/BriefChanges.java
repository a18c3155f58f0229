package org.harbinger.lab.burn;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.harbinger.api.Area;
import org.harbinger.api.Label;
import org.harbinger.api.Mode;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Rows;
import org.harbinger.api.Sensor;
import org.harbinger.api.WatchEvent;
import org.harbinger.client.Watch;
import org.harbinger.index.directory.Registry.BulkResult;
import org.harbinger.lab.replay.Replay;
import org.harbinger.lab.replay.SimServer;
import org.harbinger.sim.Simulation;

/**
 * Gauges outside the town that upload several readings at once, and apps that watch them. A watch that says all along that it is
 * complete must show every change of label in an upload that was saved. More gauges are registered meanwhile, so their shards split.
 */
final class BriefChanges {
    private static final String KIND = "river-gauge";
    private static final int UPLOADERS = 16;
    private static final int MOST_GAUGES = 600;
    private static final int MOST_EXAMPLES = 2;
    private static final double SPAN_DEGREES = 0.02;

    /** A client gives up on a silent server after 6 s. */
    private static final Duration UNTIL_JUDGED = Duration.ofSeconds(8);

    private enum Word {
        HIGH(Label.PREDICTED_MATCH),
        LOW(Label.REJECTED),
        CLOSED(Label.REJECTED),
        UNKNOWN(Label.UNCHECKED);

        final Label label;

        Word(Label label) {
            this.label = label;
        }
    }

    /** One app's watch, and what it has been told of each gauge since that began its upload. */
    private final class App {
        final Query query;
        final Watch watch;
        final Map<String, List<Label>> labels = new HashMap<>();
        final Map<String, Long> seqs = new HashMap<>();
        long completeSinceNanos = Long.MAX_VALUE;

        App(Area area) {
            query = Query.of(KIND, area, Range.atLeast(1.5), Mode.RELIABLE);
            watch = replay.client().watch(query, this::take);
        }

        private void take(WatchEvent event) {
            if (event instanceof WatchEvent.Snapshot snapshot) {
                note(snapshot.answer().rows());
            } else if (event instanceof WatchEvent.Change change) {
                note(change.rows());
                change.left().forEach(labels::remove);
            } else if (event instanceof WatchEvent.Status status && status.complete()) {
                completeSinceNanos = Math.min(completeSinceNanos, simulation.nowNanos());
            } else {
                completeSinceNanos = Long.MAX_VALUE;
            }
        }

        private void note(Rows rows) {
            for (int row = 0; row < rows.size(); row++) {
                labels.computeIfAbsent(rows.id(row), _ -> new ArrayList<>()).add(rows.label(row));
                long seq = rows.seq(row);
                if (seq != 0 && seqs.merge(rows.id(row), seq, Math::max) > seq) {
                    fail("the seq of " + rows.id(row) + " fell to " + seq);
                }
            }
        }
    }

    private final Replay replay;
    private final Simulation simulation;
    private final RandomGenerator random;
    private final List<App> apps = new ArrayList<>();
    private final List<String> failures = new ArrayList<>();
    private List<SimServer> servers = List.of();
    private int gauges = UPLOADERS;
    private int judged;

    BriefChanges(Replay replay, RandomGenerator random) {
        this.replay = replay;
        this.simulation = replay.rig().simulation();
        this.random = random;
    }

    void start() {
        var _ = replay.client().loop().repeat(1_000_000_000, this::followServers);
        IntStream.range(0, UPLOADERS).forEach(this::uploadLater);
    }

    /** Each begins with the name of what was broken, and a colon. */
    List<String> failures() {
        return judged > 0 ? failures : List.of("brief changes: no upload could be judged");
    }

    /** One app watches all the gauges. The others' areas are so small that a split can take them whole to another shard. */
    private void followServers() {
        if (servers.equals(replay.rig().servers()) || replay.rig().servers().isEmpty()) {
            return;
        }
        servers = List.copyOf(replay.rig().servers());
        apps.forEach(app -> app.watch.close());
        apps.clear();
        apps.add(new App(new Area.Box(0, 0, 2 * SPAN_DEGREES, 2 * SPAN_DEGREES)));
        for (Sensor gauge : List.of(gauge(1), gauge(2), gauge(3))) {
            apps.add(new App(new Area.Circle(gauge.lat(), gauge.lon(), 20)));
        }
    }

    private void uploadLater(int number) {
        simulation.after(Duration.ofMillis(random.nextLong(1, 2_000)), () -> {
            var _ = upload(number).whenComplete((_, _) -> uploadLater(number));
        });
    }

    private CompletableFuture<?> upload(int number) {
        Sensor gauge = gauge(number);
        List<Word> words = random.ints(random.nextInt(1, 4), 0, Word.values().length)
                .mapToObj(choice -> Word.values()[choice])
                .toList();
        List<PushedReading> lines = new ArrayList<>();
        words.forEach(word -> lines.add(lineOf(gauge.id(), word, lines.size())));
        lines.add(lineOf(gauge.id(), random.nextBoolean() ? Word.HIGH : Word.LOW, lines.size()));
        List<App> watching =
                apps.stream().filter(app -> app.labels.containsKey(gauge.id())).toList();
        watching.forEach(app ->
                app.labels.computeIfPresent(gauge.id(), (_, heard) -> new ArrayList<>(List.of(heard.getLast()))));
        long sentNanos = simulation.nowNanos();
        if (gauges < MOST_GAUGES && random.nextInt(10) == 0) {
            var _ = register(gauge(gauges++));
        }
        return replay.client().call(node -> node.registry().push(lines, "")).thenCompose(result -> {
            if (!result.refused().isEmpty()) {
                return register(gauge).thenRun(() -> {}); // It is new, or a disaster has lost it.
            }
            CompletableFuture<Void> done = new CompletableFuture<>();
            simulation.after(UNTIL_JUDGED, () -> {
                watching.stream()
                        .filter(app -> savedAll(result, words) && apps.contains(app))
                        .filter(app -> app.completeSinceNanos < sentNanos)
                        .forEach(app -> judge(gauge.id(), words, app.labels.getOrDefault(gauge.id(), List.of())));
                done.complete(null);
            });
            return done;
        });
    }

    private static boolean savedAll(BulkResult result, List<Word> words) {
        return result.unchanged() == words.stream().filter(Word.UNKNOWN::equals).count();
    }

    /** A server that is unsure of the time calls every reading unchecked. */
    private void judge(String id, List<Word> words, List<Label> heard) {
        judged++;
        int at = 0;
        for (Word word : words) {
            while (at < heard.size() && heard.get(at) != word.label && heard.get(at) != Label.UNCHECKED) {
                at++;
            }
        }
        if (at == heard.size()) {
            fail(id + " said " + words + " and then a value, but a complete watch showed " + heard);
        }
    }

    private void fail(String what) {
        if (failures.size() < MOST_EXAMPLES) {
            failures.add("brief changes: at " + simulation.nowMillis() + ", " + what);
        }
    }

    private PushedReading lineOf(String id, Word word, int place) {
        long takenMillis = simulation.nowMillis() - 50 + 10L * place;
        return switch (word) {
            case HIGH -> PushedReading.of(id, 2.5, takenMillis);
            case LOW -> PushedReading.of(id, 0.5, takenMillis);
            case CLOSED -> PushedReading.outOfService(id, takenMillis);
            case UNKNOWN -> PushedReading.unknown(id, takenMillis);
        };
    }

    private CompletableFuture<?> register(Sensor gauge) {
        return replay.client().call(node -> node.registry().put(gauge));
    }

    /** The multipliers scatter the gauges evenly. */
    private static Sensor gauge(int number) {
        double lat = SPAN_DEGREES * (0.5 + number * 0.7549 % 1);
        double lon = SPAN_DEGREES * (0.5 + number * 0.5698 % 1);
        return new Sensor("gauge-" + number, KIND, "", lat, lon, "", 0, 0, false);
    }
}

import java.io.*;
import java.nio.file.*;
import java.util.*;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.harbinger.api.Purpose;
import org.harbinger.core.forecast.model.Fitter;
import org.harbinger.field.scenario.*;
import org.harbinger.field.trace.Traces;
import org.harbinger.field.world.*;
import org.harbinger.lab.baseline.Baselines;
import org.harbinger.lab.harness.*;
import org.harbinger.lab.load.*;
import org.harbinger.lab.report.ReportFiles;
import org.harbinger.lab.score.*;

/**
 * Runs one kind of a scenario on {@link OneShard}, and prints a line of JSON for each run. See README.md.
 *
 * <p>Arguments: traces, cache folder, and then any number of runs as SCENARIO:KIND:SEED:WARM_UP_MINUTES[:SOURCES].
 */
public final class Rig {
    record Contacts(List<Integer> byMinute) {}

    record Models(byte[] kind, List<byte[]> sensors) {}

    public static void main(String[] args) throws IOException {
        for (String run : Arrays.copyOfRange(args, 2, args.length)) {
            System.out.println(ReportFiles.JSON.writeValueAsString(run(Path.of(args[0]), Path.of(args[1]), run))
                    .replaceAll("\\n *", ""));
        }
    }

    private static Map<String, Object> run(Path traces, Path cache, String run) throws IOException {
        long startNanos = System.nanoTime();
        String[] parts = run.split(":");
        String kind = parts[1];
        Scenario scenario = Scenario.read(Path.of(parts[0]))
                .overridden(Long.parseLong(parts[2]), null)
                .only(List.of(kind));
        long warmUpMillis = 60_000 * Long.parseLong(parts[3]);
        Traces recorded = Traces.load(scenario, traces.toString().equals("generated") ? null : traces)
                .only(parts.length > 4 ? Traces.Part.valueOf(parts[4]) : Traces.Part.ALL);
        World world = worldOf(scenario, recorded, warmUpMillis);
        double share = Math.clamp(Double.parseDouble(System.getProperty("scored", "40")) / scenario.traffic().clients(), 0.05, 1);
        Path folder = Files.createDirectories(cache.resolve(run.replace('/', '_')));
        Models models = cached(folder.resolve("models"), Models.class, () -> fit(world));
        Score poll = cached(folder.resolve("poll" + share), Score.class,
                () -> new Baselines(new Harness(world, share), null).poll(kind).score());
        OneShard[] shard = new OneShard[1];
        Result result = play(world, kind, models, share, warmUpMillis, shard);
        Map<String, Object> line = new LinkedHashMap<>();
        line.put("run", run);
        line.put("contacts", result.perSensorHour());
        line.put("sensors", world.city().initialSensors());
        line.put("by_minute", result.costs().get(kind).contacts().byMinute());
        Map<Purpose, int[]> byPurpose = new EnumMap<>(Purpose.class);
        for (Purpose purpose : Purpose.values()) {
            byPurpose.put(purpose, Arrays.stream(shard[0].reads).mapToInt(reads -> reads[purpose.ordinal()]).toArray());
        }
        line.put("by_purpose", byPurpose);
        line.put("limits", Gates.of(result.score(), poll).limits());
        line.put("score", result.score());
        line.put("poll", poll);
        for (Event.Storm storm : scenario.events(Event.Storm.class)) {
            line.put("storm_sensors", storm.sensors());
            line.put("settled", Gates.slices(Slice.Part.SETTLED_STORM, result.score(), poll));
            // A change to the handling of storms hardly moves a calm run, so the first one made is kept.
            line.put("twin", cached(folder.resolve("twin"), Contacts.class, () -> {
                World calm = worldOf(scenario.withEvents(List.of()), recorded, warmUpMillis);
                return new Contacts(play(calm, kind, models, 0.001, warmUpMillis, new OneShard[1])
                        .costs().get(kind).contacts().byMinute());
            }).byMinute());
        }
        line.put("seconds", (System.nanoTime() - startNanos) / 1e9);
        return line;
    }

    private static World worldOf(Scenario scenario, Traces traces, long warmUpMillis) {
        World world = World.of(scenario, traces);
        world.truth().endHistoryAt(-warmUpMillis);
        return world;
    }

    private static Models fit(World world) {
        CityModels models = CityModels.train(world, Timeline.virtual(world.scenario()), Fitter.Effort.valueOf(System.getProperty("effort", "QUICK")));
        return new Models(
                models.kindModel(0),
                IntStream.range(0, world.city().initialSensors()).mapToObj(sensor -> models.fit(sensor).bytes()).toList());
    }

    private static Result play(World world, String kind, Models models, double share, long warmUpMillis, OneShard[] made) {
        int minutes = (int) (world.scenario().durationMillis() / 60_000);
        return new Harness(world, share, warmUpMillis, false).run(kind, around -> made[0] = new OneShard(
                around, models.kind(), sensor -> models.sensors().get(world.city().sensorOf(sensor.id())), minutes));
    }

    private static <T> T cached(Path file, Class<T> type, Supplier<T> make) throws IOException {
        if (!Files.exists(file)) {
            Path draft = Files.createTempFile(file.getParent(), "draft", "");
            ReportFiles.JSON.writeValue(draft, make.get());
            Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
        }
        return ReportFiles.JSON.readValue(file, type);
    }
}

package org.harbinger.lab.load;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.harbinger.core.forecast.model.Fitter;
import org.harbinger.field.world.Timeline;
import org.harbinger.field.world.World;
import org.harbinger.lab.evidence.LogFile;
import org.harbinger.lab.load.ClusterUnderTest.Model;
import org.jspecify.annotations.Nullable;

/**
 * A city's fitted models, kept in a folder between runs if one is given.
 *
 * <p>Entries go by a fingerprint: the result of a tiny fit. It changes with the city, the traces, the dates and the
 * fitter's code, so a stale entry is never used.
 */
public final class ModelCache {
    private static final String FORMAT = "harbinger models 1";
    private static final int FINGERPRINT_SENSORS = 4;

    private final World world;
    private final @Nullable Path folder;
    private final CityModels models;

    /** Trains the kinds' models, unless the cache has them. */
    public ModelCache(World world, Timeline timeline, Fitter.Effort effort, @Nullable Path cache) {
        this.world = world;
        folder = cache == null ? null : cache.resolve(fingerprint(world, timeline, effort));
        models = CityModels.of(world, timeline, cached("kinds", () -> {
            CityModels trained = CityModels.train(world, timeline, effort);
            return kinds(world).mapToObj(trained::kindModel).toList();
        }));
    }

    public CityModels models() {
        return models;
    }

    /** The models of the sensors from {@code from} up to {@code to}. */
    List<Model> batch(int from, int to) {
        List<byte[]> bytes = cached(
                from + "-" + to,
                () -> models.fit(from, to).stream().map(Model::bytes).toList());
        return IntStream.range(from, to)
                .mapToObj(sensor -> new Model(world.city().id(sensor), bytes.get(sensor - from)))
                .toList();
    }

    private List<byte[]> cached(String name, Supplier<List<byte[]>> fit) {
        if (folder == null) {
            return fit.get();
        }
        Path file = folder.resolve(name + ".gz");
        try {
            if (Files.exists(file)) {
                return read(file);
            }
            List<byte[]> fitted = fit.get();
            Path draft = Files.createTempFile(Files.createDirectories(folder), name, ".part");
            write(draft, fitted);
            Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
            return fitted;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void write(Path file, List<byte[]> entries) throws IOException {
        try (var out = LogFile.create(file, FORMAT)) {
            for (byte[] entry : entries) {
                out.writeBoolean(true);
                out.writeInt(entry.length);
                out.write(entry);
            }
        }
    }

    private static List<byte[]> read(Path file) throws IOException {
        List<byte[]> entries = new ArrayList<>();
        try (var in = LogFile.open(file, FORMAT)) {
            while (in.read() > 0) {
                entries.add(in.readNBytes(in.readInt()));
            }
        }
        return entries;
    }

    private static String fingerprint(World world, Timeline timeline, Fitter.Effort effort) {
        CityModels tiny = CityModels.train(world, timeline, Fitter.Effort.QUICK, FINGERPRINT_SENSORS);
        int sensors = world.city().initialSensors();
        long hash = kinds(world)
                .mapToLong(kind -> Arrays.hashCode(tiny.kindModel(kind)))
                .reduce(0, (sum, next) -> 1_000_003 * sum + next);
        for (Model model : tiny.fit(Math.max(0, sensors - 100), sensors)) {
            hash = 1_000_003 * hash + Arrays.hashCode(model.bytes());
        }
        return "%d-%s-%016x".formatted(sensors, effort, hash);
    }

    private static IntStream kinds(World world) {
        return IntStream.range(0, world.scenario().kinds().size());
    }
}

package org.harbinger.cli.warmup;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.harbinger.api.Area;
import org.harbinger.api.Expected;
import org.harbinger.api.Kind;
import org.harbinger.api.Sensor;
import org.harbinger.core.forecast.model.Fitter;
import org.harbinger.core.forecast.model.History;
import org.harbinger.index.IndexNode;
import org.harbinger.index.directory.Registry;
import org.harbinger.protocol.Radio;
import org.harbinger.runtime.Loop;

/**
 * The made-up sensors of a {@link SandboxCluster}. The compiler leaves out every branch that it has not seen taken, and starts again
 * when one is. So these are as varied as real ones: some have no model, an old one or a name, and some are silent or out of service.
 */
final class SandboxCity {
    static final String GATEWAY = "sandbox";
    static final List<Kind> KINDS = List.of(Kind.PARKING_BAY, Kind.BIKE_DOCK, Kind.AIR_MONITOR);
    /** Each kind has two shards. */
    static final int SHARD_SENSORS = 600;

    private static final int SENSORS = 2 * SHARD_SENSORS * KINDS.size();
    private static final double SPREAD_DEGREES = 0.02;
    private static final int DOCK_CAPACITY = 20;
    /** Sensors whose numbers differ by this many share their values, and so one fitted model. */
    private static final int HISTORIES = 16 * KINDS.size();

    private static final long SAMPLE_MILLIS = 300_000;
    private static final int HISTORY_SAMPLES = 600;

    private SandboxCity() {}

    static Area.Point place(RandomGenerator random) {
        return new Area.Point(random.nextGaussian(51.5, SPREAD_DEGREES), random.nextGaussian(0, SPREAD_DEGREES));
    }

    /** Registers the sensors, and uploads their models. */
    static CompletableFuture<?> load(IndexNode node) {
        RandomGenerator random = new SplittableRandom(1);
        List<Sensor> sensors = IntStream.range(0, SENSORS)
                .mapToObj(number -> sensor(number, place(random)))
                .toList();
        List<ByteString> models = IntStream.range(0, HISTORIES)
                .mapToObj(number -> model(number, System.currentTimeMillis() - ageMillis(number)))
                .toList();
        List<CompletableFuture<?>> loads = new ArrayList<>();
        for (Kind kind : KINDS) {
            List<Sensor> ofKind = sensors.stream()
                    .filter(sensor -> sensor.kind().equals(kind.name()))
                    .toList();
            List<Registry.ModelUpload> uploads = ofKind.stream()
                    .filter(_ -> random.nextInt(20) > 0)
                    .map(sensor -> new Registry.ModelUpload(sensor.id(), models.get(numberOf(sensor.id()) % HISTORIES)))
                    .toList();
            Expected expected = new Expected(
                    ofKind.size(),
                    ofKind.stream().map(Sensor::lat).toList(),
                    ofKind.stream().map(Sensor::lon).toList());
            loads.add(node.admin()
                    .expect(kind.name(), expected)
                    .thenCompose(_ -> node.registry().putAll(ofKind))
                    .thenCompose(_ -> node.registry().putModels(uploads)));
        }
        return CompletableFuture.allOf(loads.toArray(CompletableFuture[]::new));
    }

    /** Answers for the sensors, on {@code loop}. */
    static Radio radio(Loop loop) {
        RandomGenerator random = new SplittableRandom(1);
        return new Radio() {
            @Override
            public boolean reaches(String sensor) {
                return true;
            }

            @Override
            public void transmit(String sensor, long seq, Consumer<Reply> done) {
                Reply reply = switch (random.nextInt(50)) {
                    case 0, 1 -> Reply.NONE;
                    case 2 -> Reply.OUT_OF_SERVICE;
                    default -> Reply.fresh(value(numberOf(sensor), System.currentTimeMillis()));
                };
                loop.schedule(random.nextLong(100_000_000), () -> done.accept(reply));
            }
        };
    }

    private static Sensor sensor(int number, Area.Point place) {
        Kind kind = kindOf(number);
        return new Sensor(
                kind.name() + "-" + number,
                kind.name(),
                GATEWAY,
                place.lat(),
                place.lon(),
                number % 50 == 0 ? "Street " + number : "",
                kind.equals(Kind.BIKE_DOCK) ? DOCK_CAPACITY : 0,
                Sensor.MAX_READS_PER_HOUR,
                false);
    }

    /** From a second to ten hours. */
    private static long ageMillis(int history) {
        return Math.round(1_000 * Math.pow(1.25, history));
    }

    private static ByteString model(int number, long endMillis) {
        long[] timesMillis = new long[HISTORY_SAMPLES];
        double[] values = new double[HISTORY_SAMPLES];
        Arrays.setAll(timesMillis, i -> endMillis - (HISTORY_SAMPLES - 1 - i) * SAMPLE_MILLIS);
        Arrays.setAll(values, i -> value(number, timesMillis[i]));
        Fitter untrained = Fitter.train(kindOf(number), List.of(), Fitter.Effort.QUICK, 0);
        return ByteString.copyFrom(untrained.fitSensor(History.ofSamples(timesMillis, values)));
    }

    /** Each history is a wave, with a period from half an hour to a day. */
    private static double value(int number, long atMillis) {
        double level = (1 + Math.sin((double) atMillis / SAMPLE_MILLIS / (1 + number % HISTORIES))) / 2;
        return switch (kindOf(number).family()) {
            case TWO_STATE -> Math.rint(level);
            case COUNT -> Math.rint(level * DOCK_CAPACITY);
            case CONTINUOUS -> Math.rint(level * 300) / 10;
        };
    }

    private static Kind kindOf(int number) {
        return KINDS.get(number % KINDS.size());
    }

    private static int numberOf(String id) {
        return Integer.parseInt(id.substring(id.lastIndexOf('-') + 1));
    }
}

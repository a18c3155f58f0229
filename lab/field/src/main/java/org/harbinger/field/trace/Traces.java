package org.harbinger.field.trace;

import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.harbinger.field.scenario.Scenario;
import org.jspecify.annotations.Nullable;

/**
 * The source sensors for each of a scenario's kinds, in the order of {@link Scenario#kinds()}.
 *
 * @param recorded false if the traces were generated, which every report must say
 */
public record Traces(List<OfKind> kinds, boolean recorded) {

    public record OfKind(String kind, Nature nature, List<Trace> sources) {}

    /** Which source sensors to replay. Every third one is held out, so that what was tuned can be tried on others. */
    public enum Part {
        ALL,
        TUNING,
        HELD_OUT;

        private boolean includes(int source) {
            return this == ALL || (source % 3 == 2) == (this == HELD_OUT);
        }
    }

    /**
     * Reads every set under {@code folder/KIND/} for each of the scenario's kinds, or generates traces from its seed if
     * the folder is null.
     *
     * @throws IllegalArgumentException naming the file and what is wrong with it
     */
    public static Traces load(Scenario scenario, @Nullable Path folder) {
        List<OfKind> kinds = scenario.kinds().stream()
                .map(kind -> ofKind(
                        kind,
                        folder == null
                                ? TraceGenerator.generate(kind, scenario.seed())
                                : TraceReader.read(folder, kind)))
                .toList();
        return new Traces(kinds, folder != null);
    }

    public Traces only(Part part) {
        return new Traces(kinds.stream().map(kind -> only(kind, part)).toList(), recorded);
    }

    private static OfKind only(OfKind all, Part part) {
        List<Trace> sources = IntStream.range(0, all.sources().size())
                .filter(part::includes)
                .mapToObj(all.sources()::get)
                .toList();
        if (sources.isEmpty()) {
            throw new IllegalArgumentException(all.kind() + " has too few source sensors to hold any out");
        }
        return new OfKind(all.kind(), all.nature(), sources);
    }

    private static OfKind ofKind(String kind, List<Trace> sources) {
        Nature nature = switch (kind) {
            case "parking-bay" -> Nature.TWO_STATE;
            case "bike-dock" -> Nature.COUNT;
            case "air-monitor" -> Nature.CONCENTRATION;
            case "river-gauge" -> Nature.LEVEL;
            default ->
                sources.stream()
                        .map(Trace::nature)
                        .max(Comparator.naturalOrder())
                        .orElseThrow();
        };
        return new OfKind(kind, nature, sources);
    }
}

package org.harbinger.lab.stress;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.harbinger.api.Refusal;
import org.harbinger.lab.report.ReportFiles;
import org.harbinger.lab.score.Gates;
import org.harbinger.lab.score.Limit;
import org.harbinger.lab.score.Score;
import org.harbinger.lab.score.Share;
import org.harbinger.lab.score.Slice;
import tools.jackson.databind.node.ObjectNode;

/**
 * The verdict on a scenario over several seeds. Each seed must keep the promises and pass the gates and targets by
 * itself, but for two that chance would decide in one run. {@code tails} is judged on the seeds together. The hours of
 * {@code slices} are judged against the mean of each seed's pollers, and one kind-hour in all may fail by a tenth.
 */
public final class FiveSeeds {
    public static final int COUNT = 5;

    private static final int COMMIT_DIGITS = 7;
    private static final int MOST_FAILED_HOURS = 1;
    private static final double MOST_HOUR_STRAIN = 1.1;

    /**
     * One seed's run.
     *
     * @param failures why its promises are not shown to be kept
     * @param polls the reference poller first
     */
    public record Seed(
            long seed,
            double contacts,
            Map<String, Double> contactsByKind,
            List<String> failures,
            List<Limit> targets,
            Score score,
            List<Score> polls) {
        /** The worst figure of each kind-hour. */
        private Collection<Limit> hoursAgainst(Score poll) {
            Map<String, Limit> worst = new LinkedHashMap<>();
            Gates.slices(Slice.Part.HOUR, score, poll)
                    .forEach(limit -> worst.merge(
                            limit.subject(),
                            named(limit),
                            (one, other) ->
                                    !one.judged() || (other.judged() && one.strain() >= other.strain()) ? one : other));
            return worst.values();
        }

        private Limit named(Limit limit) {
            return new Limit(
                    "seed " + seed + " " + limit.subject(),
                    limit.figure(),
                    limit.value(),
                    limit.allowed(),
                    limit.judged());
        }
    }

    private final List<Seed> seeds;
    private final List<Limit> hours;
    private final List<Limit> failedHours;
    private final Gates gates;

    public FiveSeeds(List<Seed> seeds) {
        this.seeds = seeds;
        hours = seeds.stream()
                .flatMap(seed -> seed
                        .hoursAgainst(seed.polls().stream().reduce(Score::plus).orElseThrow())
                        .stream())
                .toList();
        failedHours = hours.stream().filter(hour -> !hour.met()).toList();
        Map<String, List<Limit>> limits = new LinkedHashMap<>();
        Map<String, Share> tails = new TreeMap<>();
        for (Seed seed : seeds) {
            Score poll = seed.polls().getFirst();
            Gates.of(seed.score(), poll)
                    .limits()
                    .forEach((gate, own) -> limits.computeIfAbsent(gate, _ -> new ArrayList<>())
                            .addAll((gate.equals("slices") ? Gates.slicesOtherThanHours(seed.score(), poll) : own)
                                    .stream().map(seed::named).toList()));
            seed.score().kinds().forEach((kind, score) -> tails.merge(kind, score.tail(), Share::plus));
        }
        limits.put(
                "tails",
                tails.entrySet().stream()
                        .map(kind -> Gates.tail(kind.getKey(), kind.getValue()))
                        .toList());
        limits.computeIfAbsent("slices", _ -> new ArrayList<>()).addAll(hourlyRule());
        gates = new Gates(limits);
    }

    /** The seeds of a commit, which nobody can choose. Any abbreviation of its hash gives the same. */
    public static List<Long> drawnFrom(String commit) {
        Refusal.require(
                commit.matches("\\p{XDigit}{" + COMMIT_DIGITS + ",64}"),
                "--commit",
                "must be a commit's hash, with seven digits or more");
        return new SplittableRandom(Long.parseLong(commit.substring(0, COMMIT_DIGITS), 16))
                .longs(1_000, 1_000_000)
                .distinct()
                .limit(COUNT)
                .boxed()
                .toList();
    }

    private List<Limit> hourlyRule() {
        boolean judged = !hours.isEmpty() && hours.stream().allMatch(Limit::judged) && seeds.size() == COUNT;
        return List.of(
                new Limit(
                        "over five seeds, the",
                        "number of failed kind-hours",
                        failedHours.size(),
                        MOST_FAILED_HOURS,
                        judged),
                new Limit(
                        "over five seeds, the",
                        "worst hour as a multiple of its allowance",
                        hours.stream().mapToDouble(Limit::strain).max().orElse(0),
                        MOST_HOUR_STRAIN,
                        judged));
    }

    public boolean passed() {
        return gates.allPass() && shortfalls().isEmpty();
    }

    /** The broken promises and missed targets. */
    private List<String> shortfalls() {
        return seeds.stream()
                .flatMap(seed -> Stream.concat(
                        seed.failures().stream().map(failure -> "seed " + seed.seed() + ": " + failure),
                        seed.targets().stream()
                                .filter(target -> !target.met())
                                .map(target -> seed.named(target).complaint())))
                .toList();
    }

    /** Writes {@code report.json} and {@code summary.txt}, and returns the summary. */
    public String write(String scenario, Path folder) throws IOException {
        Map<String, Double> byKind = new TreeMap<>();
        seeds.forEach(seed -> seed.contactsByKind()
                .forEach((kind, contacts) -> byKind.merge(kind, contacts / seeds.size(), Double::sum)));
        double mean = seeds.stream().mapToDouble(Seed::contacts).average().orElseThrow();
        ObjectNode json = ReportFiles.JSON
                .createObjectNode()
                .put("format", 1)
                .put("scenario", scenario)
                .put("passed", passed());
        json.putObject("contacts").put("per_sensor_hour", mean).putPOJO("per_sensor_hour_by_kind", byKind);
        json.putPOJO("gates", gates.passes())
                .putPOJO("gate_failures", gates.failures())
                .putPOJO("tails", gates.limits().get("tails"))
                .putPOJO("failures", shortfalls());
        json.putObject("hours").put("judged", hours.size()).putPOJO("failed", failedHours);
        StringBuilder text =
                new StringBuilder(String.format(Locale.ROOT, "%s, contacts a sensor-hour%n%-8s", scenario, "Seed"));
        byKind.keySet().forEach(kind -> text.append(String.format(Locale.ROOT, "%13s", kind)));
        text.append("         City  Hours failed against one poller\n");
        for (Seed seed : seeds) {
            long failed = seed.hoursAgainst(seed.polls().getFirst()).stream()
                    .filter(hour -> !hour.met())
                    .count();
            json.withArrayProperty("seeds")
                    .addObject()
                    .put("seed", seed.seed())
                    .put("per_sensor_hour", seed.contacts())
                    .put("hours_failed_against_one_poller", failed);
            text.append(row(Long.toString(seed.seed()), seed.contactsByKind(), seed.contacts()))
                    .append("  ")
                    .append(failed)
                    .append('\n');
        }
        text.append(row("Mean", byKind, mean)).append("\n\n");
        text.append(failedHours.size() + " of " + hours.size() + " kind-hours fail against the mean of the pollers.\n");
        failedHours.forEach(hour -> text.append("    ").append(hour.complaint()).append('\n'));
        text.append(gates.describe());
        shortfalls()
                .forEach(shortfall -> text.append("MISSED: ").append(shortfall).append('\n'));
        text.append(passed() ? "PASSED\n" : "NOT every promise, gate and target holds.\n");
        Files.writeString(folder.resolve("report.json"), ReportFiles.JSON.writeValueAsString(json) + "\n");
        Files.writeString(folder.resolve("summary.txt"), text);
        return text.toString();
    }

    private static String row(String name, Map<String, Double> byKind, double city) {
        return Stream.concat(byKind.values().stream(), Stream.of(city))
                .map(contacts -> String.format(Locale.ROOT, "%13.3f", contacts))
                .collect(Collectors.joining("", "%-8s".formatted(name), ""));
    }
}

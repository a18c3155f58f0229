package org.harbinger.field.scenario;

import java.nio.file.Path;
import java.time.LocalDate;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One workload, as described in lab/field/README.md. Times are scenario time: zero is when measuring starts.
 *
 * @param startOfWeekMillis the city's local time at zero, counted from Monday 00:00
 * @param events in order of time; some may lie beyond the duration
 */
public record Scenario(
        String name,
        long seed,
        long startOfWeekMillis,
        long historyMillis,
        long durationMillis,
        CitySpec city,
        RadioSpec radio,
        TrafficSpec traffic,
        List<Event> events) {

    /** How long a run on the virtual clock is under load before measuring starts. History ends where it begins. */
    public static final long WARM_UP_MILLIS = 3_600_000;

    /** The budget of a sensor whose battery is not weak. */
    public static final int FULL_READS_PER_HOUR = 30;

    /** Reads a file. An {@link IllegalArgumentException} names the file, the key and what is wrong with it. */
    public static Scenario read(Path file) {
        return ScenarioReader.read(file);
    }

    /** Like {@link #read}, for text in hand; {@code source} names it in errors. */
    public static Scenario parse(String yaml, String source) {
        return ScenarioReader.parse(yaml, source);
    }

    /** Applies {@code --seed} and {@code --duration} (such as "90s"); null keeps the scenario's own. */
    public Scenario overridden(@Nullable Long newSeed, @Nullable String newDuration) {
        long millis = newDuration == null ? durationMillis : Durations.parseMillis(newDuration);
        if (millis <= 0) {
            throw new IllegalArgumentException("the duration must be more than zero");
        }
        long chosenSeed = newSeed == null ? seed : newSeed;
        return new Scenario(name, chosenSeed, startOfWeekMillis, historyMillis, millis, city, radio, traffic, events);
    }

    public Scenario withTraffic(TrafficSpec other) {
        return new Scenario(name, seed, startOfWeekMillis, historyMillis, durationMillis, city, radio, other, events);
    }

    public Scenario withEvents(List<Event> others) {
        return new Scenario(name, seed, startOfWeekMillis, historyMillis, durationMillis, city, radio, traffic, others);
    }

    public Scenario withMaxAgeSeconds(int seconds) {
        return withCity(city.with(city.sensors(), city.mix(), city.uplinks(), city.devices(), OptionalInt.of(seconds)));
    }

    public Scenario withUplinks(UplinkSpec uplinks) {
        return withCity(city.with(city.sensors(), city.mix(), uplinks, city.devices(), city.maxAgeSeconds()));
    }

    public Scenario withDevices(DeviceSpec devices) {
        return withCity(city.with(city.sensors(), city.mix(), city.uplinks(), devices, city.maxAgeSeconds()));
    }

    /** Whether any sensor sends readings by itself. */
    public boolean hasUplinks() {
        return city.uplinks().share() > 0 || !city.devices().changes().shares().isEmpty();
    }

    private Scenario withCity(CitySpec other) {
        return new Scenario(
                name, seed, startOfWeekMillis, historyMillis, durationMillis, other, radio, traffic, events);
    }

    /** With only some lines of the mix, each at the rate that it had. At least one must be kept. */
    public Scenario withLines(Predicate<QuerySpec> kept) {
        List<QuerySpec> lines = traffic.queries().stream().filter(kept).toList();
        double share = lines.stream().mapToDouble(QuerySpec::share).sum()
                / traffic.queries().stream().mapToDouble(QuerySpec::share).sum();
        return withTraffic(
                new TrafficSpec(share * traffic.queriesPerSecond(), traffic.clients(), traffic.placeSkew(), lines));
    }

    /**
     * A city of only some kinds, each with as many sensors and queries as before, at the same places. Its sensors are drawn
     * anew and have the gateways to themselves, so it is for quick trials and not for results.
     */
    public Scenario only(List<String> kept) {
        if (!kinds().containsAll(kept) || traffic.queries().stream().noneMatch(line -> kept.contains(line.kind()))) {
            throw new IllegalArgumentException(
                    "the kinds must be among " + String.join(", ", kinds()) + ", and be asked about");
        }
        List<KindShare> mix =
                city.mix().stream().filter(kind -> kept.contains(kind.kind())).toList();
        double share = mix.stream().mapToDouble(KindShare::share).sum();
        IntUnaryOperator scaled = sensors -> Math.max(1, (int) Math.round(share * sensors));
        return withCity(city.with(
                        Math.max(city.gateways(), scaled.applyAsInt(city.sensors())),
                        mix.stream()
                                .map(kind -> new KindShare(kind.kind(), kind.share() / share))
                                .toList(),
                        city.uplinks(),
                        city.devices(),
                        city.maxAgeSeconds()))
                .withLines(line -> kept.contains(line.kind()))
                .withEvents(events.stream()
                        .filter(event -> !(event instanceof Event.Herd herd) || kept.contains(herd.kind()))
                        .map(event -> event instanceof Event.Storm storm
                                ? new Event.Storm(
                                        storm.atMillis(),
                                        scaled.applyAsInt(storm.sensors()),
                                        storm.overMillis(),
                                        storm.lastsMillis(),
                                        storm.reachesMillis())
                                : event)
                        .toList());
    }

    /** The events of one type, in order of time. */
    public <T extends Event> List<T> events(Class<T> type) {
        return events.stream().filter(type::isInstance).map(type::cast).toList();
    }

    /** The kinds' names. A kind's number, wherever one is used, is its position here. */
    public List<String> kinds() {
        return city.mix().stream().map(KindShare::kind).toList();
    }

    /** The lowest and highest edges that the mix asks of a kind; the count is zero if it asks nothing. */
    public DoubleSummaryStatistics askedEdges(String kind) {
        return traffic.queries().stream()
                .filter(line -> line.kind().equals(kind))
                .flatMap(line -> Stream.concat(line.min().stream(), line.max().stream()))
                .mapToDouble(Double::doubleValue)
                .summaryStatistics();
    }

    /**
     * The sensors, and what they are like.
     *
     * @param recordedDays for some kinds, the date of the recording on which measuring starts
     * @param places where queries are centred
     * @param maxAgeSeconds every kind's {@code max_age_s}, if not their own
     */
    public record CitySpec(
            int sensors,
            int gateways,
            double widthMeters,
            int centres,
            List<KindShare> mix,
            Likeness truth,
            Map<String, LocalDate> recordedDays,
            WeakBatteries weakBatteries,
            UplinkSpec uplinks,
            DeviceSpec devices,
            int places,
            OptionalInt maxAgeSeconds) {
        private CitySpec with(
                int newSensors,
                List<KindShare> newMix,
                UplinkSpec newUplinks,
                DeviceSpec newDevices,
                OptionalInt newMaxAge) {
            return new CitySpec(
                    newSensors,
                    gateways,
                    widthMeters,
                    centres,
                    newMix,
                    truth,
                    recordedDays,
                    weakBatteries,
                    newUplinks,
                    newDevices,
                    places,
                    newMaxAge);
        }
    }

    /** The share of the sensors that send their values by themselves, and how often. */
    public record UplinkSpec(double share, long everyMillis) {
        public static final UplinkSpec NONE = new UplinkSpec(0, 3_600_000);
    }

    /** Which sensors move alike. */
    public enum Likeness {
        /** Neighbours replay unrelated traces, and the copies of a continuous trace move within five minutes. */
        IN_STEP,
        /** No sensor's surprise says anything about another's. */
        INDEPENDENT,
        /** Neighbours replay sources that were neighbours, on the same day. */
        NEIGHBOURS
    }

    /** A share of the sensors has a lower budget. */
    public record WeakBatteries(double share, int readsPerHour) {}

    public record KindShare(String kind, double share) {}

    public record RadioSpec(
            double medianMillis, double p99Millis, double loss, double deadSensors, double gatewayReadsPerSecond) {}

    public record TrafficSpec(double queriesPerSecond, int clients, double placeSkew, List<QuerySpec> queries) {}

    /**
     * One line of the query mix. A query draws one value from each list. An empty list means no such bound, or the whole
     * city; an empty option means the API's default.
     *
     * @param mode "reliable", "top" or "count"
     * @param shape "polygon" or "route", drawn in place of the circle
     * @param points about how many points that shape has
     * @param leadSeconds how much later it asks about; empty for now
     * @param app the app that sends it, with a key of its own
     * @param ids how many sensors it names, in place of an area
     * @param hasOwnMin whether the lower end is each sensor's own level
     */
    public record QuerySpec(
            double share,
            String kind,
            List<Double> radiusMeters,
            List<Double> min,
            List<Double> max,
            String mode,
            OptionalInt limit,
            OptionalInt waitMillis,
            OptionalDouble confidence,
            OptionalInt maxAgeSeconds,
            OptionalDouble slackMeters,
            Optional<String> shape,
            OptionalInt points,
            List<Double> leadSeconds,
            Optional<String> app,
            OptionalInt ids,
            boolean hasOwnMin) {}
}

package org.harbinger.field.scenario;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;
import org.harbinger.field.scenario.Scenario.CitySpec;
import org.harbinger.field.scenario.Scenario.KindShare;
import org.harbinger.field.scenario.Scenario.Likeness;
import org.harbinger.field.scenario.Scenario.QuerySpec;
import org.harbinger.field.scenario.Scenario.RadioSpec;
import org.harbinger.field.scenario.Scenario.TrafficSpec;
import org.harbinger.field.scenario.Scenario.WeakBatteries;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** Turns YAML into a {@link Scenario}, refusing anything that it does not understand. */
final class ScenarioReader {
    private static final YAMLMapper YAML = YAMLMapper.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .build();
    private static final List<String> DAYS = List.of("Mon", "Tue", "Wed", "Thu", "Fri", "Sat", "Sun");
    private static final Pattern START =
            Pattern.compile("(" + String.join("|", DAYS) + ") ([01]?\\d|2[0-3]):([0-5]\\d)");
    private static final Pattern KIND = Pattern.compile("[a-z0-9][a-z0-9_-]{0,63}");
    private static final int MOST_SENSORS = 100_000_000;
    private static final int SENSORS_PER_PLACE = 200;
    private static final int MOST_KINDS = 100;
    private static final double MOST_METERS = 2_000_000;
    private static final double MOST_VALUE = 1e12;

    private ScenarioReader() {}

    static Scenario read(Path file) {
        if (!Files.isRegularFile(file)) {
            throw new IllegalArgumentException("there is no scenario file " + file);
        }
        try {
            return parse(Files.readString(file), file.toString());
        } catch (IOException e) {
            throw new IllegalArgumentException("cannot read " + file + " as UTF-8 text: " + e, e);
        }
    }

    static Scenario parse(String yaml, String source) {
        try {
            return scenario(new Section(YAML.readTree(yaml), ""));
        } catch (JacksonException e) {
            throw new IllegalArgumentException(source + " is not valid YAML: " + e.getOriginalMessage(), e);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(source + ": " + e.getMessage(), e);
        }
    }

    private static Scenario scenario(Section file) {
        file.allowing("name", "seed", "start", "history", "duration", "city", "radio", "traffic", "events");
        CitySpec city = city(file.section("city"));
        List<String> kinds = city.mix().stream().map(KindShare::kind).toList();
        List<Section> events = file.has("events") ? file.sections("events") : List.of();
        return new Scenario(
                file.text("name"),
                file.wholeNumber("seed"),
                startOfWeekMillis(file),
                file.millis("history"),
                file.positiveMillis("duration"),
                city,
                radio(file.section("radio")),
                traffic(file.section("traffic"), kinds),
                events.stream()
                        .map(event -> event(event, city.sensors(), kinds))
                        .sorted(Comparator.comparingLong(Event::atMillis))
                        .toList());
    }

    private static long startOfWeekMillis(Section file) {
        Matcher start = START.matcher(file.text("start"));
        if (!start.matches()) {
            throw file.error("start", "must be a weekday and a time, such as \"Tue 08:00\"");
        }
        long hours = DAYS.indexOf(start.group(1)) * 24L + Integer.parseInt(start.group(2));
        return (hours * 60 + Integer.parseInt(start.group(3))) * 60_000;
    }

    private static CitySpec city(Section city) {
        city.allowing(
                "sensors",
                "gateways",
                "width_km",
                "centres",
                "mix",
                "truth",
                "recorded_day",
                "weak_batteries",
                "uplinks",
                "changes",
                "sleepers",
                "daily_limits");
        Section mix = city.section("mix");
        List<KindShare> shares =
                mix.keys().stream().map(kind -> kindShare(mix, kind)).toList();
        requireWhole(city, "mix", shares.stream().mapToDouble(KindShare::share));
        if (shares.size() > MOST_KINDS) {
            throw city.error("mix", "may name at most " + MOST_KINDS + " kinds");
        }
        int sensors = city.count("sensors", 1, MOST_SENSORS);
        Likeness truth = city.has("truth") ? city.constant("truth", Likeness.values()) : Likeness.IN_STEP;
        if (city.has("recorded_day") && truth != Likeness.NEIGHBOURS) {
            throw city.error("recorded_day", "needs truth: neighbours");
        }
        return new CitySpec(
                sensors,
                city.count("gateways", 1, sensors),
                city.number("width_km", 0.01, MOST_METERS / 1000) * 1000,
                city.count("centres", 1, 100_000),
                shares,
                truth,
                byKind(city, "recorded_day", mix.keys(), Section::date),
                weakBatteries(city),
                uplinks(city),
                new DeviceSpec(changes(city, mix.keys()), sleepers(city), dailyLimits(city)),
                Math.ceilDiv(sensors, SENSORS_PER_PLACE),
                OptionalInt.empty());
    }

    private static <T> Map<String, T> byKind(
            Section city, String key, List<String> kinds, BiFunction<Section, String, T> value) {
        Map<String, T> values = new TreeMap<>();
        if (city.has(key)) {
            Section section = city.section(key).allowing(kinds.toArray(String[]::new));
            section.keys().forEach(kind -> values.put(kind, value.apply(section, kind)));
        }
        return Collections.unmodifiableMap(values);
    }

    private static Scenario.UplinkSpec uplinks(Section city) {
        if (!city.has("uplinks")) {
            return Scenario.UplinkSpec.NONE;
        }
        Section uplinks = city.section("uplinks").allowing("share", "every");
        long everyMillis = uplinks.positiveMillis("every");
        if (everyMillis < 1_000 || everyMillis > 86_400_000) {
            throw uplinks.error("every", "must be from 1s to 1d");
        }
        return new Scenario.UplinkSpec(uplinks.number("share", 0, 1), everyMillis);
    }

    private static DeviceSpec.Changes changes(Section city, List<String> kinds) {
        if (!city.has("changes")) {
            return DeviceSpec.Changes.NONE;
        }
        Section changes = city.section("changes").allowing("share", "heartbeat", "outages");
        long heartbeatMillis = changes.positiveMillis("heartbeat");
        if (heartbeatMillis < 10_000 || heartbeatMillis > 86_400_000 || heartbeatMillis % 1_000 != 0) {
            throw changes.error("heartbeat", "must be whole seconds, from 10s to 1d");
        }
        Map<String, Double> shares = byKind(changes, "share", kinds, (shareOf, kind) -> shareOf.number(kind, 0, 1));
        if (!changes.has("outages")) {
            return new DeviceSpec.Changes(shares, heartbeatMillis, Long.MAX_VALUE, 0);
        }
        Section outages = changes.section("outages").allowing("every", "lasts");
        if (outages.positiveMillis("lasts") >= outages.positiveMillis("every")) {
            throw outages.error("lasts", "must be shorter than every");
        }
        return new DeviceSpec.Changes(shares, heartbeatMillis, outages.millis("every"), outages.millis("lasts"));
    }

    private static DeviceSpec.Sleepers sleepers(Section city) {
        if (!city.has("sleepers")) {
            return DeviceSpec.Sleepers.NONE;
        }
        Section sleepers = city.section("sleepers").allowing("share", "every", "awake");
        if (sleepers.positiveMillis("awake") >= sleepers.positiveMillis("every")
                || sleepers.millis("every") > 86_400_000) {
            throw sleepers.error("every", "must be longer than awake, and at most 1d");
        }
        return new DeviceSpec.Sleepers(
                sleepers.number("share", 0, 1), sleepers.millis("every"), sleepers.millis("awake"));
    }

    private static DeviceSpec.DailyLimits dailyLimits(Section city) {
        if (!city.has("daily_limits")) {
            return DeviceSpec.DailyLimits.NONE;
        }
        Section limits = city.section("daily_limits").allowing("share", "reads_per_day");
        return new DeviceSpec.DailyLimits(
                limits.number("share", 0, 1), limits.count("reads_per_day", 1, 24 * Scenario.FULL_READS_PER_HOUR));
    }

    private static WeakBatteries weakBatteries(Section city) {
        if (!city.has("weak_batteries")) {
            return new WeakBatteries(0, Scenario.FULL_READS_PER_HOUR);
        }
        Section weak = city.section("weak_batteries").allowing("share", "reads_per_hour");
        return new WeakBatteries(
                weak.number("share", 0, 1), weak.count("reads_per_hour", 0, Scenario.FULL_READS_PER_HOUR));
    }

    private static KindShare kindShare(Section mix, String kind) {
        if (!KIND.matcher(kind).matches()) {
            throw mix.error(kind, "is not a kind's name: use up to 64 lower-case letters, digits and dashes");
        }
        return new KindShare(kind, mix.number(kind, 0, 1));
    }

    private static RadioSpec radio(Section radio) {
        radio.allowing("median_ms", "p99_ms", "loss", "dead_sensors", "gateway_reads_per_s");
        double medianMillis = radio.number("median_ms", 0.001, 10_000);
        return new RadioSpec(
                medianMillis,
                radio.number("p99_ms", medianMillis, 10_000),
                radio.number("loss", 0, 1),
                radio.number("dead_sensors", 0, 1),
                radio.number("gateway_reads_per_s", 0.01, 1_000_000));
    }

    private static TrafficSpec traffic(Section traffic, List<String> kinds) {
        traffic.allowing("queries_per_s", "clients", "place_skew", "queries");
        List<QuerySpec> queries = traffic.sections("queries").stream()
                .map(query -> query(query, kinds))
                .toList();
        requireWhole(traffic, "queries", queries.stream().mapToDouble(QuerySpec::share));
        return new TrafficSpec(
                traffic.number("queries_per_s", 0, 10_000_000),
                traffic.count("clients", 1, 100_000_000),
                traffic.number("place_skew", 0, 10),
                queries);
    }

    private static QuerySpec query(Section query, List<String> kinds) {
        query.allowing(
                "share",
                "kind",
                "radius_m",
                "min",
                "max",
                "mode",
                "limit",
                "wait_ms",
                "confidence",
                "max_age_s",
                "slack_m",
                "shape",
                "points",
                "in_s",
                "app",
                "ids",
                "min_from");
        if (query.has("ids")
                && Stream.of("radius_m", "mode", "limit", "in_s", "min_from").anyMatch(query::has)) {
            throw query.error("ids", "cannot stand beside radius_m, mode, limit, in_s or min_from");
        }
        List<Double> min = query.numbers("min", -MOST_VALUE, MOST_VALUE);
        List<Double> max = query.numbers("max", -MOST_VALUE, MOST_VALUE);
        OptionalDouble highestMin =
                min.stream().mapToDouble(Double::doubleValue).max();
        OptionalDouble lowestMax = max.stream().mapToDouble(Double::doubleValue).min();
        boolean hasOwnMin = query.has("min_from")
                && !query.oneOf("min_from", List.of("level")).isEmpty();
        if (!hasOwnMin) {
            requireRange(query, highestMin, lowestMax);
        } else if (query.has("min") || query.has("max")) {
            throw query.error("min_from", "cannot stand beside min or max");
        }
        return new QuerySpec(
                query.number("share", 0, 1),
                query.oneOf("kind", kinds),
                query.numbers("radius_m", 1, MOST_METERS),
                min,
                max,
                query.has("mode")
                        ? query.oneOf("mode", List.of("reliable", "top", "any", "count", "groups"))
                        : "reliable",
                query.optionalCount("limit", 1, 10_000),
                query.optionalCount("wait_ms", 0, 4_000),
                query.optionalNumber("confidence", 0.5, 1),
                query.optionalCount("max_age_s", 1, 86_400),
                query.optionalNumber("slack_m", 0, MOST_METERS),
                query.has("shape") ? Optional.of(query.oneOf("shape", List.of("polygon", "route"))) : Optional.empty(),
                query.optionalCount("points", 12, 10_000),
                query.numbers("in_s", 0, 3_600),
                query.has("app") ? Optional.of(query.text("app")) : Optional.empty(),
                query.optionalCount("ids", 1, 1_000),
                hasOwnMin);
    }

    private static Event event(Section event, int sensors, List<String> kinds) {
        event.allowing("at", "storm", "jump", "herd", "surge", "register", "move", "reregister", "split", "fault");
        long at = event.millis("at");
        List<String> types =
                event.keys().stream().filter(key -> !key.equals("at")).toList();
        if (types.size() != 1) {
            throw event.error("at", "must stand beside exactly one event, not " + types);
        }
        Section body = event.section(types.getFirst());
        return switch (types.getFirst()) {
            case "storm" -> {
                body.allowing("sensors", "over", "lasts", "reaches");
                yield new Event.Storm(
                        at,
                        body.count("sensors", 1, sensors),
                        body.millis("over"),
                        body.positiveMillis("lasts"),
                        byKind(body, "reaches", kinds, Section::millis));
            }
            case "jump" -> {
                body.allowing("sensors", "over", "lasts");
                yield new Event.Jump(
                        at, body.count("sensors", 1, sensors), body.millis("over"), body.positiveMillis("lasts"));
            }
            case "surge" -> {
                body.allowing("times", "lasts");
                yield new Event.Surge(at, body.number("times", 0, 1_000), body.positiveMillis("lasts"));
            }
            case "register" -> new Event.Register(at, batchSize(body, MOST_SENSORS), body.millis("over"));
            case "move" -> new Event.Move(at, batchSize(body, sensors), body.millis("over"));
            case "reregister" -> new Event.Reregister(at, batchSize(body, sensors), body.millis("over"));
            case "split" -> new Event.Split(at, body.allowing("shards").count("shards", 1, 10_000));
            case "herd" -> herd(at, body, kinds);
            default -> fault(at, body);
        };
    }

    private static int batchSize(Section batch, int most) {
        return batch.allowing("sensors", "over").count("sensors", 1, most);
    }

    private static Event herd(long at, Section herd, List<String> kinds) {
        herd.allowing("queries", "over", "repeat_every", "lasts", "kind", "radius_m", "min", "max", "jitter_m");
        OptionalDouble min = herd.optionalNumber("min", -MOST_VALUE, MOST_VALUE);
        OptionalDouble max = herd.optionalNumber("max", -MOST_VALUE, MOST_VALUE);
        requireRange(herd, min, max);
        long overMillis = herd.positiveMillis("over");
        boolean repeats = herd.has("repeat_every") || herd.has("lasts");
        return new Event.Herd(
                at,
                herd.count("queries", 1, 10_000_000),
                overMillis,
                repeats ? herd.positiveMillis("repeat_every") : overMillis,
                repeats ? herd.positiveMillis("lasts") : overMillis,
                herd.oneOf("kind", kinds),
                herd.number("radius_m", 1, MOST_METERS),
                min,
                max,
                herd.optionalNumber("jitter_m", 0, MOST_METERS).orElse(0));
    }

    private static Event fault(long at, Section fault) {
        fault.allowing("do", "target", "lasts");
        return new Event.Fault(
                at,
                fault.constant("do", Event.Action.values()),
                fault.constant("target", Event.Target.values()),
                fault.has("lasts") ? OptionalLong.of(fault.millis("lasts")) : OptionalLong.empty());
    }

    private static void requireRange(Section section, OptionalDouble min, OptionalDouble max) {
        if (min.isEmpty() && max.isEmpty()) {
            throw section.error("min", "or max is needed");
        }
        if (min.orElse(-MOST_VALUE) > max.orElse(MOST_VALUE)) {
            throw section.error("min", "must not be above max");
        }
    }

    private static void requireWhole(Section section, String key, DoubleStream shares) {
        double sum = shares.sum();
        if (Math.abs(sum - 1) > 1e-6) {
            throw section.error(key, "has shares that add up to " + (float) sum + ", not 1");
        }
    }
}

package org.harbinger.api;

import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One search. Start from {@link #of} and change what differs from the defaults.
 *
 * @param waitMillis how long the query may wait for sensors
 * @param confidence accept a sensor as predicted at this probability; with 1, only verified ones match
 * @param rejectBelow reject a sensor under this probability; with 0, none is rejected
 * @param limit the matches wanted in {@link Mode#TOP} or {@link Mode#ANY}, or the page size in {@link Mode#RELIABLE}
 * @param cursor where the page starts, from {@link Answer#nextCursor}
 * @param maxAgeSeconds how old a sensor's last reading may be, for it to be predicted or rejected; null for the kind's
 * @param where only sensors with each of these attributes are in scope
 * @param slackMeters in those two modes, the app will take a match this much farther than the nearest, if that spares a read
 * @param later the time that the chances are for; null for now. Nothing is verified for a later time.
 * @param whereIn only sensors with one of the given values for each of these keys are in scope
 * @param makesDemand false if it must cause no read, now or later. It then never waits.
 * @param groupBy in {@link Mode#GROUPS}, the attribute whose values are the groups
 * @param atLeast how many matches are enough, in a group or in the whole scope of a count; 0 if no such chance is asked for
 * @param ownBounds the ends of the range that each sensor's attributes give. {@code range} must be open there.
 * @param sensors unless it is empty, the whole scope. See {@link #sensorsAsAsked}. {@code kind} may then be {@link #ANY_KIND}.
 */
public record Query(
        String kind,
        Area area,
        Range range,
        Mode mode,
        int waitMillis,
        double confidence,
        double rejectBelow,
        int limit,
        @Nullable String cursor,
        @Nullable Integer maxAgeSeconds,
        Projection projection,
        Attributes where,
        double slackMeters,
        @Nullable LaterTime later,
        Choices whereIn,
        boolean makesDemand,
        @Nullable String groupBy,
        int atLeast,
        OwnBounds ownBounds,
        List<AskedSensor> sensors) {
    public static final int DEFAULT_WAIT_MILLIS = 1000;
    public static final int MAX_WAIT_MILLIS = 4000;
    public static final double DEFAULT_CONFIDENCE = 0.9;
    public static final double DEFAULT_REJECT_BELOW = 0.1;
    public static final int DEFAULT_TOP_LIMIT = 10;
    public static final int MAX_LIMIT = 10_000;
    public static final int MAX_AT_LEAST = 100_000_000;
    public static final int MAX_SENSORS = 1_000;
    public static final String ANY_KIND = "";
    public static final int MAX_ANY_LIMIT = 1_000;
    public static final double DEFAULT_ANY_SLACK_METERS = 25;

    public Query {
        Refusal.require(waitMillis >= 0 && waitMillis <= MAX_WAIT_MILLIS, "wait_ms", "must be from 0 to 4000");
        Refusal.require(confidence > 0 && confidence <= 1, "confidence", "must be above 0 and at most 1");
        Refusal.require(
                rejectBelow >= 0 && rejectBelow <= confidence, "reject_below", "must be from 0 up to confidence");
        Refusal.require(limit >= 1 && limit <= MAX_LIMIT, "limit", "must be from 1 to 10000");
        Refusal.require(cursor == null || mode == Mode.RELIABLE, "cursor", "works only with mode=reliable");
        Refusal.require(slackMeters >= 0 && Double.isFinite(slackMeters), "slack_m", "must be 0 or more metres");
        Refusal.require(
                slackMeters == 0 || mode == Mode.ANY || (mode == Mode.TOP && area.hasDistances()),
                "slack_m",
                "works only with mode=any, or with mode=top in an area that is ranked by distance");
        Refusal.require(mode != Mode.ANY || limit <= MAX_ANY_LIMIT, "limit", "must be at most 1000 with mode=any");
        Refusal.require(
                later == null || confidence < 1,
                "confidence",
                "must be under 1 with in_s or at: no reading can verify a later time");
        if (maxAgeSeconds != null) {
            Kind.requireMaxAge(maxAgeSeconds);
        }
        if (!whereIn.isEmpty()) {
            for (String key : where.keySet()) {
                Refusal.require(
                        !whereIn.byKey().containsKey(key),
                        "where." + key + ".in",
                        "cannot be used together with where." + key);
            }
        }
        Refusal.require(groupBy == null || mode == Mode.GROUPS, "group_by", "works only with mode=groups");
        Refusal.require(groupBy == null || Attributes.allows(groupBy, ""), "group_by", "names no possible attribute");
        Refusal.require(atLeast >= 0 && atLeast <= MAX_AT_LEAST, "at_least", "must be from 1 to 100000000");
        Refusal.require(
                atLeast == 0 || mode == Mode.GROUPS || mode == Mode.COUNT,
                "at_least",
                "works only with mode=groups or mode=count");
        if (mode == Mode.GROUPS) {
            Refusal.require(
                    confidence < 1, "confidence", "must be under 1 with mode=groups; use mode=top to verify sensors");
            atLeast = Math.max(1, atLeast);
            // A group's best row may be a rejected one.
            projection = new Projection(projection.fieldBits(), true);
        }
        ownBounds.requireOpenIn(range);
        if (!sensors.isEmpty()) {
            sensors = List.copyOf(sensors);
            Refusal.require(area.isEverywhere(), "sensors", "cannot be used together with an area");
            Refusal.require(mode == Mode.RELIABLE, "mode", "must be reliable for a search by id");
            Refusal.require(
                    cursor == null && limit == MAX_LIMIT, "sensors", "come on one page, so take no limit or cursor");
            Refusal.require(where.isEmpty() && whereIn.isEmpty(), "where", "cannot be used together with sensors");
            requireAskable(sensors, confidence);
        }
        waitMillis = makesDemand ? waitMillis : 0;
    }

    public Query(
            String kind,
            Area area,
            Range range,
            Mode mode,
            int waitMillis,
            double confidence,
            double rejectBelow,
            int limit,
            @Nullable String cursor) {
        this(
                kind,
                area,
                range,
                mode,
                waitMillis,
                confidence,
                rejectBelow,
                limit,
                cursor,
                null,
                Projection.USUAL,
                Attributes.NONE,
                mode == Mode.ANY ? DEFAULT_ANY_SLACK_METERS : 0,
                null,
                Choices.NONE,
                true,
                null,
                0,
                OwnBounds.NONE,
                List.of());
    }

    private static void requireAskable(List<AskedSensor> sensors, double confidence) {
        Refusal.require(sensors.size() <= MAX_SENSORS, "sensors", "must hold at most 1000 sensors");
        Set<String> ids = new HashSet<>();
        for (AskedSensor sensor : sensors) {
            if (!ids.add(sensor.id())) {
                throw Refusal.invalid("sensors", "has the id '" + sensor.id() + "' twice");
            }
            Refusal.require(
                    sensor.later() == null || confidence < 1,
                    "confidence",
                    "must be under 1 with in_s or at: no reading can verify a later time");
        }
    }

    /** A search of some sensors of any kinds. The ids that no sensor has come back in {@link Extras#unknown}. */
    public static Query byId(List<AskedSensor> sensors) {
        return of(ANY_KIND, Area.EVERYWHERE, Range.UNBOUNDED, Mode.RELIABLE).withSensors(sensors);
    }

    /** Keeps to those of these sensors that are of its kind. */
    public Query withSensors(List<AskedSensor> sensors) {
        Refusal.require(!sensors.isEmpty(), "sensors", "must hold at least one sensor");
        return with(draft -> draft.sensors = sensors);
    }

    /** Its sensors, each with this query's range and own bounds if it has no end of its own, and with this query's time if it has none. */
    public List<AskedSensor> sensorsAsAsked() {
        return sensors.stream()
                .map(sensor -> {
                    boolean hasEnds =
                            !sensor.ownBounds().isEmpty() || !sensor.range().equals(Range.UNBOUNDED);
                    return new AskedSensor(
                            sensor.id(),
                            hasEnds ? sensor.range() : range,
                            hasEnds ? sensor.ownBounds() : ownBounds,
                            sensor.later() == null ? later : sensor.later());
                })
                .toList();
    }

    /** For a search by id: the same search of an area, with one of its sensors' range and time. */
    public Query about(AskedSensor sensor, String ownKind, Area around) {
        return with(draft -> {
            draft.sensors = List.of();
            draft.kind = ownKind;
            draft.area = around;
            draft.range = sensor.range();
            draft.ownBounds = sensor.ownBounds();
            draft.later = sensor.later();
        });
    }

    public Query withOwnBounds(OwnBounds ownBounds) {
        return with(draft -> draft.ownBounds = ownBounds);
    }

    /** Whether every value matches. A server's own search of that sort only lists sensors, so it reads none, and is no demand. */
    public boolean takesEveryValue() {
        return ownBounds.isEmpty() && range.equals(Range.UNBOUNDED);
    }

    /** Whether {@link #range} is that of every sensor in scope. */
    public boolean hasOneRange() {
        return ownBounds.isEmpty() && sensors.isEmpty();
    }

    public static Query of(String kind, Area area, Range range, Mode mode) {
        return new Query(
                kind,
                area,
                range,
                mode,
                mode == Mode.COUNT ? 0 : DEFAULT_WAIT_MILLIS,
                DEFAULT_CONFIDENCE,
                DEFAULT_REJECT_BELOW,
                mode.isRanked() ? DEFAULT_TOP_LIMIT : MAX_LIMIT,
                null);
    }

    public Query withArea(Area area) {
        return with(draft -> draft.area = area);
    }

    /** The same sensors, asked about in another mode. It has no slack and no groups. In {@link Mode#ANY}, a full page becomes the usual limit. */
    public Query withMode(Mode mode) {
        return with(draft -> {
            draft.limit = mode == Mode.ANY && limit == MAX_LIMIT ? DEFAULT_TOP_LIMIT : limit;
            draft.mode = mode;
            draft.slackMeters = 0;
            draft.groupBy = null;
            draft.atLeast = 0;
        });
    }

    public Query withWaitMillis(int waitMillis) {
        return with(draft -> draft.waitMillis = waitMillis);
    }

    public Query withThresholds(double confidence, double rejectBelow) {
        return with(draft -> {
            draft.confidence = confidence;
            draft.rejectBelow = rejectBelow;
        });
    }

    public Query withLimit(int limit) {
        return with(draft -> draft.limit = limit);
    }

    public Query withCursor(@Nullable String cursor) {
        return with(draft -> draft.cursor = cursor);
    }

    public Query withMaxAgeSeconds(@Nullable Integer maxAgeSeconds) {
        return with(draft -> draft.maxAgeSeconds = maxAgeSeconds);
    }

    public Query withProjection(Projection projection) {
        return with(draft -> draft.projection = projection);
    }

    public Query withWhere(Map<String, String> attributes) {
        Refusal.require(!attributes.containsValue(""), "where", "must not have an empty value");
        return with(draft -> draft.where = Attributes.of(attributes));
    }

    public Query withWhereIn(Map<String, ? extends Collection<String>> values) {
        return with(draft -> draft.whereIn = Choices.of(values));
    }

    /** The same search, which causes no read, now or later. */
    public Query withoutDemand() {
        return with(draft -> draft.makesDemand = false);
    }

    /** The attributes that it names, each once. */
    public List<String> attributeKeys() {
        if (where.isEmpty() && whereIn.isEmpty() && groupBy == null && ownBounds.isEmpty()) {
            return List.of();
        }
        return Stream.of(
                        where.keySet().stream(),
                        whereIn.byKey().keySet().stream(),
                        Stream.ofNullable(groupBy),
                        ownBounds.keys())
                .flatMap(keys -> keys)
                .distinct()
                .toList();
    }

    public Query withGroupBy(String key) {
        return with(draft -> draft.groupBy = key);
    }

    public Query withAtLeast(int matches) {
        return with(draft -> draft.atLeast = matches);
    }

    /** Whether it wants only the first {@code limit} groups that are likely enough, and not all. */
    public boolean ranksGroups() {
        return mode == Mode.GROUPS && limit < MAX_LIMIT;
    }

    public Query withSlackMeters(double slackMeters) {
        return with(draft -> draft.slackMeters = slackMeters);
    }

    public Query withLater(@Nullable LaterTime later) {
        return with(draft -> draft.later = later);
    }

    private Query with(Consumer<Draft> change) {
        Draft draft = new Draft();
        change.accept(draft);
        return draft.toQuery();
    }

    /** A copy whose parts can be changed before they are checked together. */
    private final class Draft {
        String kind = kind();
        Area area = area();
        Range range = range();
        Mode mode = mode();
        int waitMillis = waitMillis();
        double confidence = confidence();
        double rejectBelow = rejectBelow();
        int limit = limit();

        @Nullable
        String cursor = cursor();

        @Nullable
        Integer maxAgeSeconds = maxAgeSeconds();

        Projection projection = projection();
        Attributes where = where();
        double slackMeters = slackMeters();

        @Nullable
        LaterTime later = later();

        Choices whereIn = whereIn();
        boolean makesDemand = makesDemand();

        @Nullable
        String groupBy = groupBy();

        int atLeast = atLeast();
        OwnBounds ownBounds = ownBounds();
        List<AskedSensor> sensors = sensors();

        Query toQuery() {
            return new Query(
                    kind,
                    area,
                    range,
                    mode,
                    waitMillis,
                    confidence,
                    rejectBelow,
                    limit,
                    cursor,
                    maxAgeSeconds,
                    projection,
                    where,
                    slackMeters,
                    later,
                    whereIn,
                    makesDemand,
                    groupBy,
                    atLeast,
                    ownBounds,
                    sensors);
        }
    }

    /**
     * The label of a sensor that stopped being verified so long ago. It stays a candidate, whatever its forecast.
     *
     * @param kindMaxAgeSeconds the kind's {@code max_age_s}, which applies unless this query has its own
     */
    public Label labelOnExpiry(float probability, long agoNanos, int kindMaxAgeSeconds) {
        long limitSeconds = maxAgeSeconds == null ? kindMaxAgeSeconds : maxAgeSeconds;
        boolean tooOld = Reading.VERIFIED_NANOS + agoNanos > limitSeconds * 1_000_000_000L;
        return !tooOld && labelFor(probability) == Label.PREDICTED_MATCH ? Label.PREDICTED_MATCH : Label.UNCHECKED;
    }

    /** The label of a sensor that is not verified and matches with this probability (NaN if unknown). */
    public Label labelFor(float probability) {
        if (probability >= leastPredicted()) {
            return Label.PREDICTED_MATCH;
        }
        return probability < leastNotRejected() ? Label.REJECTED : Label.UNCHECKED;
    }

    /** The least probability of a predicted match. */
    public float leastPredicted() {
        return confidence < 1 ? Probabilities.leastShownAs(confidence) : Float.POSITIVE_INFINITY;
    }

    /** The least probability that is not rejected. It is never above {@link #leastPredicted}. */
    public float leastNotRejected() {
        return Probabilities.leastShownAs(rejectBelow);
    }
}

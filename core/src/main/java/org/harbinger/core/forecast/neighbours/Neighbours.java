package org.harbinger.core.forecast.neighbours;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.IntSupplier;
import org.harbinger.api.Family;
import org.harbinger.api.Kind;
import org.harbinger.core.forecast.model.Curve;
import org.harbinger.core.forecast.model.LearningRules;
import org.harbinger.core.forecast.model.Maths;
import org.harbinger.core.forecast.model.Profile;
import org.harbinger.core.forecast.model.SensorModel;
import org.harbinger.core.forecast.model.Track;
import org.harbinger.core.forecast.neighbours.Retraction.Witness;
import org.harbinger.core.table.SensorTable;
import org.jspecify.annotations.Nullable;

/**
 * What a shard's sensors share, at two speeds. The shard and each {@link District} have {@link ResidualFilter}, which tilts and
 * widens every curve a little. Each district also has {@link ChangepointHypotheses} for its sudden moves, which it passes on to the
 * others. Every reading teaches both. Any thread may forecast; the rest is the writer's.
 */
public final class Neighbours {
    /** In a district. A reading of two states says less, so theirs hold three times as many. */
    private static final int USUAL_SENSORS = 170;

    private static final float DRIFT_FADE_MILLIS = 2_400_000;
    private static final float SPREAD_FADE_MILLIS = 7_200_000;
    private static final float SHARD_DRIFT_VARIANCE = 0.02f;
    private static final float SHARD_SPREAD_VARIANCE = 0.05f;
    /** How fast the shard learns how much its districts differ, and the limits of that. */
    private static final float VARIANCE_RATE = 0.02f;

    private static final float LEAST_VARIANCE = 0.002f;
    private static final float MOST_VARIANCE = 1;
    /** The chance that a move which all of a district made reaches the next one. */
    private static final float NEWS_CHANCE = 0.6f;

    private static final float LEAST_NEWS_CHANCE = 0.005f;
    /** News is half as likely to come this many districts away. */
    private static final float NEWS_REACH = 3;

    /** A sensor has jumped if it is this many usual swings from its anchor. */
    private static final float JUMP_SWINGS = 5;

    private static final long HEDGE_MILLIS = 2000;
    /** A hedge that is further than this from a move is too small to show in an answer. */
    private static final float LEAST_NEARNESS = 0.02f;

    private static final Comparator<District> ALONG_FIRST_AXIS =
            Comparator.comparingDouble(district -> district.centre[0]);

    final Scale scale = new Scale();
    final Districts districts;
    public final Alerts alerts;
    public final NearbyMoves moves;

    private final Kind kind;
    private final SensorTable table;
    private final IntConsumer forget;
    private final List<District> changed = new ArrayList<>();
    private final ResidualFilter drift = new ResidualFilter();
    private final ResidualFilter spread = new ResidualFilter();
    /** Of the districts' drifts and spreads. Where sensors share nothing these dwindle, and so does the weather. */
    private float driftVariance = 0.05f;

    private float spreadVariance = 0.02f;
    private long hedgedMillis;
    private LearningRules usualRules = LearningRules.CURRENT;

    /** {@code forget} is given each slot whose forecast has changed at once, though it was not read. */
    public Neighbours(Kind kind, SensorTable table, IntConsumer forget) {
        this.kind = kind;
        this.table = table;
        this.forget = forget;
        districts = new Districts(table, kind.family() == Family.TWO_STATE ? 3 * USUAL_SENSORS : USUAL_SENSORS);
        alerts = new Alerts(kind.family(), table, districts);
        moves = new NearbyMoves(kind.family(), table, districts, scale);
    }

    /** Call once the table has added the slot. */
    public void add(int slot) {
        districts.add(slot);
    }

    /** Ends a slot's part in what the shard learns. */
    public void remove(int slot) {
        districts.remove(slot);
    }

    /** Suspends that part for some slots, until the next call. */
    public void setApart(IntPredicate slots) {
        districts.setApart(slots);
    }

    /** How the sensor that is loaded in these follows a move. */
    public ShiftResponse responseOf(SensorModel model, Curve curve) {
        return ShiftResponse.of(model, curve, scale);
    }

    /** Whether moves multiply values, rather than add to them. */
    public boolean movesMultiply() {
        return scale.isLogarithmic();
    }

    public LearningRules usualRules() {
        return usualRules;
    }

    /** Sets the rules that it learns by. What the old rules did not store has differed a little on a replica that began from a snapshot. */
    public void learnBy(LearningRules rules) {
        LearningRules old = usualRules;
        usualRules = rules;
        if (rules.storesOutlooks() && !old.storesOutlooks()) {
            publishAll();
        }
        if (rules.storesCorroboration() && !old.storesCorroboration()) {
            districts.measureSpacing();
            assumeCorroboration();
        }
    }

    /** See {@link District#assumeCorroboration}. */
    public void assumeCorroboration() {
        for (District district : districts.all()) {
            district.assumeCorroboration();
            district.publish(district.terms());
        }
    }

    /** Gives a sensor's own curve the weather around it. */
    public void tilt(int slot, Curve curve, double last, long nowMillis) {
        District district = districts.of(slot);
        curve.tilt(
                last,
                drift.at(nowMillis, DRIFT_FADE_MILLIS) + district.drift.at(nowMillis, DRIFT_FADE_MILLIS),
                spread.at(nowMillis, SPREAD_FADE_MILLIS) + district.spread.at(nowMillis, SPREAD_FADE_MILLIS));
    }

    /** The mean spread that the weather gave the shard's sensors at its last reading. */
    public float meanSpread() {
        long nowMillis = districts.all().stream()
                .mapToLong(district -> district.hypotheses.readMillis())
                .max()
                .orElseThrow();
        float sum = 0;
        int sensors = 0;
        for (District district : districts.all()) {
            sum += district.slots.size() * district.spread.at(nowMillis, SPREAD_FADE_MILLIS);
            sensors += district.slots.size();
        }
        return spread.at(nowMillis, SPREAD_FADE_MILLIS) + sum / Math.max(1, sensors);
    }

    /**
     * The time by which a sensor's district ages what it knows, as it learns a reading. That is the date of its newest evidence, unless
     * that is far ahead of the time when the reading was heard: a clock has then been set back.
     */
    public long presentMillis(int slot, long takenMillis, long heardMillis) {
        long newestMillis = districts.of(slot).hypotheses.newestMillis();
        return newestMillis - Profile.STEP_MILLIS > heardMillis ? takenMillis : Math.max(takenMillis, newestMillis);
    }

    /**
     * What the likeliest hypothesis makes of a reading.
     *
     * @param followed whether the sensor has followed a move
     * @param nearlyAllMoved whether it has not, though nearly all sensors around it have
     * @param keepsAnchor whether its last reading was already part of a move
     */
    public record Explanation(boolean followed, boolean nearlyAllMoved, boolean keepsAnchor) {}

    /** Learns the scale and the sudden moves from a reading, once the sensor's model and its tilted curve are loaded. */
    public Explanation learn(
            int slot,
            ShiftResponse sensor,
            double value,
            long timeMillis,
            long presentMillis,
            LearningRules rules,
            StoredModels rows) {
        if (rules.keepsMoves()) {
            learnScale(sensor.track.value, sensor.curve.unit, rows, presentMillis);
        } else {
            learnScaleAndForget(sensor.track.value, sensor.curve.unit);
        }
        int capacity = rules == LearningRules.RELEASED ? ShiftResponse.FULL_AT_RECORD : table.capacity(slot);
        sensor.standAt(districts.drawn(slot, rules), table.lat(slot), table.lon(slot), capacity, rules);
        sensor.lookAt(timeMillis);
        ChangepointHypothesis best = learnMoves(slot, sensor, value, presentMillis, rules);
        boolean keepsAnchor = sensor.wasMoved(best);
        boolean followed = sensor.isMoved(best, value);
        boolean nearlyAllMoved = !followed
                && ((keepsAnchor && best.share() > 0.5f)
                        || (best.share() > 0.9f && districts.of(slot).outlook.disturbance() > 0.5f));
        return new Explanation(followed, nearlyAllMoved, keepsAnchor);
    }

    /**
     * Before a reading is taken in: the anchor to keep although no hypothesis has moved the sensor, or null. A sensor can be the first
     * to show a move, and only its anchor can later tell that it has made that already.
     *
     * @param unseen whether the district will not learn from the reading, so that a run of small steps can hide a move from it
     */
    public Track.@Nullable Anchor anchorOfOwnJump(
            Track track, double value, long timeMillis, boolean unseen, LearningRules rules) {
        if (!rules.remembersOwnJumps()
                || kind.family() == Family.TWO_STATE
                || track.isEmpty()
                || timeMillis < track.lastMillis) {
            return null;
        }
        float stepSeconds = Profile.STEP_MILLIS / 1000f;
        // A sensor that pushes on change may have been silent for days before its jump.
        float seconds = track.isAnchorNew() ? Math.min(track.anchorSeconds, stepSeconds) : track.anchorSeconds;
        float keptMillis = 1000 * seconds + track.ageMillis(timeMillis);
        float shown = Math.abs(scale.between(track.anchorValue, track.value));
        float least = JUMP_SWINGS * scale.usualSwing() * Maths.sqrt(Math.max(1, seconds / stepSeconds));
        if (Math.abs(scale.between(track.value, value)) > Math.max(least, 2 * shown)) {
            return null; // A far larger jump begins here.
        }
        boolean jumped = shown > least;
        long mostMillis = jumped ? ShiftResponse.MOST_LEAD_MILLIS : unseen ? Profile.STEP_MILLIS : 0;
        return keptMillis < mostMillis ? new Track.Anchor(track.anchorValue, seconds) : null;
    }

    /** Returns the likeliest hypothesis of the sensor's district. */
    private ChangepointHypothesis learnMoves(
            int slot, ShiftResponse sensor, double value, long presentMillis, LearningRules rules) {
        District district = districts.of(slot);
        if (rules.guardsMoves() && kind.family() != Family.TWO_STATE) {
            sensor.teachSize(district.hypotheses.best(), value);
            if (district.observed.learn(sensor.track, value, sensor.atMillis, presentMillis, scale)) {
                changed.add(district);
            }
        }
        district.lookout.noteReading();
        district.hypotheses.learn(sensor, value, presentMillis, rules);
        IntSupplier idHash = () -> Arrays.hashCode(table.idUtf8(slot));
        if (rules.storesCorroboration()) {
            sensor.corroborate(district.hypotheses.all(), value, idHash);
        } else {
            district.assumeCorroboration();
        }
        if (rules.recordsSeenChanges() && sensor instanceof LevelShiftResponse level) {
            SeenChanges seen = district.seen.recorded() ? district.seen : SeenChanges.NONE;
            district.seen = level.noteIn(seen, district.hypotheses.best(), value, idHash);
        }
        float share = sensor.shareMoved(district.hypotheses.best());
        boolean letsGo = sensor.isLetGo(rules);
        Move news = share > 0.5f ? district.hypotheses.takeNews(presentMillis, letsGo, rules) : null;
        long keptMillis = rules.storesOutlooks() ? sensor.track.periodKeptAt(sensor.atMillis) : 0;
        publish(district, district.terms().at(presentMillis, sensor).afterReading(keptMillis));
        if (news != null && news.size() != 0) {
            alerts.noteConfirmed(district);
        }
        if (news != null) {
            float chance = NEWS_CHANCE * share * share;
            for (District other : districts.all()) {
                if (other != district) {
                    other.lookout.warn(other.apartFrom(district), presentMillis);
                }
                float reaches = chance * closeness(district, other);
                long thereMillis = rules.expectsLateReadings()
                        ? Math.max(presentMillis, other.hypotheses.newestMillis())
                        : presentMillis;
                if (other != district
                        && thereMillis - presentMillis < Profile.STEP_MILLIS
                        && reaches > LEAST_NEWS_CHANCE
                        && other.hypotheses.hear(news, reaches, thereMillis, letsGo)) {
                    publish(other, other.terms().at(thereMillis, sensor));
                }
            }
        }
        if (Math.abs(presentMillis - hedgedMillis) >= HEDGE_MILLIS) {
            hedge(presentMillis);
        }
        return district.hypotheses.best();
    }

    /** Call once a sensor's last reading has been corrected. See {@link Retraction}. */
    public void retract(int slot, double wrong, double right, SensorTable table, StoredModels rows) {
        District district = districts.of(slot);
        if (district.outlook.isCalm()) {
            return;
        }
        IntFunction<Witness> witness = each -> Witness.of(kind, scale, table, rows, each);
        Witness corrected = witness.apply(slot);
        List<Witness> all = district.slots.intStream().mapToObj(witness).toList();
        float error = scale.between(right, wrong);
        List<Retraction> made =
                district.hypotheses.retract(moved -> Retraction.of(kind.family(), moved, corrected, error, all));
        if (made.isEmpty()) {
            return;
        }
        long sinceMillis = made.getFirst().sinceMillis();
        if (made.getFirst().chance() < 0.25f) {
            district.observed.forgetSince(sinceMillis);
        }
        republish(district);
        // Districts date one move some minutes apart. What was told of it stands while any of them still shows it.
        long toldMillis = sinceMillis - Profile.STEP_MILLIS;
        if (districts.all().stream().noneMatch(other -> other.hypotheses.hasShownTurnSince(toldMillis))) {
            for (District other : districts.all()) {
                if (other.hypotheses.forgetNewsSince(toldMillis)) {
                    republish(other);
                }
            }
        }
        hedge(district.hypotheses.newestMillis());
    }

    private void republish(District district) {
        district.publish(district.terms());
        changed.add(district);
    }

    /** Gives each district the hedge of the move that bears on it most. */
    private void hedge(long nowMillis) {
        hedgedMillis = nowMillis;
        List<District> moved = districts.all().stream()
                .filter(district -> Maths.square(district.outlook.disturbance()) > LEAST_NEARNESS)
                .sorted(ALONG_FIRST_AXIS)
                .toList();
        float widestMeters = (float) moved.stream()
                .mapToDouble(district -> district.radiusMeters)
                .max()
                .orElse(0);
        float greatest = (float) moved.stream()
                .mapToDouble(district -> district.outlook.disturbance())
                .max()
                .orElse(0);
        for (District district : districts.all()) {
            Hedge strongest = Hedge.NONE;
            int found = Collections.binarySearch(moved, district, ALONG_FIRST_AXIS);
            int next = found < 0 ? -found - 1 : found;
            // It looks each way along the axis, until even the greatest move would be too far off to bear more.
            for (int way = 1; way >= -1; way -= 2) {
                for (int i = way > 0 ? next : next - 1; 0 <= i && i < moved.size(); i += way) {
                    District other = moved.get(i);
                    float least = Math.max(LEAST_NEARNESS, strongest.nearness());
                    float atMost =
                            closeness(other.centre[0] - district.centre[0], district.radiusMeters + widestMeters);
                    if (Maths.square(greatest) * atMost <= least) {
                        break;
                    }
                    float nearness = Maths.square(other.outlook.disturbance()) * closeness(district, other);
                    float distance = nearness > least ? reach(other, nowMillis) : 0;
                    strongest = distance > 0 ? new Hedge(nearness, distance) : strongest;
                }
            }
            if (strongest.nearness() > 2 * district.hedge.nearness() + LEAST_NEARNESS) {
                changed.add(district);
            }
            district.hedge = strongest;
        }
    }

    private float reach(District district, long nowMillis) {
        return usualRules == LearningRules.UNCORROBORATED
                ? ReleasedReach.of(district, nowMillis)
                : district.outlook.reach(nowMillis);
    }

    /** From 1 for a district and itself, down to 0. */
    private static float closeness(District one, District other) {
        return one == other ? 1 : closeness(one.metersTo(other.centre), one.radiusMeters + other.radiusMeters);
    }

    private static float closeness(float apartMeters, float radiiMeters) {
        float apart = apartMeters / (NEWS_REACH * radiiMeters);
        return 1 / (1 + apart * apart);
    }

    private void publish(District district, Outlook.Terms terms) {
        if (district.publishOutdatesCache(terms)) {
            changed.add(district);
        }
    }

    /** Makes every outlook and hedge anew from the hypotheses, on the terms of a usual sensor. For when no reading is in hand. */
    public void publishAll() {
        ShiftResponse usual = responseOf(new SensorModel(kind), new Curve(kind));
        long newestMillis = 0;
        for (District district : districts.all()) {
            long nowMillis = district.hypotheses.newestMillis() == 0 ? Track.NEVER : district.hypotheses.newestMillis();
            district.publish(new Outlook.Terms(nowMillis, usual.noise(), usual.clarity()));
            newestMillis = Math.max(newestMillis, district.hypotheses.newestMillis());
        }
        hedge(newestMillis);
    }

    /** Call after each reading, holding no lock. */
    public void forgetChanged() {
        changed.forEach(district -> district.slots.forEach(forget));
        changed.clear();
    }

    /** Learns from a reading that no sudden move explains, given the slopes of its log loss in the tilted curve. */
    public void learnResiduals(int slot, Curve curve, double last, float[] slopes, long nowMillis, long heardMillis) {
        District district = districts.of(slot);
        float driftSlope = curve.driftSlope(last, slopes);
        float spreadSlope = curve.spreadSlope(slopes);
        driftVariance = refined(driftVariance, driftSlope * district.drift.at(nowMillis, DRIFT_FADE_MILLIS));
        spreadVariance = refined(spreadVariance, spreadSlope * district.spread.at(nowMillis, SPREAD_FADE_MILLIS));
        district.drift.learn(driftSlope, nowMillis, heardMillis, DRIFT_FADE_MILLIS, driftVariance);
        district.spread.learn(spreadSlope, nowMillis, heardMillis, SPREAD_FADE_MILLIS, spreadVariance);
        drift.learn(driftSlope, nowMillis, heardMillis, DRIFT_FADE_MILLIS, SHARD_DRIFT_VARIANCE);
        spread.learn(spreadSlope, nowMillis, heardMillis, SPREAD_FADE_MILLIS, SHARD_SPREAD_VARIANCE);
    }

    /** If that changes the scale, each district's moves are measured again on the new one. */
    private void learnScale(double value, float unit, StoredModels rows, long nowMillis) {
        Scale old = scale.copy();
        if (scale.learn(value, unit, kind.family() == Family.CONTINUOUS)) {
            // Until its turn comes, a district's outlook would be read on the wrong scale.
            districts.all().forEach(district -> district.outlook = Outlook.CALM);
            for (District district : districts.all()) {
                double calm = calmValue(district, old, rows);
                district.hypotheses.rescale(
                        distance -> scale.between(calm, calm + old.changeOf(calm, distance)), nowMillis);
                changed.add(district);
            }
            publishAll();
        }
    }

    /** What a district's middle sensor would read but for its moves, which are on that scale. */
    private double calmValue(District district, Scale on, StoredModels rows) {
        ChangepointHypothesis hypothesis = district.hypotheses.best();
        Track track = new Track(kind.family());
        DoubleArrayList values = new DoubleArrayList();
        district.slots.forEach(slot -> {
            if (rows.peekLast(slot, track)) {
                values.add(
                        track.value + on.changeOf(track.value, -hypothesis.distance(Long.MIN_VALUE, track.lastMillis)));
            }
        });
        values.sort(null);
        return values.isEmpty() ? 0 : values.getDouble(values.size() / 2);
    }

    /** As {@link #learnScale}, but a change drops every move. */
    void learnScaleAndForget(double value, float unit) {
        if (scale.learn(value, unit, kind.family() == Family.CONTINUOUS)) {
            for (District each : districts.all()) {
                each.hypotheses.clear();
                each.outlook = Outlook.CALM;
            }
        }
    }

    /** If readings keep going further the way that their district's weather leant, districts differ more than was thought. */
    private static float refined(float variance, float lossSlope) {
        return Math.clamp(variance * (1 - VARIANCE_RATE * Maths.limit(lossSlope, 2)), LEAST_VARIANCE, MOST_VARIANCE);
    }

    public int bytes() {
        return Scale.BYTES
                + SizeEffect.BYTES
                + 2 * ResidualFilter.BYTES
                + 2 * Float.BYTES
                + Long.BYTES
                + districts.bytes();
    }

    public void write(ByteBuffer out) {
        scale.write(out);
        drift.write(out);
        spread.write(out);
        districts.write(out.putFloat(driftVariance).putFloat(spreadVariance));
    }

    public void read(ByteBuffer in) {
        scale.read(in);
        drift.read(in);
        spread.read(in);
        driftVariance = in.getFloat();
        spreadVariance = in.getFloat();
        districts.read(in);
    }

    /** What is known of moves besides the districts' hypotheses. It comes last in the stored state, as an older one lacks it. */
    public void writeEvidence(ByteBuffer out) {
        scale.sizeEffect.write(out);
        districts.all().forEach(district -> district.writeEvidence(out));
    }

    public void writeOutlooks(ByteBuffer out) {
        out.putLong(hedgedMillis);
        districts.all().forEach(district -> district.writeOutlook(out, usualRules.storesCorroboration()));
    }

    public void readOutlooks(ByteBuffer in, boolean withCorroboration) {
        hedgedMillis = in.getLong();
        districts.all().forEach(district -> district.readOutlook(in, withCorroboration));
    }

    public void writeSeenChanges(ByteBuffer out) {
        districts.all().forEach(district -> district.seen.write(out));
    }

    public void readSeenChanges(ByteBuffer in) {
        districts.all().forEach(district -> district.seen = SeenChanges.read(in));
    }

    public void readEvidence(ByteBuffer in) {
        scale.sizeEffect.read(in);
        districts.all().forEach(district -> district.readEvidence(in));
    }
}

package org.harbinger.core.plan;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.List;
import java.util.random.RandomGenerator;
import org.harbinger.api.Kind;
import org.harbinger.api.Purpose;
import org.harbinger.api.Query;
import org.harbinger.api.Reason;
import org.harbinger.core.forecast.Forecaster;
import org.harbinger.core.ledger.Reads;
import org.harbinger.core.plan.Tally.Figure;
import org.harbinger.core.plan.wire.Bulletin;
import org.harbinger.core.plan.wire.ShardQuality;
import org.harbinger.core.plan.wire.Sums;
import org.harbinger.core.search.Scope;
import org.harbinger.core.search.ShardSearch;
import org.harbinger.core.search.Wants;
import org.harbinger.core.table.SensorTable;
import org.jspecify.annotations.Nullable;

/**
 * Decides which sensors of one shard to read. Every replica has one.
 *
 * <p>{@link #noteQuery} and {@link #choose} may be called from any thread; the rest belongs to the table's writer.
 * Times are the forecaster's. Nothing here upholds a promise: {@link Reads} enforces the hard limits, and any message
 * between planners may be lost. Their bytes travel inside frames and snapshots, which carry the version and checksum.
 */
public final class Planner {
    /** The reads a sensor-hour that one app's ordinary queries may keep up among a few thousand neighbours. */
    public static final double DEFAULT_APP_READS_PER_HOUR = 12;

    /** The outcome of a contact comes at most this long after the last turn. */
    private static final int PLAN_MILLIS = 200;

    private static final int STEER_SECONDS = 5;

    private final String kind;
    private final SensorTable table;
    private final Demand demand = new Demand();

    private final Renewals renewals;
    private final Pace pace;
    private final Prices prices;
    private final Rations rations;
    private final Silences silences;
    private final Valuation valuation;
    private final Errors errors;
    private final QualityLog log = new QualityLog();
    private final CountErrors counts;
    private final Sampler sampler;
    private final Study study;
    private final Waiting waiting;
    private final ReadAdmission admission;
    private final Rounds rounds;
    private long steeredMillis;
    private long plannedMillis;
    private boolean leading;
    /** The last step's estimate, until the followers have been told. */
    private @Nullable Sums untold;

    private int latestSlot = SensorTable.NO_SLOT;

    public Planner(Kind kind, SensorTable table, Forecaster forecaster, ShardSearch search, RandomGenerator random) {
        prices = new Prices(kind.family());
        pace = new Pace(kind.family());
        this.table = table;
        this.kind = kind.name();
        Places places = new Places();

        renewals = new Renewals(search.evidence(), demand);
        rations = new Rations(table);
        silences = new Silences(table);
        valuation = new Valuation(table, forecaster, search, demand, silences, prices);
        errors = new Errors(kind.family(), table, forecaster, search, demand, silences, valuation, prices);
        counts = new CountErrors(table, search, errors);
        sampler = new Sampler(table, valuation, places);
        study = new Study(kind, table, search, demand, renewals, places, prices, rations, errors, counts, random);
        waiting = new Waiting(table, search, valuation, places, prices);
        admission = new ReadAdmission(table, forecaster, silences, valuation, prices, pace, rations);
        rounds = new Rounds(table, forecaster, valuation, renewals, admission, prices, pace, random);
    }

    /** Call it before the shard is searched. */
    public void setExposure(Exposure exposure) {
        valuation.setExposure(exposure);
    }

    /** Answers should be as good as those from polling every sensor this often. The default is 121 s. */
    public void setQualityPollSeconds(double seconds) {
        prices.setPollSeconds(seconds);
    }

    /** Changes {@link #DEFAULT_APP_READS_PER_HOUR}. At 30, the legal budget, no app is rationed. */
    public void setAppReadsPerHour(double reads) {
        rations.setReadsPerHour(reads);
    }

    /** The apps that have used up their savings somewhere in this shard, in order of name. */
    public List<String> rationedApps() {
        return rations.rationedApps();
    }

    /**
     * Counts a query as an app's demand. Call it once for each query, with the scope of its final answer.
     *
     * @param share this shard's part of the query, above 0 and up to 1
     */
    public void noteQuery(Query query, String app, Scope scope, float share, long nowMillis) {
        sampler.offer(query, app, scope, share, nowMillis);
    }

    /**
     * Adds the sensors that a query should wait for, usually none. Pass each to the leader's {@link #request}. If any
     * is admitted, search and choose again once they have answered or about 350 ms have passed, while time is left.
     */
    public void choose(Query query, Scope scope, long nowMillis, long leftMillis, Wants out) {
        if (leftMillis <= 0) {
            return;
        }
        waiting.choose(query, scope, nowMillis, leftMillis, out);
    }

    /** On the leader: admits a wanted read. Returns null if a probe is on its way, and otherwise why none is. */
    public @Nullable Reason request(int slot, float value, Purpose purpose, long nowMillis, Reads reads) {
        return admission.request(slot, value, purpose, nowMillis, reads);
    }

    /** This replica has become the leader. */
    public void lead(long nowMillis) {
        leading = true;
        rounds.begin(nowMillis);
        errors.begin();
        steeredMillis = nowMillis;
        plannedMillis = nowMillis;
    }

    /** On the leader, about every 200 ms: studies demand, moves the price, and makes the reads that nobody awaits. */
    public void plan(long nowMillis, Reads reads) {
        grow(nowMillis);
        study.offer(sampler.drain());
        study.turn(true, nowMillis);
        if (age(nowMillis)) {
            counts.pass(STEER_SECONDS);
            steer();
            rations.repay(STEER_SECONDS);
        }
        pace.pass(Math.clamp(nowMillis - plannedMillis, 0, 1000) / 1000.0, table.size(), rounds.disturbedShare());
        plannedMillis = nowMillis;
        rounds.turn(nowMillis, reads);
    }

    /**
     * On every replica: a contact has ended, and neither the table nor the forecaster knows yet. {@code value} is NaN
     * if it brought no reading.
     */
    public void onOutcome(int slot, double value, long timeMillis) {
        grow(timeMillis);
        long ageMillis = valuation.ageMillis(slot, timeMillis);
        if (!Double.isNaN(value)) {
            latestSlot = slot;
            if (leading && !Silences.isLasting(table, slot)) {
                errors.correct(slot, value, ageMillis, timeMillis);
                counts.noteReading(slot, value, ageMillis, timeMillis);
            }
        }
        errors.all().add(Figure.CONTACTS, 1);
        if (leading) {
            silences.noteDelay(slot, !Double.isNaN(value), plannedMillis + PLAN_MILLIS - timeMillis);
        }
        silences.noteContact(slot, !Double.isNaN(value), ageMillis, timeMillis);
        rounds.hasten(slot);
    }

    /**
     * On every replica: a sensor has reported unasked, and neither the table nor the forecaster knows yet. It did so
     * because its value changed, so this is no fair test of the forecast.
     */
    public void onReport(int slot, double value, long timeMillis) {
        grow(timeMillis);
        silences.rest(slot, timeMillis);
        if (leading) {
            errors.all().add(Figure.CONTACTS, 1);
            errors.noteReport(slot, value);
            counts.noteReading(slot, value, 0, timeMillis);
        }
    }

    /** On every replica: nobody knows what became of a probe, as when its leader has gone. It may have been answered. */
    public void onLostOutcome(int slot, long timeMillis) {
        grow(timeMillis);
        silences.rest(slot, timeMillis);
    }

    /** On a follower, about once a second: bytes for the leader's {@link #mergeDemand}. Empty if there is no news. */
    public byte[] drainDemand() {
        return Bulletin.newBuilder().addAllSamples(sampler.drain()).build().toByteArray();
    }

    public void mergeDemand(byte[] report) {
        study.offer(parse(report).getSamplesList());
    }

    /** On the leader, about once a second: bytes for every follower's {@link #takeAdvice}. */
    public byte[] advice() {
        Bulletin.Builder advice = Bulletin.newBuilder();
        if (untold != null) {
            advice.setStep(untold).setLateShare(silences.late()).setPrices(prices.list());
            untold = null;
        }
        return advice.addAllSamples(study.takeStudied())
                .setDebts(rations.debts())
                .setUsualReadsPerS(pace.usualPerSecond())
                .build()
                .toByteArray();
    }

    public void takeAdvice(byte[] advice, long nowMillis) {
        Bulletin bulletin = parse(advice);
        leading = false;
        age(nowMillis);
        if (bulletin.hasStep()) {
            prices.adopt(bulletin.getPrices());
            silences.adoptLate(bulletin.getLateShare());
            log.add(Tally.of(bulletin.getStep()), STEER_SECONDS);
        }
        rations.adopt(bulletin.getDebts());
        pace.adopt(bulletin.getUsualReadsPerS());
        grow(nowMillis);
        study.offer(bulletin.getSamplesList());
        study.turn(false, nowMillis);
    }

    /** The prices and apps' debts, for snapshots and splits. Demand is left out, and is learnt again within minutes. */
    public byte[] exportState() {
        return Bulletin.newBuilder()
                .setPrices(prices.list())
                .setHistory(log.history())
                .setDebts(rations.debts())
                .setUsualReadsPerS(pace.usualPerSecond())
                .build()
                .toByteArray();
    }

    public void importState(byte[] state) {
        Bulletin bulletin = parse(state);
        prices.adopt(bulletin.getPrices());
        log.adopt(bulletin.getHistory());
        rations.adopt(bulletin.getDebts());
        pace.adopt(bulletin.getUsualReadsPerS());
    }

    /** The wrong answers that a read must now prevent. Any thread. */
    public double price() {
        return prices.price();
    }

    /** The answers that rest on a sensor each second, each counted as often as the controller now counts it. Any thread. */
    public float weightedStakesPerSecond(int slot) {
        return demand.covers(slot) ? demand.perSecond(slot, prices) : 0;
    }

    public SensorDemand demand() {
        return demand;
    }

    /** This shard's part of the operator's report. Any thread. */
    public ShardQuality quality() {
        return log.summary(kind, table.size(), prices.pollSeconds());
    }

    private void steer() {
        errors.all().add(Figure.SENSOR_SECONDS, (double) STEER_SECONDS * table.size());
        Tally[] tallies = errors.take();
        Tally all = tallies[Part.ALL.ordinal()];
        prices.steer(
                tallies,
                pace.isHoldingBack(),
                STEER_SECONDS,
                renewals.listed() * rounds.unarmedShare(),
                demand.answersPerSecond());
        all.add(tallies[Part.RATIONED.ordinal()], 1);
        log.add(all, STEER_SECONDS);
        untold = all.toMessage();
    }

    /** Fades what every replica learns from outcomes, if it is time to, and says whether it was. */
    private boolean age(long nowMillis) {
        if (Math.abs(nowMillis - steeredMillis) < STEER_SECONDS * 1000) {
            return false;
        }
        steeredMillis = nowMillis;
        if (latestSlot != SensorTable.NO_SLOT) {
            valuation.tieClocks(latestSlot);
        }
        silences.update(STEER_SECONDS);
        return true;
    }

    private void grow(long nowMillis) {
        demand.grow(table.slots());
        renewals.grow(table.slots());
        silences.grow(table.slots(), nowMillis);
    }

    private static Bulletin parse(byte[] bytes) {
        try {
            return Bulletin.parseFrom(bytes);
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalArgumentException("not a planner's bulletin", e);
        }
    }
}

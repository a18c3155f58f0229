package org.harbinger.index.shard;

import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.harbinger.api.Attributes;
import org.harbinger.api.ClusterVersion;
import org.harbinger.api.Kind;
import org.harbinger.api.Reach;
import org.harbinger.api.Sensor;
import org.harbinger.core.forecast.Forecaster;
import org.harbinger.core.forecast.model.Habits;
import org.harbinger.core.forecast.model.LearningRules;
import org.harbinger.core.ledger.Ledger;
import org.harbinger.core.plan.Planner;
import org.harbinger.core.search.ServiceOdds;
import org.harbinger.core.search.ShardSearch;
import org.harbinger.core.search.SilenceOdds;
import org.harbinger.core.table.LostMessages;
import org.harbinger.core.table.NarrowColumn;
import org.harbinger.core.table.SensorTable;
import org.harbinger.core.table.TimeInterval;
import org.harbinger.core.table.UplinkSchedules;
import org.harbinger.core.table.UplinkSchedules.Schedule;
import org.harbinger.index.shard.old.Arms;
import org.harbinger.index.shard.old.OldRules;
import org.harbinger.index.shard.wire.Carried;
import org.harbinger.index.shard.wire.GatewayNews;
import org.harbinger.index.shard.wire.KindSpec;
import org.harbinger.index.shard.wire.LastReading;
import org.harbinger.index.shard.wire.OpenCharge;
import org.harbinger.index.shard.wire.Pushed;
import org.harbinger.index.shard.wire.RecentPushList;
import org.harbinger.index.shard.wire.Registration;
import org.harbinger.index.shard.wire.ShardInfo;
import org.harbinger.index.shard.wire.ShardTime;
import org.harbinger.index.shard.wire.StateHeader;
import org.harbinger.index.shard.wire.Successor;
import org.harbinger.index.shard.wire.UploadKindModel;

/**
 * Everything that an open shard replicates. Only the group's loop may use it, apart from {@link #contents}. The
 * commands that change it are in {@link Registrar} and {@link Accounts}, and {@link ShardImage} saves it.
 */
public final class ShardState {
    /** The ledger of a sensor whose debt has no starting tick yet. */
    private static final long NOT_YET_MILLIS = Long.MAX_VALUE / 4;

    /**
     * A debt that came from elsewhere. The last tick in the log may be hours old, so counting from it would forgive
     * the debt; it starts at the first tick that the leader read after seeing {@code change}.
     */
    record Unanchored(long debtMillis, long change) {}

    public Contents contents;
    public final SensorTable table;
    public KindSpec kindSpec;
    public final NarrowColumn modelVersions;
    final Map<String, OpenCharge> openCharges = new LinkedHashMap<>();
    final Map<String, Unanchored> unanchored = new LinkedHashMap<>();
    final Fences fences = new Fences();

    final DepartedSensors partings = new DepartedSensors();
    public final LocationEpochs locationEpochs = new LocationEpochs();

    public final PushNumbers pushNumbers;
    public final UplinkSchedules uplinks;
    final LatestPushes latestPushes;
    final RecentPushes recentPushes = new RecentPushes();
    /** Empty without {@link #saferRules}. */
    public final NewestColumn newest;

    /** Its machine gives it its own, which outlasts a rebuild. */
    public ReplacedReadings replaced = new ReplacedReadings();

    final FeedTap feed = new FeedTap(this);

    /** 0 for a sensor that has none. See {@link ReadCaps}. */
    public final NarrowColumn readCaps;
    /** Empty from cluster version 10. */
    public Arms arms = new Arms();
    /** The leader's latest report on each gateway. */
    public final Map<String, GatewayNews> gateways = new LinkedHashMap<>();

    long writableToCell;
    boolean awaitsActivation;

    /** The newest cluster version whose rules the log has reached, or 0 before 9. It is stored, so every copy goes by the same. */
    int rulesVersion;
    /** See {@link Comparison}. Replicas may differ in it. */
    public boolean compared;
    /** See {@link ModelComparison}. Replicas may differ in it. */
    public boolean relearnt;
    /** When this process began to hold the shard, on its monotonic clock. It is not stored. */
    long heldSinceNanos;

    public ShardTime time;
    public UploadKindModel kindModel;

    /** An empty state with the header's range, time and shared models. */
    ShardState(StateHeader header, RandomGenerator random, long nowNanos) {
        kindSpec = header.getKind();
        Kind kind = KindSpecs.kind(kindSpec);
        table = new SensorTable(header.getRows());
        modelVersions = new NarrowColumn(header.getRows());
        readCaps = new NarrowColumn(header.getRows());
        pushNumbers = new PushNumbers(table, header.getRows());
        uplinks = new UplinkSchedules(header.getRows());
        latestPushes = new LatestPushes(header.getRows());
        newest = new NewestColumn(header.getRows());
        Forecaster forecaster = new Forecaster(kind, table);
        SilenceOdds silence = new SilenceOdds(table, uplinks, forecaster);
        ShardSearch search = new ShardSearch(table, new ServiceOdds(table, silence, forecaster::lastValue));
        Planner planner = new Planner(kind, table, forecaster, search, random);
        planner.setLossMillis(() -> time().getSeqFloor() / 1_000);
        planner.setUplinks(uplinks, silence);
        ShardInfo info = header.getInfo();
        contents = new Contents(
                kind,
                info.getFromCell(),
                info.getToCell(),
                info.getSuccessorsList(),
                new PinFloors(header.getOldestChange(), header.getPinFloorsList()),
                new AtomicInteger(
                        header.getTime().getAbsorbing().getToCell() > info.getToCell() ? 0 : Contents.NO_GUESTS),
                table,
                forecaster,
                planner,
                search,
                silence,
                new Movers());
        if (!header.getForecaster().isEmpty()) {
            forecaster.importShared(header.getForecaster().toByteArray());
            forecaster.importCalibration(header.getCalibration().toByteArray());
        }
        header.getFencesList().forEach(fence -> fences.put(fence.getId(), fence));
        header.getPartingsList().forEach(partings::keep);
        header.getMoversList().forEach(mover -> contents.movers().note(mover, nowNanos));
        header.getGatewaysList().forEach(news -> gateways.put(news.getId(), news));
        writableToCell = info.getWritableToCell();
        awaitsActivation = header.getAwaitsActivation();
        compared = header.getCompared();
        relearnt = header.getRelearnt();
        rulesVersion =
                header.getSaferRules() ? Math.max(ClusterVersion.SAFER_RULES.number(), header.getRulesVersion()) : 0;
        forecaster.learnBy(learningRules());
        time = header.getTime();
        kindModel = header.getKindModel();
    }

    public Contents contents() {
        return contents;
    }

    public long heldSinceNanos() {
        return heldSinceNanos;
    }

    public ShardTime time() {
        return time;
    }

    public Map<String, OpenCharge> openCharges() {
        return Collections.unmodifiableMap(openCharges);
    }

    public GatewayNews gateway(String id) {
        return gateways.getOrDefault(id, GatewayNews.getDefaultInstance());
    }

    /** The cells whose sensors are in the table end at this one. */
    long heldToCell() {
        return Math.max(contents.toCell(), time.getAbsorbing().getToCell());
    }

    /** The part of a sensor's budget that is for reads. */
    public int readsPerHour(int slot) {
        return hasArms()
                ? OldRules.readsPerHour(this, slot)
                : ReadCaps.readsPerHour(
                        table.readsPerHour(slot), !table.device(slot).isEmpty(), readCap(slot));
    }

    public int readCap(int slot) {
        return (int) readCaps.get(slot);
    }

    /** How long until a sensor's bucket is full again, from the last tick. */
    public long debtMillis(int slot) {
        return rows().debtMillis(slot);
    }

    /** Whether entries are still applied as 0.4.0 applies them, arms included. */
    public boolean hasArms() {
        return !uses(ClusterVersion.RELEASE_0_5);
    }

    /** Whether some ledger is waiting for a fresh tick, or some move for a date. */
    public boolean needsTick() {
        return (!unanchored.isEmpty() && !time.getRecovering()) || time.getHasUnrecordedMoves();
    }

    /** Whether the slot's ledger and reading may change here: it is live, and neither leaving nor changing shards with its range. */
    public boolean owns(int slot) {
        return slot != SensorTable.NO_SLOT
                && table.isLive(slot)
                && !table.has(slot, SensorTable.FROZEN)
                && (writableToCell == heldToCell() || isWritable(table.cell(slot)));
    }

    /**
     * Moves the end of the writable range, which seals or opens the rest. Sealed sensors have no part in what the others learn, so that
     * what a split's parent keeps is the same whether a replica builds it at the seal or at the drop.
     */
    void setWritableToCell(long cell) {
        writableToCell = cell;
        boolean isSealed = cell < contents.toCell() && !awaitsActivation && !time.hasAbsorbing();
        if (uses(ClusterVersion.RELEASE_0_5)) {
            contents.forecaster().setApart(slot -> isSealed && table.cell(slot) >= cell);
        }
    }

    public boolean isWritable(long cell) {
        return contents.fromCell() <= cell && cell < writableToCell;
    }

    /** Whether entries are now applied by the rules of {@code version}, which is 9 or later. */
    public boolean uses(ClusterVersion version) {
        return rulesVersion >= version.number();
    }

    public boolean saferRules() {
        return uses(ClusterVersion.SAFER_RULES);
    }

    /** Converts the state to the rules of {@code version} and all before it. Call it before the first such entry is applied. */
    void takeRules(ClusterVersion version) {
        for (ClusterVersion next : ClusterVersion.values()) {
            if (next.compareTo(version) <= 0 && !uses(next)) {
                switch (next) {
                    case SAFER_RULES -> takeSaferRules();
                    case RELEASE_0_5 -> takeRulesOfVersion10();
                    case RELEASE_0_6 -> takeRulesOfVersion11();
                }
            }
        }
    }

    private void takeRulesOfVersion11() {
        rulesVersion = ClusterVersion.RELEASE_0_6.number();
        contents.forecaster().learnBy(learningRules());
    }

    private void takeRulesOfVersion10() {
        rulesVersion = ClusterVersion.RELEASE_0_5.number();
        OldRules.retireArms(this);
        IntStream.range(0, table.slots())
                .filter(table::isLive)
                .forEach(slot -> ReadingOrder.withholdIfDisputed(this, slot));
        contents.forecaster().learnBy(learningRules());
        setWritableToCell(writableToCell);
    }

    void takeSaferRules() {
        rulesVersion = ClusterVersion.SAFER_RULES.number();
        contents.forecaster().learnBy(learningRules());
        IntStream.range(0, table.slots()).filter(table::isLive).forEach(this::inferOrder);
        Restatements.noteEarlierPushes(this);
        UnrecordedMoves.note(this);
        OldRules.allowForEarlierLosses(this);
    }

    private LearningRules learningRules() {
        if (uses(ClusterVersion.RELEASE_0_6)) {
            return LearningRules.CURRENT;
        }
        if (uses(ClusterVersion.RELEASE_0_5)) {
            return LearningRules.SHORT_SIGHTED;
        }
        return saferRules() ? LearningRules.UNCORROBORATED : LearningRules.CREDULOUS;
    }

    /** For a sensor whose readings came without their order. */
    public void inferOrder(int slot) {
        newest.set(slot, saferRules() ? InferredOrder.of(this, slot) : null);
        if (saferRules()) {
            pushNumbers.setLastReport(slot, null);
        }
    }

    /** Only before the state is shown to searches. */
    void addSuccessor(Successor successor) {
        contents = contents.withSuccessor(successor);
    }

    ShardInfo info() {
        return ShardInfo.newBuilder()
                .setFromCell(contents.fromCell())
                .setToCell(contents.toCell())
                .setWritableToCell(writableToCell)
                .addAllSuccessors(contents.successors())
                .setSensors(table.size())
                .setChange(table.change())
                .setVersionFloor(time.getVersionFloor())
                .setAbsorbedVersion(time.getAbsorbedVersion())
                .build();
    }

    /** Gives a sensor a slot, with all that it carries but its ledger, and returns the slot. */
    int install(Registration row, long placedChange, long sentTickMillis) {
        int slot = load(row, placedChange, sentTickMillis);
        RecentPushList recent = uses(ClusterVersion.RELEASE_0_6)
                ? row.getCarried().getRecentPushes()
                : RecentPushList.getDefaultInstance();
        recentPushes.install(slot, recent, true);
        // Those of a merge were counted by its donor, and must not end a generation of the pushes here.
        if (isWritable(table.cell(slot))) {
            time = recentPushes.count(
                    time, recent.getValuesCount(), Math.max(time.getWallMs(), time.getRecentSinceMs()));
        }
        return slot;
    }

    /** The same, for a row of this shard's own image. */
    int installAsItWas(Registration row, long placedChange, long sentTickMillis) {
        int slot = load(row, placedChange, sentTickMillis);
        recentPushes.install(slot, row.getCarried().getRecentPushes(), false);
        return slot;
    }

    private int load(Registration row, long placedChange, long sentTickMillis) {
        int slot = table.add(sensorOf(row), row.getVersion(), placedChange);
        Carried carried = row.getCarried();
        boolean sameKind = carried.getKind().equals(kindSpec.getName());
        modelVersions.set(slot, sameKind ? carried.getModelVersion() : 0);
        readCaps.set(slot, carried.getReadCap());
        setChargeSeq(slot, Math.max(carried.getLastSeq(), time.getSeqFloor()));
        installPushed(slot, carried, sameKind);
        if (carried.hasOpenCharge()) {
            openCharges.put(row.getId(), carried.getOpenCharge());
            table.setFlag(slot, SensorTable.CHARGED, true);
        }
        if (sameKind) {
            table.setMisses(slot, carried.getMisses());
            table.setFlag(slot, SensorTable.ANSWERED_OUT, carried.getAnsweredOut());
            table.setFlag(slot, SensorTable.MISSED_SINCE_OUT, carried.getMissedSinceOut());
            table.setFlag(slot, SensorTable.OUTDATED, carried.getModelOutdated());
            if (carried.hasReading()) {
                LastReading reading = carried.getReading();
                table.setReading(slot, reading.getValue(), reading.getSeq(), reading.getTakenAtMs(), sentTickMillis);
            } else {
                table.setReading(slot, Double.NaN, 0, carried.getMovedAtMs(), 0);
            }
            if (carried.hasOutOfServiceAt()) {
                table.setOutOfServiceTime(slot, StoredIntervals.read(carried.getOutOfServiceAt()));
            }
        }
        locationEpochs.set(slot, carried.getStay());
        OldRules.loadArms(this, slot, carried);
        followGateway(slot);
        contents.forecaster().add(slot);
        if (sameKind && !carried.getModel().isEmpty()) {
            contents.forecaster().importModel(slot, carried.getModel().toByteArray());
        }
        if (saferRules() && sameKind && carried.hasNewest()) {
            newest.set(slot, NewestObservation.of(carried.getNewest()));
        } else {
            inferOrder(slot);
        }
        forgetImpossibleReading(slot);
        return slot;
    }

    private void installPushed(int slot, Carried carried, boolean sameKind) {
        Pushed pushed = carried.getPushed();
        if (carried.getLastSeq() == table.lastSeq(slot)) {
            table.setLastSeq(slot, carried.getLastSeq() - pushed.getNumbers());
            pushNumbers.setTaken(slot, pushed.getNumbers());
        }
        pushNumbers.setWaiting(
                slot, sameKind && pushed.getWaiting() && !carried.getModel().isEmpty());
        if (pushed.getWaitingHasHadALine() && uses(ClusterVersion.RELEASE_0_6)) {
            pushNumbers.noteWaitingHasHadALine(slot);
        }
        latestPushes.set(slot, uses(ClusterVersion.RELEASE_0_6) ? pushed.getLatestList() : List.of());
        pushNumbers.setLastReport(slot, sameKind && pushed.hasReport() ? pushed.getReport() : null);
        uplinks.set(
                slot,
                new Schedule(
                        pushed.getLastMs(),
                        pushed.getPeriodMs(),
                        pushed.getTrust(),
                        pushed.getAsOfMs(),
                        pushed.getSecondTaken()));
        uplinks.setLostMessages(slot, LostMessages.of(pushed.getLostMessages()));
        uplinks.setSource(slot, pushed.getSource());
        uplinks.setUntilMillis(slot, pushed.getUntilMs());
    }

    /** The highest number that a charge or a push has taken. An arm's reports may have higher ones. */
    public long highestSeq(int slot) {
        return table.lastSeq(slot) + pushNumbers.taken(slot);
    }

    /** Sets the number of the last charge, which must be no lower than {@link #highestSeq}. */
    void setChargeSeq(int slot, long seq) {
        table.setLastSeq(slot, seq);
        pushNumbers.setTaken(slot, 0);
    }

    /** Call whenever a slot's capacity is set. Every rebuild does, so a replica that did not would come to differ. */
    void forgetImpossibleReading(int slot) {
        ImpossibleValues.forget(this, slot);
    }

    /** Takes a later description of the kind that judges values as the present one does. */
    void restate(KindSpec kind) {
        boolean judgedModels = kindSpec.getJudgesModels();
        kindSpec = kind;
        if (!judgedModels && kind.getJudgesModels()) {
            IntStream.range(0, table.slots()).filter(table::isLive).forEach(this::forgetImpossibleReading);
        }
    }

    /** Leaves a sensor with its habits and no evidence, so it is unchecked until it is read. */
    public void forgetReadings(int slot) {
        table.setReading(slot, Double.NaN, 0, 0, 0);
        unvouch(slot);
        OldRules.forgetArm(this, slot);
        keepOnlyHabits(slot);
    }

    void keepOnlyHabits(int slot) {
        SensorChanges.forget(this, slot, () -> {
            pushNumbers.setWaiting(slot, false);
            pushNumbers.setLastReport(slot, null);
            Forecaster forecaster = contents.forecaster();
            forecaster.importModel(slot, Habits.alone(contents.kind(), forecaster.exportModel(slot)));
        });
    }

    /** Marks whether a slot's gateway can be reached. */
    void followGateway(int slot) {
        table.setFlag(slot, SensorTable.CUT_OFF, GatewayConditions.isCutOff(gateway(table.gatewayId(slot))));
    }

    /** Stops taking a sensor's silence as evidence, back to its last observation. */
    public void distrustArm(int slot) {
        OldRules.distrustArm(this, slot);
    }

    /** Assumes the worst of a sensor whose past is not known: that it is armed if it can be, and has spent everything. */
    void loseLedger(int slot, long leastDebtMillis, long afterChange) {
        if (table.has(slot, SensorTable.REPORTS)) {
            table.setFlag(slot, SensorTable.REPORTING, true);
        }
        OldRules.forgetArm(this, slot);
        owe(
                slot,
                Math.max(leastDebtMillis, Ledger.spentMillis(readsPerHour(slot), table.readsPerDay(slot))),
                afterChange);
    }

    /** Keeps a sensor's last reading from verifying anything. The old rules also forget when it said that it is out of service. */
    void unvouch(int slot) {
        table.setReading(slot, table.value(slot), table.seq(slot), table.takenAtMillis(slot), 0);
        if (!saferRules()) {
            table.setOutOfServiceTime(slot, TimeInterval.UNKNOWN);
        }
    }

    /** Leaves a departure record in the slot. */
    void retire(int slot, long change) {
        table.remove(slot, change);
        locationEpochs.forget(slot);
        pushNumbers.setWaiting(slot, false);
        pushNumbers.setLastReport(slot, null);
        contents.forecaster().remove(slot);
    }

    /** Sets a ledger to a debt that starts now, or, if {@code afterChange} is not 0, once that has been seen. */
    public void owe(int slot, long debtMillis, long afterChange) {
        if (afterChange == 0) {
            table.setFullAtMillis(slot, time.getTickMs() + debtMillis);
        } else {
            unanchored.put(table.id(slot), new Unanchored(debtMillis, afterChange));
            table.setFullAtMillis(slot, NOT_YET_MILLIS);
        }
    }

    Sensor sensorOf(Registration row) {
        return new Sensor(
                row.getId(),
                kindSpec.getName(),
                row.getGateway(),
                row.getLat(),
                row.getLon(),
                row.getName(),
                row.getCapacity(),
                row.getReadsPerHour(),
                row.getPaused(),
                row.getOutOfService(),
                row.getReports(),
                Attributes.ofPacked(row.getAttributes().toByteArray()),
                row.getDevice(),
                row.getHeartbeatS(),
                row.getOnWake() ? Reach.ON_WAKE : Reach.ALWAYS,
                row.getReadsPerDay());
    }

    /** The sensors as they are, for use before the next change. */
    public SensorRows rows() {
        return new SensorRows(
                kindSpec.getName(),
                time.getTickMs(),
                table,
                modelVersions,
                readCaps,
                openCharges,
                unanchored,
                arms,
                locationEpochs,
                pushNumbers,
                uplinks,
                latestPushes,
                recentPushes,
                newest,
                contents.forecaster()::exportModel);
    }

    /** The sensors as they are, for any one thread to use later. It only copies arrays, in about a millisecond. */
    SensorRows frozenRows() {
        return new SensorRows(
                kindSpec.getName(),
                time.getTickMs(),
                table.frozenCopy(),
                modelVersions.copy(),
                readCaps.copy(),
                new HashMap<>(openCharges),
                new HashMap<>(unanchored),
                arms.copy(),
                locationEpochs.copy(),
                pushNumbers.copy(),
                uplinks.copy(),
                latestPushes.copy(),
                recentPushes.copy(),
                newest.copy(),
                contents.forecaster().captureModels());
    }
}

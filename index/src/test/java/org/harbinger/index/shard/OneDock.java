package org.harbinger.index.shard;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.SplittableRandom;
import org.harbinger.api.ClusterVersion;
import org.harbinger.core.forecast.Forecaster;
import org.harbinger.core.table.SensorTable;
import org.harbinger.index.shard.old.SharedBudget;
import org.harbinger.index.shard.wire.ArmTerms;
import org.harbinger.index.shard.wire.Carried;
import org.harbinger.index.shard.wire.Charge;
import org.harbinger.index.shard.wire.ClockError;
import org.harbinger.index.shard.wire.Close;
import org.harbinger.index.shard.wire.Contacts;
import org.harbinger.index.shard.wire.Crossing;
import org.harbinger.index.shard.wire.Distrust;
import org.harbinger.index.shard.wire.Ending;
import org.harbinger.index.shard.wire.Freeze;
import org.harbinger.index.shard.wire.Held;
import org.harbinger.index.shard.wire.Leaver;
import org.harbinger.index.shard.wire.ModelUpload;
import org.harbinger.index.shard.wire.Observe;
import org.harbinger.index.shard.wire.OpenCharge;
import org.harbinger.index.shard.wire.Place;
import org.harbinger.index.shard.wire.Push;
import org.harbinger.index.shard.wire.PushFate;
import org.harbinger.index.shard.wire.Registration;
import org.harbinger.index.shard.wire.StateHeader;
import org.harbinger.index.shard.wire.UploadModels;

/** A shard of one dock under today's rules, with the entries that its leader and its directory would log. */
final class OneDock {
    static final double OUT = Double.NaN;

    long nowMillis = 1_800_000_000_123L;
    ShardState state;

    private final Registration.Builder row = Registration.newBuilder()
            .setId("s")
            .setGateway("g")
            .setReports(true)
            .setReadsPerHour(30);
    /** How far the leader's clock is ahead of the true time, which all arguments are in. */
    int leaderAheadMillis;

    private final ClusterVersion rules;
    private long tickMillis;

    OneDock() {
        this(ClusterVersion.NEWEST);
    }

    OneDock(ClusterVersion rules) {
        this.rules = rules;
        state = PushesTest.opened(rules);
        place(null);
    }

    PushFate push(double value, long takenMillis) {
        return push(value, takenMillis, 0);
    }

    PushFate push(double value, long takenMillis, long asOfMillis) {
        Push.Builder push = Push.newBuilder()
                .setAsOfMs(asOfMillis)
                .setId("s")
                .setTakenAtMs(takenMillis)
                .setAheadMs((int) Math.max(0, takenMillis - nowMillis));
        Observe.Builder entry =
                Observe.newBuilder().setAtMs(nowMillis).addPushes(Double.isNaN(value) ? push : push.setValue(value));
        return Pushes.apply(state, entry.build()).getFirst();
    }

    /** Gives the read's number. Shard time leaps, so the budget never refuses one. */
    long charge(boolean arms) {
        contacts(Contacts.newBuilder());
        tickMillis += 86_400_000;
        OpenCharge.Builder open = OpenCharge.newBuilder().setGateway("g").setChargedAtMs(nowMillis + leaderAheadMillis);
        if (arms) {
            open.setBudget(30)
                    .setArm(ArmTerms.newBuilder()
                            .addEdges(15)
                            .setMostReports(8)
                            .setGapMs(SharedBudget.leastGapMillis(30))
                            .setBurst(2)
                            .setPeriodMs(60_000));
        }
        return contacts(Contacts.newBuilder()
                        .addCharges(Charge.newBuilder().setId("s").setCharge(open)))
                .getFirst();
    }

    /** The gateway has this answer now. */
    void answer(long seq, double value) {
        answer(seq, value, 0, nowMillis);
    }

    /** @param ageMillis 0 unless it is a stored sample */
    void answer(long seq, double value, long ageMillis, long heardMillis) {
        Close.Builder close =
                close(seq, value, ageMillis > 0).setAgeMs(ageMillis).setHeardAtMs(heardMillis + leaderAheadMillis);
        contacts(Contacts.newBuilder().addCloses(close));
    }

    void miss(long seq) {
        contacts(Contacts.newBuilder().addCloses(close(seq, 0, false).setEnding(Ending.ENDING_NO_REPLY)));
    }

    void report(long seq, double value, long heardMillis) {
        contacts(Contacts.newBuilder()
                .addCrossings(Crossing.newBuilder()
                        .setReport(close(seq, value, true).setAgeMs(0))
                        .setGateway("g")
                        .setCell(state.table.cell(slot()))
                        .setHeardAtMs(heardMillis + leaderAheadMillis)));
    }

    void uploadHistory(double lastValue, long endMillis) {
        Forecaster fitter = new OneDock().state.contents.forecaster();
        fitter.observe(0, lastValue, endMillis);
        ModelUpload.Builder upload = ModelUpload.newBuilder()
                .setId("s")
                .setVersion((int) state.modelVersions.get(slot()) + 1)
                .setModel(ByteString.copyFrom(fitter.exportModel(0)));
        new Registrar(state, 0)
                .upload(UploadModels.newBuilder()
                        .setSparesUndated(true)
                        .addRows(upload)
                        .build());
    }

    void declareFaultCode(double code) {
        ShardImage image = ShardImage.capture(state).get();
        StateHeader.Builder header = image.header().toBuilder();
        header.getKindBuilder()
                .setJudgesModels(true)
                .setHasFaultCodes(true)
                .clearFaultCodes()
                .addFaultCodes(code);
        state = image.with(header).toState(new SplittableRandom(1), 0);
    }

    void restart() {
        state = ShardImage.of(ShardImage.capture(state).get().toBytes()).toState(new SplittableRandom(1), 0);
    }

    void setCapacity(int capacity) {
        row.setCapacity(capacity);
        place(null);
    }

    void setHeartbeat(int seconds) {
        row.setHeartbeatS(seconds);
        place(null);
    }

    void moveToAnotherShard(double lat, int capacity) {
        Carried carried = leave();
        row.setLat(lat).setCapacity(capacity);
        place(carried);
    }

    void removeAndRegisterAgain() {
        Carried carried = leave();
        place(LocationEpochs.leftBy(carried)
                .setLastSeq(carried.getLastSeq())
                .setReporting(carried.getReporting().toBuilder().clearArm())
                .build());
    }

    /** What a restore does to the sensors that a shard holds, or without {@code keepsReadings} a forced recovery. */
    void distrust(boolean keepsReadings) {
        LostLedgers.distrust(
                state,
                Distrust.newBuilder()
                        .setSeqFloor(state.highestSeq(slot()) + 1_000)
                        .setCautious(true)
                        .setKeepsMoveDates(true)
                        .setKeepsReadings(keepsReadings)
                        .setRestoredAtMs(nowMillis)
                        .build());
    }

    void stepClockBack(long millis) {
        nowMillis -= millis;
        contacts(Contacts.newBuilder().setUndates(true));
    }

    void stepClockBackALittle(long millis) {
        nowMillis -= millis;
        contacts(Contacts.newBuilder().setUndates(true).setSparesPushes(true));
    }

    void stepClockForward(long millis) {
        nowMillis += millis;
        contacts(Contacts.newBuilder().setGainedMs(millis));
    }

    /** An entry that only gives the time. */
    void tick() {
        contacts(Contacts.newBuilder());
    }

    /** Lets time pass, and shows a push that is then due. */
    void run(long millis) {
        nowMillis += millis;
        Pushes.apply(
                state,
                Observe.newBuilder().addAllDue(Pushes.due(state, nowMillis)).build());
    }

    /** What a search goes by: a value as {@link #named}, or "unchecked". */
    String evidence() {
        if (state.contents.search().evidence().atMillis(slot()) == Long.MIN_VALUE) {
            return "unchecked";
        }
        boolean out = state.table.has(slot(), SensorTable.ANSWERED_OUT);
        return named(out ? OUT : state.contents.forecaster().lastValue(slot()));
    }

    static String named(double value) {
        return Double.isNaN(value) ? "out of service" : "" + (int) value;
    }

    double reading() {
        return state.table.value(slot());
    }

    boolean mayVerify() {
        return state.table.sentTickMillis(slot()) > 0;
    }

    int slot() {
        return state.table.slotOf("s");
    }

    private Carried leave() {
        Carried carried = freeze();
        state = PushesTest.opened(rules);
        return carried;
    }

    Carried freeze() {
        Leaver.Builder leaver = Leaver.newBuilder().setId("s").setVersion(row.getVersion() + 1);
        return new Registrar(state, 0)
                .freeze(Freeze.newBuilder().addRows(leaver).build())
                .getFirst()
                .getCarried();
    }

    void place(Carried carried) {
        Registration.Builder placed = row.setVersion(row.getVersion() + 1).clone();
        new Registrar(state, 0)
                .place(Place.newBuilder()
                        .addRows(carried == null ? placed : placed.setCarried(carried))
                        .setAtMs(nowMillis)
                        .setNotesStays(true)
                        .build());
    }

    private static Close.Builder close(long seq, double value, boolean stale) {
        Ending ending = stale ? Ending.ENDING_STALE_READING : Ending.ENDING_READING;
        return Close.newBuilder()
                .setId("s")
                .setSeq(seq)
                .setRules(Readings.RULES)
                .setHeld(Held.HELD_ARMED)
                .setEnding(Double.isNaN(value) ? Ending.ENDING_OUT_OF_SERVICE : ending)
                .setValue(Double.isNaN(value) ? 0 : value);
    }

    private List<Long> contacts(Contacts.Builder entry) {
        entry.setClockError(ClockError.newBuilder()
                .setAheadMs(Math.max(0, leaderAheadMillis))
                .setBehindMs(Math.max(0, -leaderAheadMillis)));
        entry.setTerm(1)
                .setAtMs(nowMillis + leaderAheadMillis)
                .setTickMs(tickMillis)
                .setSeenChange(state.table.change());
        return Accounts.apply(state, entry.build(), (_, _) -> {});
    }
}

package org.harbinger.index.shard;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.harbinger.api.Attributes;
import org.harbinger.api.ClusterVersion;
import org.harbinger.api.Family;
import org.harbinger.api.Kind;
import org.harbinger.api.Sensor;
import org.harbinger.api.WireNames;
import org.harbinger.core.forecast.Forecaster;
import org.harbinger.core.geo.Cells;
import org.harbinger.core.table.SensorTable;
import org.harbinger.index.feed.FeedLog;
import org.harbinger.index.feed.LoneFeedLog;
import org.harbinger.index.shard.old.SharedBudget;
import org.harbinger.index.shard.old.UnseenArms;
import org.harbinger.index.shard.wire.ArmNews;
import org.harbinger.index.shard.wire.ArmOrigin;
import org.harbinger.index.shard.wire.ArmTerms;
import org.harbinger.index.shard.wire.Carried;
import org.harbinger.index.shard.wire.Charge;
import org.harbinger.index.shard.wire.Close;
import org.harbinger.index.shard.wire.Command;
import org.harbinger.index.shard.wire.Contacts;
import org.harbinger.index.shard.wire.Crossing;
import org.harbinger.index.shard.wire.Distrust;
import org.harbinger.index.shard.wire.Ending;
import org.harbinger.index.shard.wire.GatewayNews;
import org.harbinger.index.shard.wire.Held;
import org.harbinger.index.shard.wire.Leaver;
import org.harbinger.index.shard.wire.ModelUpload;
import org.harbinger.index.shard.wire.Observe;
import org.harbinger.index.shard.wire.Open;
import org.harbinger.index.shard.wire.OpenCharge;
import org.harbinger.index.shard.wire.Push;
import org.harbinger.index.shard.wire.Registration;
import org.harbinger.index.shard.wire.UploadModels;

/**
 * Writes a release's sample for {@link ReleasedLogTest}: for each family, random commands for a new shard, with every
 * field set as that release sets it, and a snapshot after each part of them. The first part is of cluster version 9, and the
 * rest of 10. Run it against the release's classes, with the name of a new zip file and a seed.
 */
final class SampleLogs {
    static final int PARTS = 8;

    private static final int SENSORS = 12;
    private static final int COMMANDS = 9_600;
    private static final long START_MILLIS = 1_800_000_000_000L;

    private final Map<String, Registration> placed = new HashMap<>();
    private final List<Push> pushed = new ArrayList<>();
    private final SplittableRandom random;
    private final Kind kind;
    private final ShardState state;
    private long version;
    private long tickMillis;

    private SampleLogs(Kind kind, long seed) {
        this.kind = kind;
        this.random = new SplittableRandom(10 * seed + kind.family().ordinal());
        Open.Builder open = Open.newBuilder().setKind(KindSpecs.of(kind, 1)).setToCell(Long.MAX_VALUE);
        this.state = ShardImage.empty(open.build()).toState(new SplittableRandom(1), 0);
        state.feed.attach(LoneFeedLog.create());
    }

    public static void main(String[] arguments) throws IOException {
        try (FileSystem zip = FileSystems.newFileSystem(Path.of(arguments[0]), Map.of("create", "true"))) {
            for (Kind kind : List.of(Kind.BIKE_DOCK, Kind.AIR_MONITOR, Kind.PARKING_BAY)) {
                SampleLogs sample = new SampleLogs(kind, Long.parseLong(arguments[1]));
                for (int part = 0; part < PARTS; part++) {
                    String name = WireNames.of(kind.family()) + "." + part;
                    try (OutputStream log = Files.newOutputStream(zip.getPath(name + ".log"));
                            OutputStream snapshot = Files.newOutputStream(zip.getPath(name + ".snapshot"))) {
                        sample.write(part, log, snapshot);
                    }
                }
            }
        }
    }

    private void write(int part, OutputStream log, OutputStream snapshot) throws IOException {
        state.takeRules(part == 0 ? ClusterVersion.SAFER_RULES : ClusterVersion.RELEASE_0_5);
        for (int step = part * COMMANDS / PARTS; step < (part + 1) * COMMANDS / PARTS; step++) {
            Command command = command(step);
            command.writeDelimitedTo(log);
            apply(state, command);
        }
        ShardImage.capture(state).get().writeTo(snapshot);
    }

    static void apply(ShardState state, Command command) {
        FeedLog feed = state.feed.log();
        if (feed != null) {
            feed.begin(
                    command.hasContacts()
                            ? command.getContacts().getAtMs()
                            : command.getObserve().getAtMs());
        }
        switch (command.getCommandCase()) {
            case CONTACTS -> Accounts.apply(state, command.getContacts(), (_, _) -> {});
            case OBSERVE -> Pushes.apply(state, command.getObserve());
            case DISTRUST -> LostLedgers.distrust(state, command.getDistrust());
            default -> new Registrar(state, 0).apply(command);
        }
    }

    private Command command(int step) {
        Command.Builder command = Command.newBuilder();
        if (step == 0) {
            command.getContactsBuilder().setTerm(1).setOpensTerm(true);
        } else if (step == COMMANDS / 2 || step == 3 * COMMANDS / 4) {
            boolean restores = step == COMMANDS / 2;
            command.setDistrust(Distrust.newBuilder()
                    .setSeqFloor(1_000_000L * step)
                    .setKeepsReadings(restores)
                    .setFollowsAnotherCluster(restores)
                    .setCautious(true)
                    .setKeepsMoveDates(true)
                    .setRestoredAtMs(START_MILLIS + tickMillis));
        } else if (random.nextInt(3) == 0) {
            command.setObserve(pushes());
        } else if (random.nextInt(40) == 0) {
            command.setUploadModels(history());
        } else if (random.nextInt(12) == 0) {
            changeRegistry(command);
        } else {
            command.setContacts(contacts());
        }
        return command.build();
    }

    private void changeRegistry(Command.Builder command) {
        String id = "d" + random.nextInt(SENSORS);
        Registration old = placed.get(id);
        if (old != null && random.nextInt(10) == 0) {
            Leaver.Builder leaver = Leaver.newBuilder()
                    .setId(id)
                    .setVersion(++version)
                    .setCell(Cells.of(old.getLat(), old.getLon()))
                    .setMoves(random.nextBoolean());
            if (random.nextBoolean()) {
                command.getFreezeBuilder().addRows(leaver);
            } else {
                command.getDepartBuilder().addRows(leaver);
            }
            return;
        }
        Registration.Builder row = old != null
                ? old.toBuilder()
                : Registration.newBuilder()
                        .setId(id)
                        .setGateway("g0")
                        .setLat(51.5)
                        .setLon(random.nextInt(100) * 1e-4)
                        .setReadsPerHour(30)
                        .setReports(state.hasArms());
        row.setReports(row.getReports() && state.hasArms());
        switch (random.nextInt(state.hasArms() ? 9 : 12)) {
            case 9 -> row.setHeartbeatS(random.nextInt(3) * 300);
            case 10 -> row.setReadsPerDay(random.nextBoolean() ? 0 : random.nextInt(1, 200));
            case 11 -> row.setOnWake(random.nextInt(4) == 0);
            case 8 -> row.setDevice(row.getReports() || random.nextBoolean() ? "" : "post");
            case 0, 1 -> row.setLat(51.5 + random.nextInt(4) * 5e-5);
            case 2 ->
                row.setAttributes(ByteString.copyFrom(
                        Attributes.of(Map.of("n", "" + version)).packed()));
            case 3 -> row.setGateway("g" + random.nextInt(2));
            case 4 -> row.setReadsPerHour(random.nextBoolean() ? 30 : random.nextInt(1, 31));
            case 5 -> row.setOutOfService(random.nextInt(4) == 0);
            case 6 -> row.setReports(state.hasArms() && row.getDevice().isEmpty() && random.nextInt(4) > 0);
            default -> row.setCapacity(kind.family() == Family.COUNT ? random.nextInt(5) * 10 : 0);
        }
        placed.put(id, row.setVersion(++version).build());
        if (random.nextInt(20) == 0) {
            row.setOwed(
                    state.hasArms()
                            ? UnseenArms.OWED
                            : Carried.newBuilder()
                                    .setDebtMs(random.nextInt(600_000))
                                    .setReadCap(random.nextInt(3) * 10)
                                    .build());
        }
        row.setClearsReadCap(!state.hasArms() && random.nextInt(10) == 0);
        command.getPlaceBuilder()
                .addRows(row)
                .setAtMs(START_MILLIS + tickMillis)
                .setNotesStays(true);
    }

    private Observe.Builder pushes() {
        long nowMillis = START_MILLIS + tickMillis;
        Observe.Builder entry = Observe.newBuilder().setAtMs(nowMillis).addAllDue(Pushes.due(state, nowMillis));
        for (int lines = random.nextInt(1, 5); lines > 0; lines--) {
            boolean repeats = !pushed.isEmpty() && random.nextInt(5) == 0;
            Push push = repeats ? pushed.get(Math.max(0, pushed.size() - random.nextInt(1, 20))) : push(nowMillis);
            pushed.add(push);
            entry.addPushes(push);
        }
        if (!state.hasArms() && random.nextInt(200) == 0) {
            entry.addDeafGateways("g" + random.nextInt(2));
        }
        return entry;
    }

    private Push push(long nowMillis) {
        long takenMillis = nowMillis - random.nextInt(-3_000, random.nextBoolean() ? 15_000 : 300_000);
        takenMillis -= random.nextInt(3) == 0 ? takenMillis % 1_000 : 0;
        Push.Builder push = Push.newBuilder()
                .setId("d" + random.nextInt(SENSORS))
                .setTakenAtMs(takenMillis)
                .setAheadMs((int) Math.max(0, takenMillis - nowMillis));
        if (random.nextInt(3) == 0) {
            push.setAsOfMs(nowMillis - random.nextInt(20_000)).setReopens(random.nextInt(5) == 0);
        }
        if (!state.hasArms()) {
            push.setSource(random.nextInt(3));
            if (random.nextInt(4) == 0) {
                push.setSpanMs((long) random.nextInt(3) * random.nextInt(20_000));
            }
            if (random.nextInt(8) == 0) {
                return push.setUnknown(true)
                        .clearReopens()
                        .setMisdated(random.nextInt(5) == 0)
                        .build();
            }
        }
        return (random.nextInt(6) == 0 ? push : push.setValue(value())).build();
    }

    private UploadModels.Builder history() {
        SensorTable one = new SensorTable(1);
        Forecaster fitter = new Forecaster(kind, one);
        fitter.add(one.add(Sensor.of("any", kind.name(), "g0", 0, 0), 1));
        fitter.observe(0, value(), START_MILLIS + tickMillis - random.nextInt(100_000));
        String id = "d" + random.nextInt(SENSORS);
        int slot = state.table.slotOf(id);
        return UploadModels.newBuilder()
                .setSparesUndated(true)
                .addRows(ModelUpload.newBuilder()
                        .setId(id)
                        .setVersion(slot == SensorTable.NO_SLOT ? 1 : (int) state.modelVersions.get(slot) + 1)
                        .setModel(ByteString.copyFrom(fitter.exportModel(0))));
    }

    private int value() {
        return random.nextInt(kind.family() == Family.TWO_STATE ? 2 : 45);
    }

    private Contacts.Builder contacts() {
        tickMillis += random.nextInt(random.nextInt(4) == 0 ? 30_000 : 1_000);
        long nowMillis = START_MILLIS + tickMillis;
        SensorTable table = state.table;
        Contacts.Builder entry = Contacts.newBuilder()
                .setTerm(1)
                .setTickMs(tickMillis)
                .setSeenChange(table.change())
                .setAtMs(nowMillis)
                .setUndates(random.nextInt(400) == 0)
                .setSparesPushes(random.nextBoolean())
                .setGainedMs(random.nextInt(600) == 0 ? 20_000 : 0);
        String id = "d" + random.nextInt(SENSORS);
        int slot = table.slotOf(id);
        if (slot == SensorTable.NO_SLOT || random.nextInt(30) == 0) {
            return entry.addGateways(GatewayNews.newBuilder()
                    .setId("g" + random.nextInt(2))
                    .setBootId(random.nextInt(8) == 0 ? 2 : 1)
                    .setConditionValue(random.nextBoolean() ? 0 : random.nextInt(4))
                    .setArmsLostMs(random.nextInt(8) == 0 ? nowMillis : 0)
                    .setSinceMs(nowMillis - 5_000)
                    .setAtMs(nowMillis));
        }
        if (table.has(slot, SensorTable.CHARGED)) {
            return entry.addCloses(answer(id, table.lastSeq(slot)));
        }
        if (state.hasArms() && random.nextInt(12) == 0) {
            return entry.addArms(ArmNews.newBuilder()
                    .setId(id)
                    .setOrigin(ArmOrigin.newBuilder()
                            .setGateway(random.nextInt(4) == 0 ? "" : "g" + random.nextInt(2))
                            .setBudget(30))
                    .setGatewayGone(random.nextInt(4) == 0));
        }
        if (state.hasArms() && random.nextInt(4) == 0) {
            return entry.addCrossings(Crossing.newBuilder()
                    .setReport(answer(id, table.seq(slot) + random.nextInt(3))
                            .setAgeMs(random.nextInt(20_000))
                            .setDoubtMs(random.nextInt(2) * 30_000)
                            .setEnding(
                                    random.nextInt(6) == 0
                                            ? Ending.ENDING_OUT_OF_SERVICE
                                            : Ending.ENDING_STALE_READING))
                    .setGateway(table.gatewayId(slot))
                    .setCell(table.cell(slot))
                    .setHeardAtMs(nowMillis));
        }
        return entry.addCharges(Charge.newBuilder().setId(id).setCharge(charge(slot, nowMillis)));
    }

    private OpenCharge.Builder charge(int slot, long nowMillis) {
        int budget = state.table.readsPerHour(slot);
        OpenCharge.Builder charge = OpenCharge.newBuilder()
                .setGateway(state.table.gatewayId(slot))
                .setBootId(1)
                .setChargedAtMs(nowMillis);
        ArmTerms.Builder arm = ArmTerms.newBuilder()
                .addEdges(kind.family() == Family.TWO_STATE ? 1 : 15)
                .setMostReports(8)
                .setGapMs((int) SharedBudget.leastGapMillis(30))
                .setBurst(1)
                .setPeriodMs(60_000);
        return switch (state.hasArms() ? random.nextInt(4) : 2) {
            case 0 -> charge.setArm(arm).setBudget(budget);
            case 1 -> charge.setArm(ArmTerms.getDefaultInstance()).setBudget(budget);
            default -> charge;
        };
    }

    private Close.Builder answer(String id, long seq) {
        return Close.newBuilder()
                .setId(id)
                .setSeq(seq)
                .setEndingValue(random.nextInt(4) > 0 ? Ending.ENDING_READING_VALUE : random.nextInt(6))
                .setValue(value())
                .setAgeMs(random.nextInt(600_000))
                .setHeldValue(!state.hasArms() ? 0 : random.nextBoolean() ? Held.HELD_ARMED_VALUE : random.nextInt(5))
                .setHeardAtMs(START_MILLIS + tickMillis)
                .setEndpoint(random.nextInt(20) == 0 ? random.nextInt(4) * 7L : 7)
                .setOnlyEndpoint(random.nextInt(8) > 0)
                .setBurst(random.nextInt(2))
                .setUnknownSensor(random.nextInt(40) == 0)
                .setPaysForOldArm(true)
                .setRules(Readings.RULES);
    }
}

package org.harbinger.index.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.harbinger.api.Attributes;
import org.harbinger.api.Family;
import org.harbinger.core.geo.Cells;
import org.harbinger.core.table.SensorTable;
import org.harbinger.index.shard.old.SharedBudget;
import org.harbinger.index.shard.wire.ArmTerms;
import org.harbinger.index.shard.wire.Charge;
import org.harbinger.index.shard.wire.Close;
import org.harbinger.index.shard.wire.Command;
import org.harbinger.index.shard.wire.Contacts;
import org.harbinger.index.shard.wire.Crossing;
import org.harbinger.index.shard.wire.Ending;
import org.harbinger.index.shard.wire.GatewayNews;
import org.harbinger.index.shard.wire.Held;
import org.harbinger.index.shard.wire.KindSpec;
import org.harbinger.index.shard.wire.LastReading;
import org.harbinger.index.shard.wire.Leaver;
import org.harbinger.index.shard.wire.Observe;
import org.harbinger.index.shard.wire.Open;
import org.harbinger.index.shard.wire.OpenCharge;
import org.harbinger.index.shard.wire.Push;
import org.harbinger.index.shard.wire.Registration;
import org.harbinger.index.shard.wire.StoredSensor;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each replica restarts and tidies at moments of its own, so no state may depend on when it was last rebuilt. */
class RebuiltStateTest {
    private static final int SENSORS = 6;

    private final Map<String, Registration> placed = new HashMap<>();
    private SplittableRandom random;
    private ShardState steady;
    private long version;
    private long tickMillis;
    private boolean currentRules;
    private boolean withPushes;
    private int saferRulesFromStep = -1;
    private final Map<String, LastReading> shown = new HashMap<>();

    @ParameterizedTest
    @ValueSource(longs = {0, 1, 2, 3})
    void shouldDoSoAcrossTheChangeToTheSaferRules(long seed) {
        saferRulesFromStep = 400 * (int) seed;
        shouldDoSoWithPushesWhoseNumbersNeverFall(seed);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void shouldDoSoWithPushesWhoseNumbersNeverFall(long seed) {
        withPushes = true;
        shouldDoSoUnderTheCurrentRulesToo(seed);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void shouldDoSoUnderTheCurrentRulesToo(long seed) {
        currentRules = true;
        shouldMatchAStateThatWasNeverRebuilt(seed);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void shouldMatchAStateThatWasNeverRebuilt(long seed) {
        random = new SplittableRandom(seed);
        steady = opened();
        ShardState rebuilt = opened();

        for (int step = 0; step < 2_000; step++) {
            if (step == saferRulesFromStep) {
                steady.takeSaferRules();
                rebuilt.takeSaferRules();
            }
            Command command = random.nextInt(5) == 0
                    ? registryCommand()
                    : withPushes && random.nextInt(3) == 0 ? pushes() : contacts();
            assertThat(apply(rebuilt, command)).isEqualTo(apply(steady, command));
            if (random.nextInt(10) == 0) {
                ShardImage tidy = ShardImage.capture(rebuilt, rebuilt.info(), rebuilt.table.change())
                        .get();
                rebuilt = ShardImage.of(tidy.toBytes()).toState(new SplittableRandom(step), 0);
            }
            assertThat(sensorsOf(rebuilt))
                    .as("after step %s, %s", step, command)
                    .isEqualTo(sensorsOf(steady));
            assertThat(rebuilt.fences).isEqualTo(steady.fences);
            if (withPushes) {
                assertThatNumbersRise();
            }
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void shouldDescribeASplitsChildAlikeBeforeAndAfterItIsBuilt(long seed) {
        random = new SplittableRandom(seed);
        steady = opened();
        for (int step = 0; step < 50; step++) {
            apply(steady, registryCommand());
        }

        ShardImage child =
                ShardImage.childOf(steady, steady.contents.fromCell()).get();

        assertThat(child.header().getInfo().getSensors()).isPositive();
        assertThat(child.header().getInfo()).isEqualTo(child.toState(random, 0).info());
    }

    /** A number also never stands for two readings. A sensor that departs here comes back without its tombstone. */
    private void assertThatNumbersRise() {
        Map<String, StoredSensor> sensors = sensorsOf(steady);
        shown.keySet().retainAll(sensors.keySet());
        sensors.forEach((id, row) -> {
            LastReading now = row.getRegistration().getCarried().getReading();
            LastReading before = now.getSeq() == 0 ? null : shown.put(id, now);
            if (before != null && !before.equals(now)) {
                assertThat(now.getSeq()).isGreaterThan(before.getSeq());
            }
        });
    }

    private Command pushes() {
        tickMillis += random.nextInt(3_000);
        long nowMillis = 1_800_000_000_000L + tickMillis;
        Push.Builder push = Push.newBuilder()
                .setId("d" + random.nextInt(SENSORS))
                .setTakenAtMs(random.nextBoolean() ? nowMillis / 60_000 * 60_000 : nowMillis - random.nextInt(20_000));
        Observe.Builder observe = Observe.newBuilder()
                .setAtMs(nowMillis)
                .addPushes(random.nextInt(8) == 0 ? push : push.setValue(random.nextInt(45)))
                .addAllDue(random.nextInt(4) == 0 ? List.of("d" + random.nextInt(SENSORS)) : List.of());
        return Command.newBuilder().setObserve(observe).build();
    }

    private Command registryCommand() {
        String id = "d" + random.nextInt(SENSORS);
        Registration old = placed.get(id);
        Command.Builder command = Command.newBuilder();
        if (old != null && random.nextInt(8) == 0) {
            Leaver.Builder leaver =
                    Leaver.newBuilder().setId(id).setVersion(++version).setMoves(random.nextBoolean());
            if (random.nextBoolean()) {
                command.getFreezeBuilder().addRows(leaver);
            } else {
                command.getDepartBuilder().addRows(leaver);
            }
            return command.build();
        }
        Registration.Builder row = old != null
                ? old.toBuilder()
                : Registration.newBuilder()
                        .setId(id)
                        .setGateway("g0")
                        .setReadsPerHour(30)
                        .setReports(true);
        switch (random.nextInt(9)) {
            case 0 -> row.setLat(random.nextInt(3) * 0.00005);
            case 1 ->
                row.setAttributes(ByteString.copyFrom(
                        Attributes.of(Map.of("n", "" + version)).packed()));
            case 2 -> row.setGateway("g" + random.nextInt(2));
            case 3 -> row.setReadsPerHour(random.nextBoolean() ? 30 : random.nextInt(1, 31));
            case 4 -> row.setOutOfService(random.nextInt(4) == 0);
            case 5 -> row.setReports(random.nextInt(4) > 0);
            default -> row.setCapacity(random.nextInt(5) * 10);
        }
        placed.put(id, row.setVersion(++version).build());
        command.getPlaceBuilder().addRows(row);
        if (currentRules) {
            command.getPlaceBuilder().setAtMs(1_800_000_000_000L + tickMillis).setNotesStays(true);
        }
        return command.build();
    }

    private Command contacts() {
        tickMillis += random.nextInt(60_000);
        long nowMillis = 1_800_000_000_000L + tickMillis;
        SensorTable table = steady.table;
        Contacts.Builder entry =
                Contacts.newBuilder().setTerm(1).setTickMs(tickMillis).setSeenChange(table.change());
        String id = "d" + random.nextInt(SENSORS);
        int slot = table.slotOf(id);
        if (slot == SensorTable.NO_SLOT || random.nextInt(20) == 0) {
            entry.addGateways(GatewayNews.newBuilder()
                    .setId("g" + random.nextInt(2))
                    .setBootId(random.nextInt(8) == 0 ? 2 : 1)
                    .setConditionValue(random.nextBoolean() ? 0 : random.nextInt(4))
                    .setSinceMs(nowMillis - 5_000)
                    .setAtMs(nowMillis));
        } else if (table.has(slot, SensorTable.CHARGED)) {
            entry.addCloses(answer(id, table.lastSeq(slot)));
        } else if (random.nextInt(3) == 0) {
            entry.addCrossings(Crossing.newBuilder()
                    .setReport(
                            answer(id, (withPushes && random.nextBoolean() ? table.lastSeq(slot) : table.seq(slot)) + 1)
                                    .setEnding(Ending.ENDING_STALE_READING))
                    .setGateway(table.gatewayId(slot))
                    .setCell(table.cell(slot))
                    .setHeardAtMs(nowMillis));
        } else {
            entry.addCharges(Charge.newBuilder().setId(id).setCharge(charge(slot, nowMillis)));
        }
        return Command.newBuilder().setContacts(entry).build();
    }

    private OpenCharge.Builder charge(int slot, long nowMillis) {
        OpenCharge.Builder charge = OpenCharge.newBuilder()
                .setGateway(steady.table.gatewayId(slot))
                .setBootId(1)
                .setChargedAtMs(nowMillis);
        ArmTerms.Builder arm = ArmTerms.newBuilder()
                .addEdges(15)
                .setMostReports(8)
                .setGapMs((int) SharedBudget.leastGapMillis(30))
                .setBurst(1)
                .setPeriodMs(60_000);
        return switch (random.nextInt(4)) {
            case 0 -> charge.setArm(arm);
            case 1 -> charge.setArm(ArmTerms.getDefaultInstance());
            default -> charge;
        };
    }

    private Close.Builder answer(String id, long seq) {
        return Close.newBuilder()
                .setId(id)
                .setSeq(seq)
                .setEndingValue(random.nextBoolean() ? Ending.ENDING_READING_VALUE : random.nextInt(6))
                .setValue(random.nextInt(45))
                .setAgeMs(random.nextInt(600_000))
                .setHeldValue(random.nextBoolean() ? Held.HELD_ARMED_VALUE : random.nextInt(5))
                .setRules(currentRules ? Readings.RULES : random.nextInt(2));
    }

    private static List<?> apply(ShardState state, Command command) {
        if (command.hasObserve()) {
            return Pushes.apply(state, command.getObserve());
        }
        return command.hasContacts()
                ? Accounts.apply(state, command.getContacts(), (_, _) -> {})
                : new Registrar(state, 0).apply(command);
    }

    private static Map<String, StoredSensor> sensorsOf(ShardState state) {
        Map<String, StoredSensor> sensors = new HashMap<>();
        state.rows()
                .stored(0, Cells.END, Long.MAX_VALUE)
                .forEach(row -> sensors.put(row.getRegistration().getId(), row));
        return sensors;
    }

    private ShardState opened() {
        KindSpec.Builder kind = KindSpec.newBuilder()
                .setName("bike-dock")
                .setFamily(Family.COUNT.ordinal())
                .setJudgesModels(currentRules)
                .setMax(100);
        ShardState state = ShardImage.empty(
                        Open.newBuilder().setKind(kind).setToCell(Cells.END).build())
                .toState(new SplittableRandom(1), 0);
        Accounts.apply(
                state, Contacts.newBuilder().setTerm(1).setOpensTerm(true).build(), (_, _) -> {});
        return state;
    }
}

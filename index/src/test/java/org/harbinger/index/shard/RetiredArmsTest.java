package org.harbinger.index.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.harbinger.api.ClusterVersion;
import org.harbinger.core.table.SensorTable;
import org.harbinger.index.shard.old.ArmRows;
import org.harbinger.index.shard.old.Origin;
import org.harbinger.index.shard.old.RetiredArms;
import org.harbinger.index.shard.old.Terms;
import org.harbinger.index.shard.old.UnseenArm;
import org.harbinger.index.shard.wire.Carried;
import org.harbinger.index.shard.wire.Command;
import org.harbinger.index.shard.wire.Place;
import org.harbinger.index.shard.wire.Registration;
import org.harbinger.index.shard.wire.Reporting;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("fast")
class RetiredArmsTest {
    private static final long LEAPT_SEQ = 1L << 50;

    /** Every twentieth state that 0.4.0 went through in its sample of random commands. */
    @ParameterizedTest
    @ValueSource(strings = {"count", "continuous", "two-state"})
    void shouldReadNoArmedSensorFasterThanTheLastReleaseAndPassItsReportsNumbers(String family) throws IOException {
        Set<Integer> caps = new HashSet<>();
        forEachReleasedState(family, image -> {
            ShardState before = image.toState(new SplittableRandom(1), 0);
            ShardState after = image.toState(new SplittableRandom(1), 0);
            after.rulesVersion = ClusterVersion.RELEASE_0_5.number();
            RetiredArms.retire(after);
            for (int slot : liveSlots(before)) {
                Registration old = before.rows().registration(slot, true).build();
                Registration row = after.rows().registration(slot, true).build();
                Reporting record = old.getCarried().getReporting();
                caps.add(row.getCarried().getReadCap());

                assertThat(row.getReports() || row.getCarried().hasReporting()).isFalse();
                assertThat(row).as("a row that arrives later").isEqualTo(RetiredArms.converted(old));
                assertThat(after.readsPerHour(slot)).isLessThanOrEqualTo(Math.max(1, row.getReadsPerHour()));
                if (!ArmRows.showsAnArm(old.getCarried()) && !old.getReports()) {
                    // After a lost ledger, 0.4.0 halved the budget only until its next read.
                    before.table.setFlag(slot, SensorTable.REPORTING, false);
                }
                if (ArmRows.showsAnArm(old.getCarried()) || record.getAbandonedArms() > 0) {
                    assertThat(after.readsPerHour(slot))
                            .as("%s", record)
                            .isLessThanOrEqualTo(before.readsPerHour(slot));
                }
                if (record.getMayHoldArm()) {
                    assertThat(row.getCarried().getReadCap()).isPositive();
                }
                boolean charged = before.table.has(slot, SensorTable.CHARGED);
                long reserved = record.getMayHoldArm() && !charged ? Terms.MOST_REPORTS : 0;
                assertThat(after.table.lastSeq(slot)).isEqualTo(before.table.lastSeq(slot));
                assertThat(after.highestSeq(slot))
                        .isGreaterThanOrEqualTo(
                                Math.max(before.table.seq(slot), before.table.lastSeq(slot) + reserved));
            }
            ShardImage saved = ShardImage.capture(after).get();
            assertThat(ShardImage.capture(saved.toState(new SplittableRandom(1), 0))
                            .get()
                            .rows())
                    .containsExactlyInAnyOrderElementsOf(saved.rows());
        });
        assertThat(caps).contains(15, 10, 1);
    }

    @Test
    void shouldCapOnlyWhatMayHoldAnArm() {
        assertThat(capOf(false, 7, Reporting.newBuilder())).as("never armed").isEqualTo(ReadCaps.NONE);
        assertThat(capOf(true, 7, Reporting.newBuilder())).as("not armed yet").isEqualTo(15);
        assertThat(capOf(true, 7, Reporting.newBuilder().setUnarmable(true))).isEqualTo(ReadCaps.NONE);
        assertThat(capOf(true, 7, behind(Origin.ENDPOINT_WITHOUT_ARMS))).isEqualTo(ReadCaps.NONE);
        assertThat(capOf(false, 7, behind(7).setMayHoldArm(true)))
                .as("switched off")
                .isEqualTo(15);
        assertThat(capOf(false, 7, Reporting.newBuilder().setMayHoldArm(true)))
                .as("by 0.1.0")
                .isEqualTo(15);
        assertThat(capOf(false, 7, Reporting.newBuilder().setAbandonedArms(1))).isEqualTo(24);
        assertThat(capOf(true, 7, behind(7).setMayHoldArm(true).setAbandonedArms(2)))
                .isEqualTo(5);
    }

    @Test
    void shouldKeepOneReportBackAfterALostHistory() {
        assertThat(capOf(false, LEAPT_SEQ, Reporting.newBuilder().setMayHoldArm(true)))
                .isEqualTo(25);
        assertThat(capOf(false, LEAPT_SEQ, unseen(UnseenArm.RESERVED))).isEqualTo(25);
        assertThat(capOf(false, LEAPT_SEQ, unseen(UnseenArm.POSSIBLE)))
                .as("read over HTTP since")
                .isEqualTo(ReadCaps.NONE);
        assertThat(capOf(true, LEAPT_SEQ, unseen(UnseenArm.COUNTED).setMayHoldArm(true)))
                .isEqualTo(10);
        assertThat(capOf(
                        true,
                        LEAPT_SEQ,
                        unseen(UnseenArm.COUNTED).setMayHoldArm(true).setAbandonedArms(1)))
                .isEqualTo(10);
        assertThat(capOf(
                        true,
                        LEAPT_SEQ,
                        unseen(UnseenArm.DUE).setMayHoldArm(true).setAbandonedArms(1)))
                .isEqualTo(5);
        assertThat(IntStream.of(30, 12, 7, 1).map(share -> ReadCaps.readsPerHour(share, true, 25)))
                .containsExactly(25, 10, 5, 1);
    }

    /** The lost entries may have taken another sensor off the device and armed it, and that arm can make five contacts. */
    @Test
    void shouldLeaveRoomInTheSharesOfShardsThatARecoveryLeftIntact() {
        ShardState state = PushesTest.opened(ClusterVersion.SAFER_RULES);
        Registration.Builder row =
                Registration.newBuilder().setVersion(1).setGateway("g").setReadsPerHour(24);
        new Registrar(state, 0)
                .place(Place.newBuilder()
                        .addRows(row.setId("alone"))
                        .addRows(row.setId("shares").setDevice("post"))
                        .build());
        state.time = state.time.toBuilder().setVersionFloor(1L << 32).build();

        state.takeRules(ClusterVersion.RELEASE_0_5);

        assertThat(state.readsPerHour(state.table.slotOf("shares"))).isEqualTo(20);
        assertThat(state.readCap(state.table.slotOf("alone"))).isEqualTo(ReadCaps.NONE);
    }

    /** A forced recovery writes a tombstone anew, and one from before the finalization has no cap yet. */
    @Test
    void shouldFindAnArmInATombstoneThatWasMadeFromAnother() {
        Carried removed =
                Carried.newBuilder().setReporting(behind(7).setMayHoldArm(true)).build();
        Registration.Builder row =
                Registration.newBuilder().setReadsPerHour(30).setCarried(LocationEpochs.leftBy(removed));

        assertThat(RetiredArms.converted(row.build()).getCarried().getReadCap()).isEqualTo(15);
    }

    private static Reporting.Builder behind(long endpoint) {
        Reporting.Builder record = Reporting.newBuilder();
        record.getOriginBuilder().setEndpoint(endpoint);
        return record;
    }

    private static Reporting.Builder unseen(UnseenArm arm) {
        return Reporting.newBuilder().setUnseenArm(arm.ordinal());
    }

    private static int capOf(boolean reports, long seq, Reporting.Builder record) {
        Registration.Builder row = Registration.newBuilder()
                .setReadsPerHour(30)
                .setReports(reports)
                .setCarried(Carried.newBuilder().setLastSeq(seq).setReporting(record));
        return RetiredArms.converted(row.build()).getCarried().getReadCap();
    }

    private static int[] liveSlots(ShardState state) {
        return IntStream.range(0, state.table.slots())
                .filter(state.table::isLive)
                .toArray();
    }

    private static void forEachReleasedState(String family, Consumer<ShardImage> check) throws IOException {
        try (FileSystem zip = FileSystems.newFileSystem(Path.of("src/test/resources/released/3c08a826-logs.zip"))) {
            for (int part = 2; part < SampleLogs.PARTS; part++) {
                ShardState state;
                List<Command> commands = new ArrayList<>();
                try (InputStream snapshot = Files.newInputStream(zip.getPath(family + "." + (part - 1) + ".snapshot"));
                        InputStream log = Files.newInputStream(zip.getPath(family + "." + part + ".log"))) {
                    state = ShardImage.read(snapshot).toState(new SplittableRandom(1), 0);
                    for (Command next = Command.parseDelimitedFrom(log);
                            next != null;
                            next = Command.parseDelimitedFrom(log)) {
                        commands.add(next);
                    }
                }
                for (int step = 0; step < commands.size(); step++) {
                    SampleLogs.apply(state, commands.get(step));
                    if (step % 20 == 0) {
                        check.accept(ShardImage.capture(state).get());
                    }
                }
            }
        }
    }
}

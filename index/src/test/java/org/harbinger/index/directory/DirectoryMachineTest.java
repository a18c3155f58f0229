package org.harbinger.index.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.harbinger.api.Sensor;
import org.harbinger.cluster.StateMachine;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.directory.wire.DirectoryCommand;
import org.harbinger.index.directory.wire.DirectoryCommand.Step;
import org.harbinger.index.directory.wire.DirectoryRead;
import org.harbinger.index.directory.wire.DirectoryResult;
import org.harbinger.index.directory.wire.Intent;
import org.harbinger.index.directory.wire.Row;
import org.harbinger.index.shard.wire.Carried;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("fast")
class DirectoryMachineTest {
    private static final Intent HERE = Registrations.intentFor(Sensor.of("d", "bike-dock", "g", 1, 1));
    private static final Intent THERE = Registrations.intentFor(Sensor.of("d", "air-monitor", "g", 2, 2));
    private static final Intent REMOVAL = Intent.getDefaultInstance();

    private final DirectoryMachine directory = new DirectoryMachine();

    @Test
    void shouldTakeOneIntentForEachEpochAndIgnoreLateSteps() {
        assertThat(apply(Step.STEP_INTEND, row("d", 0).setIntent(HERE))).isTrue();
        assertThat(apply(Step.STEP_INTEND, row("d", 0).setIntent(HERE))).isTrue();
        assertThat(apply(Step.STEP_INTEND, row("d", 0).setIntent(THERE))).isFalse();
        apply(Step.STEP_FINISH, row("d", 0));
        assertThat(apply(Step.STEP_INTEND, row("d", 0).setIntent(THERE))).isFalse();
        apply(Step.STEP_INTEND, row("d", 1).setIntent(THERE));

        assertThat(apply(Step.STEP_FINISH, row("d", 0))).isFalse();

        assertThat(directory.unfinished())
                .containsExactly(
                        row("d", 1).setHome(HERE.getTarget()).setIntent(THERE).build());
    }

    @Test
    void shouldKeepTheFirstTombstoneUntilTheNextOwnerHasIt() {
        Carried first = Carried.newBuilder().setLastSeq(9).build();
        register("d");
        apply(Step.STEP_INTEND, row("d", 1).setIntent(REMOVAL));
        apply(Step.STEP_KEEP, row("d", 1).setTombstone(first));
        apply(Step.STEP_KEEP, row("d", 1).setTombstone(Carried.getDefaultInstance()));
        apply(Step.STEP_FINISH, row("d", 1));
        apply(Step.STEP_INTEND, row("d", 2).setIntent(THERE));
        assertThat(all(directory).getFirst().getTombstone()).isEqualTo(first);

        apply(Step.STEP_FINISH, row("d", 2));

        assertThat(all(directory))
                .containsExactly(row("d", 3).setHome(THERE.getTarget()).build());
    }

    @Test
    void shouldSnapshotRowsInOrderAsTheyWereAtTheCapture() throws IOException {
        IntStream.range(0, 1_000).forEach(n -> register("é" + n));
        apply(Step.STEP_INTEND, row("é7", 1).setIntent(REMOVAL));
        List<Row> captured = all(directory);
        StateMachine.Snapshot snapshot = directory.snapshot();
        apply(Step.STEP_FINISH, row("é7", 1));
        IntStream.range(0, 1_000).forEach(n -> register("later" + n));

        ByteArrayOutputStream out = new ByteArrayOutputStream();
        snapshot.writeTo(out);
        DirectoryMachine restored = new DirectoryMachine();
        restored.restore(new ByteArrayInputStream(out.toByteArray()));

        assertThat(all(restored)).hasSize(1_000).isEqualTo(captured);
        assertThat(restored.read(DirectoryRead.newBuilder().addIds("é7").build())
                        .getRowsList())
                .containsExactly(captured.get(7));
    }

    private void register(String id) {
        apply(Step.STEP_INTEND, row(id, 0).setIntent(HERE));
        apply(Step.STEP_FINISH, row(id, 0));
    }

    private static List<Row> all(DirectoryMachine machine) {
        return machine.read(DirectoryRead.newBuilder().setLimit(10_000).build()).getRowsList();
    }

    private static Row.Builder row(String id, int epoch) {
        return Row.newBuilder().setId(id).setEpoch(epoch);
    }

    private boolean apply(Step step, Row.Builder row) {
        DirectoryCommand command =
                DirectoryCommand.newBuilder().setStep(step).addRows(row).build();
        return Futures.parse(DirectoryResult.parser(), directory.apply(0, command.toByteString()))
                .getApplied(0);
    }
}

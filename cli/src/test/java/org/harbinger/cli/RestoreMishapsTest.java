package org.harbinger.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.harbinger.api.Area;
import org.harbinger.api.Gateway;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.ports.Ports;
import org.harbinger.wire.Json;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.node.ObjectNode;

/** A backup with one gateway and no sensors, which is edited by hand, or restored twice. */
@Timeout(120)
class RestoreMishapsTest {
    @TempDir
    Path folder;

    private Path file;
    private OneServer old;

    @BeforeEach
    void backUp() throws IOException {
        file = folder.resolve("backup.jsonl.gz");
        old = new OneServer(folder.resolve("old"));
        old.operator
                .putGateways(List.of(new Gateway("g", Ports.freeAddress(), 5, false)))
                .join();
        BackupCommand.save(old.operator, file);
    }

    @AfterEach
    void stop() throws IOException {
        old.close();
    }

    @Test
    void aNullOriginIsTakenOrRefusedCleanly() throws IOException {
        assertTakenOrRefusedCleanly(head -> head.putNull("origin"));
    }

    @Test
    void aNullKindIsTakenOrRefusedCleanly() throws IOException {
        assertTakenOrRefusedCleanly(head -> head.withArray("kinds").addNull());
    }

    @Test
    void aNullKindModelIsTakenOrRefusedCleanly() throws IOException {
        assertTakenOrRefusedCleanly(head ->
                head.withArray("kind_models").addObject().put("id", "bike-dock").putNull("model"));
    }

    @Test
    void aTakeOverThatIsRunAgainResumesNoGatewayThatTheOperatorPaused() throws IOException {
        try (OneServer heir = new OneServer(folder.resolve("heir"))) {
            RestoreCommand.restore(heir.operator, file, true);
            heir.operator
                    .call("PATCH", "/v1/gateways/g", Map.of("paused", true))
                    .join();

            RestoreCommand.restore(heir.operator, file, true);

            assertThat(heir.operator.gateways().join())
                    .extracting(Gateway::paused)
                    .containsExactly(true);
        }
    }

    @Test
    void aTakeOverResumesOnlyWhatARestorePausedAndTheOperatorDidNot() throws IOException {
        Path larger = folder.resolve("larger.jsonl.gz");
        for (String id : List.of("paused-before", "paused-since", "moved", "ran-here")) {
            old.operator
                    .putGateways(List.of(new Gateway(id, Ports.freeAddress(), 5, false)))
                    .join();
        }
        BackupCommand.save(old.operator, larger);
        try (OneServer heir = new OneServer(folder.resolve("heir"))) {
            heir.operator
                    .putGateways(List.of(
                            new Gateway("paused-before", Ports.freeAddress(), 5, true),
                            new Gateway("ran-here", Ports.freeAddress(), 5, false)))
                    .join();
            RestoreCommand.restore(heir.operator, larger);
            assertThat(heir.operator.gateways().join()).hasSize(5).allMatch(Gateway::paused);
            heir.operator
                    .call("PATCH", "/v1/gateways/paused-since", Map.of("paused", true))
                    .join();
            heir.operator
                    .call("PUT", "/v1/gateways/moved", Map.of("address", Ports.freeAddress(), "reads_per_s", 9))
                    .join();

            heir.startGateways("g", "paused-before", "paused-since", "moved", "ran-here");
            RestoreCommand.restore(heir.operator, larger, true);

            assertThat(heir.operator.gateways().join())
                    .filteredOn(Gateway::paused)
                    .extracting(Gateway::id)
                    .containsExactlyInAnyOrder("paused-before", "paused-since");
        }
    }

    @Test
    void anOlderBackupResumesNoGatewayThatWasPausedSinceAndTheOperatorCan() throws IOException {
        Path later = folder.resolve("later.jsonl.gz");
        old.operator.call("PATCH", "/v1/gateways/g", Map.of("paused", true)).join();
        BackupCommand.save(old.operator, later);
        try (OneServer heir = new OneServer(folder.resolve("heir"))) {
            RestoreCommand.restore(heir.operator, later, true);
            heir.startGateways("g");

            RestoreCommand.restore(heir.operator, file, true);

            assertThat(heir.operator.gateways().join())
                    .extracting(Gateway::paused)
                    .containsExactly(true);
            heir.operator
                    .call("PATCH", "/v1/gateways/g", Map.of("paused", false))
                    .join();
            assertThat(heir.operator.gateways().join())
                    .extracting(Gateway::paused)
                    .containsExactly(false);
        }
    }

    private void assertTakenOrRefusedCleanly(Consumer<ObjectNode> edit) throws IOException {
        ObjectNode head;
        try (InputStream in = new GZIPInputStream(Files.newInputStream(file))) {
            head = (ObjectNode) Json.MAPPER.readTree(in);
        }
        edit.accept(head);
        try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(file))) {
            out.write(Json.lines(List.of(head)));
        }

        Throwable failure = catchThrowable(() -> RestoreCommand.restore(old.operator, file));

        boolean complete = old.client
                .search(Query.of("bike-dock", Area.EVERYWHERE, Range.atLeast(5), Mode.RELIABLE))
                .join()
                .complete();
        assertSoftly(softly -> {
            softly.assertThat(failure == null || failure instanceof IllegalArgumentException)
                    .as("taken or refused, but was %s", failure)
                    .isTrue();
            softly.assertThat(complete).as("a complete answer afterwards").isTrue();
        });
    }
}

package org.harbinger.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.harbinger.api.Gateway;
import org.harbinger.api.Sensor;
import org.harbinger.ports.Ports;
import org.harbinger.wire.Json;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.core.JsonPointer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Backups that are whole files, but hold something that no cluster would take. */
@Timeout(120)
class EditedBackupTest {
    /** A place among the backup's lines, and what is put there. A place in a list gets one more member. */
    private static final List<String> EDITS = List.of(
            "/0/settings/dead_after_s null",
            "/0/settings/dead_after_s 1",
            "/0/settings/shard_sensors 100.5",
            "/0/keys/0/name null",
            "/0/keys/0/name ''",
            "/0/keys/0/secret_hash null",
            "/0/keys/0/queries_per_s 0",
            "/0/kinds/0/family null",
            "/0/kinds/0 {'name':'bike-dock','unit':'','family':'continuous','min':0,'max':1}",
            "/0/kind_models/0 {'id':'bike-dock','model':null,'version':0}",
            "/0/kind_models/0 {'id':'bike-dock','model':'AAAA','version':0}",
            "/0/kind_models/0 {'id':null,'model':'AAAA','version':0}",
            "/0/kind_models/0 {'id':'unheard-of','model':'AAAA','version':0}",
            "/0/gateways/0 {'id':'g','address':'127.0.0.1:1','reads_per_s':1,'paused':true}",
            "/1 null",
            "/1/kind 'unheard-of'",
            "/1/id 'd2'",
            "/1/misses -1",
            "/1/model 'AAAA'",
            "/1/colour 'red'",
            "/1/reading {'value':1,'seq':1,'taken_at':null}",
            "/1/reading {'value':1,'seq':4503599627370496,'taken_at':'2027-01-04T08:00:00Z'}");

    @Test
    void eachIsRefusedInOneLineAndChangesNothing(@TempDir Path folder) throws IOException {
        Path file = folder.resolve("backup.jsonl.gz");
        try (OneServer old = new OneServer(folder.resolve("old"));
                OneServer spare = new OneServer(folder.resolve("spare"))) {
            old.operator
                    .putGateways(List.of(new Gateway("g", Ports.freeAddress(), 5, false)))
                    .join();
            old.operator
                    .putSensors(
                            List.of(Sensor.of("d1", "bike-dock", "g", 1, 2), Sensor.of("d2", "bike-dock", "g", 3, 4)),
                            false)
                    .join();
            old.operator.changeSettings(Map.of("anonymous_queries_per_s", 7)).join();
            old.operator.call("PUT", "/v1/keys/app", Map.of("queries_per_s", 9)).join();
            BackupCommand.save(old.operator, file);
            BackupFile.Catalog before = BackupCommand.catalogOf(spare.operator);

            for (String edit : EDITS) {
                Path copy = edited(file, edit, folder.resolve("edited"));
                assertThatThrownBy(() -> new BackupSurvey(copy, before.kinds()), "%s", edit)
                        .isInstanceOf(IllegalArgumentException.class)
                        .hasMessageStartingWith(copy + " is damaged")
                        .hasMessageNotContaining("\n");
            }
            // Each takes over a second this way.
            for (String edit : List.of("/0/keys/0/secret_hash null", "/1/model 'AAAA'")) {
                Path copy = edited(file, edit, folder.resolve("edited"));
                assertThatThrownBy(() -> RestoreCommand.restore(spare.operator, copy))
                        .hasMessageContaining("nothing was restored");
                assertThat(Wholeness.basisOf(spare.operator).incomplete()).isFalse();
            }

            assertThat(BackupCommand.catalogOf(spare.operator)).isEqualTo(before);
            Path harmless = edited(file, "/1/name 'Quay'", folder.resolve("harmless"));
            assertThat(RestoreCommand.restore(spare.operator, harmless)).isEqualTo(2);
        }
    }

    private static Path edited(Path file, String edit, Path copy) throws IOException {
        ArrayNode lines = Json.MAPPER.createArrayNode();
        try (InputStream in = new GZIPInputStream(Files.newInputStream(file))) {
            new String(in.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .map(Json.MAPPER::readTree)
                    .sorted(Comparator.comparing(line -> line.path("id").asString("")))
                    .forEach(lines::add);
        }
        String[] parts = edit.split(" ", 2);
        JsonPointer place = JsonPointer.compile(parts[0]);
        JsonNode value = Json.MAPPER.readTree(parts[1].replace('\'', '"'));
        if (lines.at(place.head()) instanceof ArrayNode list) {
            list.insert(place.last().getMatchingIndex(), value);
        } else {
            ((ObjectNode) lines.at(place.head())).set(place.last().getMatchingProperty(), value);
        }
        try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(copy))) {
            out.write(Json.lines(lines));
        }
        return copy;
    }
}

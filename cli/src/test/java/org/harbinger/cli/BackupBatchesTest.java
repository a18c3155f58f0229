package org.harbinger.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("fast")
class BackupBatchesTest {
    @Test
    void longLinesMakeBatchesThatASlowLinkCanCarry(@TempDir Path folder) throws IOException {
        Path file = folder.resolve("backup");
        byte[] json = ("{\"id\":\"" + "x".repeat(990) + "\"}\n").repeat(5_000).getBytes(StandardCharsets.UTF_8);
        String head = "{'format':1,'settings':{},'kinds':[],'kind_models':[],'gateways':[],'keys':[]}\n";
        try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(file))) {
            out.write(head.replace('\'', '"').getBytes(StandardCharsets.UTF_8));
            out.write(json);
        }

        List<BackupFile.Lines> batches = new ArrayList<>();
        BackupFile.read(file, batches::add);

        assertThat(batches).extracting(BackupFile.Lines::count).containsExactly(2_000, 2_000, 1_000);
        assertThat(batches.stream().mapToInt(batch -> batch.json().length).sum())
                .isEqualTo(json.length);
    }
}

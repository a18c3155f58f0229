package org.harbinger.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.harbinger.api.ClusterGeneration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("fast")
class GenerationMarkFileTest {
    @Test
    void shouldKeepAMarkForEachServerAndTakeADamagedOneForNone(@TempDir Path credentials) throws IOException {
        ClusterGeneration last = new ClusterGeneration(-5, 3_598_272_459L);
        new GenerationMarkFile(credentials, "s/1").write(last);

        assertThat(new GenerationMarkFile(credentials, "s/1").read()).isEqualTo(last);
        assertThat(new GenerationMarkFile(credentials, "s2").read()).isNull();

        Files.write(credentials.resolve("generation-s%2F1"), new byte[] {-1, 0});
        assertThat(new GenerationMarkFile(credentials, "s/1").read()).isNull();
    }
}

package org.harbinger.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.harbinger.index.map.RecoveryMark.Recovered;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecoveryMarkFileTest {
    @Test
    void shouldKeepAMarkForEachServerAndTakeADamagedOneForNone(@TempDir Path credentials) throws IOException {
        Recovered last = new Recovered(-5, 1_799_136_229);
        new RecoveryMarkFile(credentials, "s/1").write(last);

        assertThat(new RecoveryMarkFile(credentials, "s/1").read()).isEqualTo(last);
        assertThat(new RecoveryMarkFile(credentials, "s2").read()).isEqualTo(Recovered.NEVER);

        Files.write(credentials.resolve("recovered-s%2F1"), new byte[] {-1, 0});
        assertThat(new RecoveryMarkFile(credentials, "s/1").read()).isEqualTo(Recovered.NEVER);
    }
}

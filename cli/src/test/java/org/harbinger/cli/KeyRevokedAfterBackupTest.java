package org.harbinger.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A key is revoked after a backup, which is then restored into a new cluster. */
@Timeout(120)
class KeyRevokedAfterBackupTest {
    private List<?> restoredKeys = List.of();

    @BeforeEach
    void revokeAndRestore(@TempDir Path folder) throws IOException {
        Path file = folder.resolve("backup.jsonl.gz");
        try (OneServer old = new OneServer(folder.resolve("old"))) {
            old.operator
                    .call("PUT", "/v1/keys/leaked", Map.of("queries_per_s", 9))
                    .join();
            BackupCommand.save(old.operator, file);
            old.operator.call("DELETE", "/v1/keys/leaked", null).join();
            assertThat(BackupCommand.catalogOf(old.operator).keys()).isEmpty();
        }
        try (OneServer next = new OneServer(folder.resolve("new"))) {
            RestoreCommand.restore(next.operator, file, true);
            restoredKeys = BackupCommand.catalogOf(next.operator).keys();
        }
    }

    @Test
    void shouldStayRevoked() {
        assertThat(restoredKeys).isEmpty();
    }
}

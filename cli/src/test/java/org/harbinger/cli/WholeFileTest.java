package org.harbinger.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("fast")
class WholeFileTest {
    @TempDir
    Path folder;

    /** Only root may give a file away. For anyone else, the owner is the same anyway. */
    @Test
    void aReplacedFileKeepsItsOwnerAndGroup() throws IOException {
        Path file = Files.writeString(folder.resolve("sensors.csv"), "old");
        if (Files.getAttribute(file, "unix:uid").equals(0)) {
            Files.setAttribute(file, "unix:uid", 1234);
            Files.setAttribute(file, "unix:gid", 1234);
        }
        Map<String, Object> before = Files.readAttributes(file, "unix:uid,gid");

        WholeFile.replace(file, out -> {
            out.close();
            return 0;
        });

        assertThat(Files.readAttributes(file, "unix:uid,gid")).isEqualTo(before);
    }
}

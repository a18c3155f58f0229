package org.harbinger.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("fast")
class UptimeTest {
    private static final String BOOT = "0d5c1f0e-7b1a-4c55-9a53-2f6e8b7c1d90\n";

    @TempDir
    Path proc;

    @Test
    void shouldTellBootsApart() throws IOException {
        Uptime first = read(BOOT, "10821.87 121538.96\n").orElseThrow();

        assertThat(read(BOOT, "10830.00 121600.00\n")).contains(new Uptime(first.boot(), 10_830_000));
        assertThat(read(BOOT.replace('5', '6'), "10821.87 121538.96\n")
                        .orElseThrow()
                        .boot())
                .isNotEqualTo(first.boot());
    }

    @Test
    void shouldKnowNothingWhereTheSystemDoesNotTell() throws IOException {
        assertThat(Uptime.read(proc)).isEmpty();
        assertThat(read("", "1.00 1.00\n")).isEmpty();
        assertThat(read(BOOT, "")).isEmpty();
    }

    private Optional<Uptime> read(String boot, String uptime) throws IOException {
        Files.writeString(
                Files.createDirectories(proc.resolve("sys/kernel/random")).resolve("boot_id"), boot);
        Files.writeString(proc.resolve("uptime"), uptime);
        return Uptime.read(proc);
    }
}

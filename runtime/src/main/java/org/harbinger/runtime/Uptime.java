package org.harbinger.runtime;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.UUID;

/**
 * How long a machine has been up. Unlike its other clocks, this outlasts a process and cannot be set.
 *
 * @param boot differs for each start of each machine; only readings with the same one can be compared
 */
public record Uptime(long boot, long millis) {
    /** As Linux shows it under {@code proc}; empty on a system that does not. */
    static Optional<Uptime> read(Path proc) {
        try {
            UUID boot = UUID.fromString(
                    Files.readString(proc.resolve("sys/kernel/random/boot_id")).strip());
            double seconds =
                    Double.parseDouble(Files.readString(proc.resolve("uptime")).split(" ", 2)[0]);
            return Optional.of(new Uptime(
                    boot.getMostSignificantBits() ^ boot.getLeastSignificantBits(), Math.round(seconds * 1_000)));
        } catch (IOException | IllegalArgumentException unknown) {
            return Optional.empty();
        }
    }
}

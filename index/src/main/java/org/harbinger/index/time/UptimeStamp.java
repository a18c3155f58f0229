package org.harbinger.index.time;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.harbinger.runtime.AppendFile;
import org.harbinger.runtime.Checksum;
import org.harbinger.runtime.Disk;
import org.harbinger.runtime.Uptime;

/** A time of day with the machine's uptime at that moment, in a file for the next process to compare with its own. */
public record UptimeStamp(Uptime uptime, long wallMillis) {
    private static final int BODY_BYTES = 3 * Long.BYTES;

    /** Empty if the file is missing, damaged or cannot be read. One that 0.2.0 wrote has no checksum. Blocks. */
    public static Optional<UptimeStamp> read(Disk disk, String file) {
        try (InputStream in = disk.read(file)) {
            byte[] all = in.readAllBytes();
            if (all.length < BODY_BYTES) {
                return Optional.empty();
            }
            ByteBuffer bytes = ByteBuffer.wrap(all);
            UptimeStamp stamp = new UptimeStamp(new Uptime(bytes.getLong(), bytes.getLong()), bytes.getLong());
            return all.length == BODY_BYTES || Arrays.equals(all, stamp.encode())
                    ? Optional.of(stamp)
                    : Optional.empty();
        } catch (IOException missingOrUnreadable) {
            return Optional.empty();
        }
    }

    /** How long before {@code now} this was made; empty unless it was in the same boot. */
    public OptionalLong millisBefore(Uptime now) {
        long passedMillis = now.millis() - uptime.millis();
        return now.boot() == uptime.boot() && passedMillis >= 0 ? OptionalLong.of(passedMillis) : OptionalLong.empty();
    }

    /** Replaces the file atomically. It blocks while it writes, and only one call for a file may be under way. */
    public CompletableFuture<Void> write(Disk disk, String file) {
        return replace(disk, file, encode());
    }

    static CompletableFuture<Void> replace(Disk disk, String file, byte[] bytes) {
        String draftName = file + ".draft";
        try (AppendFile draft = disk.append(draftName)) {
            draft.truncate(0);
            draft.write(bytes);
            return draft.sync().thenCompose(_ -> disk.rename(draftName, file));
        } catch (IOException failure) {
            return CompletableFuture.failedFuture(failure);
        }
    }

    private byte[] encode() {
        byte[] body = ByteBuffer.allocate(BODY_BYTES)
                .putLong(uptime.boot())
                .putLong(uptime.millis())
                .putLong(wallMillis)
                .array();
        return ByteBuffer.allocate(BODY_BYTES + Integer.BYTES)
                .put(body)
                .putInt(Checksum.crc32c(body))
                .array();
    }
}

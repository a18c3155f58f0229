package org.harbinger.cli;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** The half line that a crash or a full disk leaves in a file of readings. The next line would join it, and no parser could read either. */
final class CutLine {
    /** No line of the feed is this long. */
    private static final int MOST_BYTES = 4_096;

    private CutLine() {}

    /**
     * Its page comes again, since the cursor is saved only after a whole one. Any other end of the file is left.
     *
     * @param writer that which goes on writing the file. Unless it appends, its position must move back too, or it would leave a hole.
     */
    static void dropFrom(Path output, FileChannel writer) throws IOException {
        if (!Files.isRegularFile(output) || !Files.isReadable(output)) {
            return;
        }
        try (RandomAccessFile file = new RandomAccessFile(output.toFile(), "r")) {
            byte[] end = new byte[(int) Math.min(file.length(), MOST_BYTES)];
            file.seek(file.length() - end.length);
            file.readFully(end);
            String text = new String(end, StandardCharsets.ISO_8859_1);
            String last = text.substring(text.lastIndexOf('\n') + 1);
            boolean isOurs = Stream.of("{\"id\":\"", "{\"gap\":{")
                    .anyMatch(start -> last.startsWith(start) || start.startsWith(last));
            if (!last.isEmpty() && last.length() < MOST_BYTES && isOurs) {
                writer.truncate(file.length() - last.length());
            }
        }
    }
}

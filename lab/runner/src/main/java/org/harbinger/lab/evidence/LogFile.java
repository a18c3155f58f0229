package org.harbinger.lab.evidence;

import it.unimi.dsi.fastutil.io.FastBufferedInputStream;
import it.unimi.dsi.fastutil.io.FastBufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.Deflater;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** The lab's binary files: gzip, which brings the checksum, around the format's name and version and then the data. */
public final class LogFile {
    private static final int BUFFER_BYTES = 1 << 16;

    private static final class QuickGzip extends GZIPOutputStream {
        QuickGzip(OutputStream out) throws IOException {
            super(out, BUFFER_BYTES);
            def.setLevel(Deflater.BEST_SPEED);
        }
    }

    private LogFile() {}

    public static DataOutputStream create(Path file, String format) throws IOException {
        var gzip = new QuickGzip(Files.newOutputStream(file));
        var out = new DataOutputStream(new FastBufferedOutputStream(gzip, BUFFER_BYTES));
        out.writeUTF(format);
        return out;
    }

    public static DataInputStream open(Path file, String format) throws IOException {
        var raw = Files.newInputStream(file);
        try {
            var in = new DataInputStream(
                    new FastBufferedInputStream(new GZIPInputStream(raw, BUFFER_BYTES), BUFFER_BYTES));
            if (!in.readUTF().equals(format)) {
                throw new IOException("another format or version");
            }
            return in;
        } catch (IOException e) {
            raw.close();
            throw new IOException(file + " is not a whole file of '" + format + "'", e);
        }
    }
}

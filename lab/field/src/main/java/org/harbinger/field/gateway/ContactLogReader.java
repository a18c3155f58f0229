package org.harbinger.field.gateway;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.zip.GZIPInputStream;
import org.harbinger.field.world.City;
import org.harbinger.field.world.ContactOutcome.Outcome;
import org.jspecify.annotations.Nullable;

/** Streams one file of the contact log, even while it is being written. For one thread. */
public final class ContactLogReader implements Closeable {
    private static final Map<String, Outcome> OUTCOMES =
            Arrays.stream(Outcome.values()).collect(Collectors.toMap(Outcome::spelling, outcome -> outcome));

    private final Path file;
    private final City city;
    private final InputStream in;
    private final byte[] buffer = new byte[1 << 16];
    private int start;
    private int end;
    private long lines;

    public ContactLogReader(Path file, City city) throws IOException {
        this.file = file;
        this.city = city;
        this.in = open(file);
    }

    /** A log that has travelled may be compressed. */
    static InputStream open(Path file) throws IOException {
        InputStream raw = Files.newInputStream(file);
        return file.toString().endsWith(".gz") ? new GZIPInputStream(raw) : raw;
    }

    /** The next row, or null if no further whole row has been written yet. */
    public @Nullable Transmission next() throws IOException {
        String line = nextLine();
        if (lines == 1 && line != null) {
            if (!line.equals(ContactLog.HEADER)) {
                throw new IOException(file + " does not start with " + ContactLog.HEADER);
            }
            line = nextLine();
        }
        try {
            return line == null ? null : parse(line.split(",", -1));
        } catch (IllegalArgumentException e) {
            throw new IOException(file + ", line " + lines + " is not a contact of this scenario: " + line, e);
        }
    }

    @Override
    public void close() throws IOException {
        in.close();
    }

    private Transmission parse(String[] fields) {
        if (fields.length != 6) {
            throw new IllegalArgumentException("a row has six fields");
        }
        int gateway = city.gatewayOf(fields[1]);
        int sensor = city.sensorOf(fields[2]);
        Outcome outcome = OUTCOMES.get(fields[3]);
        if (gateway == City.UNKNOWN || sensor == City.UNKNOWN || outcome == null) {
            throw new IllegalArgumentException("unknown gateway, sensor or outcome");
        }
        double value = fields[5].isEmpty() ? Double.NaN : Double.parseDouble(fields[5]);
        return new Transmission(Long.parseLong(fields[0]), gateway, sensor, outcome, Long.parseLong(fields[4]), value);
    }

    private @Nullable String nextLine() throws IOException {
        do {
            for (int i = start; i < end; i++) {
                if (buffer[i] == '\n') {
                    String line = new String(buffer, start, i - start, StandardCharsets.UTF_8);
                    start = i + 1;
                    lines++;
                    return line;
                }
            }
        } while (readMore());
        return null;
    }

    private boolean readMore() throws IOException {
        System.arraycopy(buffer, start, buffer, 0, end - start);
        end -= start;
        start = 0;
        if (end == buffer.length) {
            throw new IOException(file + ", line " + (lines + 1) + " is too long");
        }
        int read = Math.max(0, in.read(buffer, end, buffer.length - end));
        end += read;
        return read > 0;
    }
}

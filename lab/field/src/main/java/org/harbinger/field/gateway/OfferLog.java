package org.harbinger.field.gateway;

import java.io.BufferedReader;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** The probes that gateways were asked for, as a CSV file. Each gateway's rows are in order of time. Thread-safe. */
public final class OfferLog implements SensorField.OfferListener, Closeable {
    public static final String FOLDER = "offers";

    private static final String HEADER = "time_ms,gateway_number";

    private final Writer out;

    OfferLog(Path file) throws IOException {
        Files.createDirectories(file.toAbsolutePath().getParent());
        out = Files.newBufferedWriter(file, StandardOpenOption.CREATE_NEW);
        out.write(HEADER + "\n");
    }

    /** Reads every whole row. A field that was killed leaves its last one cut short. */
    public static void play(Path file, SensorField.OfferListener listener) throws IOException {
        try (BufferedReader in =
                new BufferedReader(new InputStreamReader(ContactLogReader.open(file), StandardCharsets.UTF_8))) {
            for (String line = in.readLine(); line != null; line = in.readLine()) {
                int comma = line.indexOf(',');
                if (comma > 0 && comma < line.length() - 1 && !line.equals(HEADER)) {
                    listener.offered(
                            Integer.parseInt(line.substring(comma + 1)), Long.parseLong(line.substring(0, comma)));
                }
            }
        }
    }

    @Override
    public void offered(int gateway, long unixMillis) {
        try {
            out.write(unixMillis + "," + gateway + "\n");
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write the log of offers", e);
        }
    }

    @Override
    public void close() throws IOException {
        out.close();
    }
}

package org.harbinger.field.gateway;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.function.Consumer;
import org.harbinger.field.world.City;

/**
 * Writes transmissions to a CSV file. No field ever needs quoting. Any thread may use it. A row reaches the
 * operating system at once, so killing the field loses none. A write that fails throws, and so stops the field: a
 * contact may not go unlogged.
 */
public final class ContactLog implements Consumer<Transmission>, Closeable {
    public static final String FOLDER = "contacts";

    static final String HEADER = "time_ms,gateway,sensor,outcome,seq,value";

    private final City city;
    private final Writer out;

    /** Creates the file, which must not exist, and its folder. */
    public ContactLog(Path file, City city) throws IOException {
        Files.createDirectories(file.toAbsolutePath().getParent());
        this.city = city;
        this.out = Files.newBufferedWriter(file, StandardOpenOption.CREATE_NEW);
        out.write(HEADER + "\n");
        out.flush();
    }

    @Override
    public void accept(Transmission row) {
        String line = row.unixMillis() + "," + city.gatewayId(row.gateway()) + "," + city.id(row.sensor()) + ","
                + row.outcome().spelling() + "," + row.seq() + "," + (Double.isNaN(row.value()) ? "" : row.value())
                + "\n";
        try {
            out.write(line);
            out.flush();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write the contact log", e);
        }
    }

    @Override
    public void close() throws IOException {
        out.close();
    }
}

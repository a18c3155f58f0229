package org.harbinger.lab.evidence;

import java.io.Closeable;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.zip.ZipException;
import org.harbinger.field.scenario.Scenario;
import org.harbinger.field.world.Timeline;

/** Reads one file that a {@link Recorder} wrote: a header, then tagged pieces of evidence in the order seen. */
public final class EvidenceFile implements Closeable {
    /** Ends the name of a file of outcomes and exchanges. */
    public static final String ANSWERS = ".answers.gz";
    /** Ends the name of a file of writes and read-backs. */
    public static final String REGISTRY = ".registry.gz";

    static final String FORMAT = "harbinger evidence 2";
    static final int OUTCOME = 1;
    static final int EXCHANGE = 2;
    static final int WRITE = 3;
    static final int READ_BACK = 4;

    private final Path file;
    private final DataInputStream in;
    private final Timeline timeline;

    /** Refuses a file that was recorded with another scenario, seed or duration. */
    public EvidenceFile(Path file, Scenario scenario) throws IOException {
        this.file = file;
        in = LogFile.open(file, FORMAT);
        String recorded = in.readUTF();
        timeline = new Timeline(in.readLong());
        if (!recorded.equals(describe(scenario))) {
            in.close();
            throw new IOException(file + " is of " + recorded + ", not of " + describe(scenario));
        }
    }

    static String describe(Scenario scenario) {
        return scenario.name() + " with seed " + scenario.seed() + " for " + scenario.durationMillis() + " ms";
    }

    public Path path() {
        return file;
    }

    public Timeline timeline() {
        return timeline;
    }

    /** Hands the next piece to {@code witness}, or returns false at the end. */
    public boolean playNext(Witness witness) throws IOException {
        try {
            int tag = in.read();
            switch (tag) {
                case -1 -> {}
                case OUTCOME -> witness.outcome(Codec.readOutcome(in));
                case EXCHANGE -> witness.exchange(Codec.readExchange(in));
                case WRITE -> witness.write(Codec.readWrite(in));
                case READ_BACK -> witness.readBack(Codec.readReadBack(in));
                default -> throw new ZipException("unknown tag " + tag);
            }
            return tag >= 0;
        } catch (EOFException | ZipException e) {
            throw new IOException(file + " is damaged or cut short; did its load run to the end?", e);
        }
    }

    public void playAll(Witness witness) throws IOException {
        boolean more;
        do {
            more = playNext(witness);
        } while (more);
    }

    @Override
    public void close() throws IOException {
        in.close();
    }
}

package org.harbinger.lab.evidence;

import java.io.Closeable;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import org.harbinger.field.scenario.Scenario;
import org.harbinger.field.world.Timeline;
import org.jspecify.annotations.Nullable;

/**
 * Writes what a load sees to files, to be judged after the run and so without slowing it. A thread of its own does the
 * writing. If that falls far behind, the caller waits, and the delay shows in the latencies.
 */
public final class Recorder implements Witness, Closeable {
    private static final int MOST_WAITING = 100_000;

    @FunctionalInterface
    private interface Piece {
        void write() throws IOException;
    }

    private final Path faultFile;
    private final DataOutputStream answers;
    private final DataOutputStream registry;
    private final SecondLog seconds;
    private final ExecutorService writer = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("recorder").daemon().factory());
    private final Semaphore room = new Semaphore(MOST_WAITING);
    private volatile @Nullable IOException failure;

    /** Records in {@code folder}, in files whose names start with {@code name}. */
    public Recorder(Path folder, String name, Scenario scenario, Timeline timeline) throws IOException {
        Files.createDirectories(folder);
        faultFile = folder.resolve(FaultFile.NAME);
        answers = create(folder.resolve(name + EvidenceFile.ANSWERS), scenario, timeline);
        registry = create(folder.resolve(name + EvidenceFile.REGISTRY), scenario, timeline);
        seconds = new SecondLog(folder.resolve(name + ".seconds.csv"), timeline);
    }

    @Override
    public void outcome(Outcome outcome) {
        enqueue(answers, EvidenceFile.OUTCOME, () -> {
            Codec.write(answers, outcome);
            seconds.add(outcome);
        });
    }

    @Override
    public void exchange(QueryRecord exchange) {
        enqueue(answers, EvidenceFile.EXCHANGE, () -> Codec.write(answers, exchange));
    }

    @Override
    public void write(Write write) {
        enqueue(registry, EvidenceFile.WRITE, () -> Codec.write(registry, write));
    }

    @Override
    public void readBack(ReadBack readBack) {
        enqueue(registry, EvidenceFile.READ_BACK, () -> Codec.write(registry, readBack));
    }

    @Override
    public void fault(FaultLog.Entry fault) {
        enqueue(() -> FaultFile.append(faultFile, fault));
    }

    /** Finishes the files, and throws if any piece could not be written. */
    @Override
    public void close() throws IOException {
        writer.close();
        try (answers;
                registry;
                seconds) {
            if (failure != null) {
                throw failure;
            }
        }
    }

    private void enqueue(DataOutputStream out, int tag, Piece piece) {
        enqueue(() -> {
            out.write(tag);
            piece.write();
        });
    }

    private void enqueue(Piece piece) {
        room.acquireUninterruptibly();
        writer.execute(() -> {
            try {
                piece.write();
            } catch (IOException e) {
                failure = e;
            } finally {
                room.release();
            }
        });
    }

    private static DataOutputStream create(Path file, Scenario scenario, Timeline timeline) throws IOException {
        DataOutputStream out = LogFile.create(file, EvidenceFile.FORMAT);
        out.writeUTF(EvidenceFile.describe(scenario));
        out.writeLong(timeline.originUnixMillis());
        return out;
    }
}

package org.harbinger.lab.trial;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * A child process that cannot outlive this one. Thread-safe.
 *
 * <p>Beside each child runs a small shell that reads the names of signals from us and sends them on. When its input
 * closes, as it does however we die, it kills the child. That reaches even a child that is paused.
 */
final class Child {
    private static final String GUARD = """
            trap '' INT TERM HUP
            while read -r signal; do [ "$signal" = ENDED ] && exit; kill -s "$signal" "$0"; done
            kill -s KILL "$0"
            """;
    private static final int LOG_LINES_SHOWN = 5;

    private final String name;
    private final Path log;
    private final Process process;
    private final Process guard;
    private volatile boolean paused;

    /** Starts {@code command}. What it writes to standard error is appended to {@code log}. */
    Child(String name, List<String> command, Path log) throws IOException {
        this.name = name;
        this.log = log;
        process = new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.appendTo(log.toFile()))
                .start();
        guard = new ProcessBuilder("sh", "-c", GUARD, Long.toString(process.pid()))
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        process.onExit().thenRun(() -> signal("ENDED"));
    }

    Process process() {
        return process;
    }

    /** What the child writes to standard output, until it ends. Call it once. */
    Stream<String> lines() {
        return process.inputReader(StandardCharsets.UTF_8).lines();
    }

    boolean isPaused() {
        return paused;
    }

    void setPaused(boolean paused) {
        this.paused = paused;
        signal(paused ? "STOP" : "CONT");
    }

    private void signal(String signal) {
        writeLine(guard.getOutputStream(), signal);
    }

    /** Writes a line to the child's standard input. */
    void tell(String line) {
        writeLine(process.getOutputStream(), line);
    }

    void kill() {
        process.toHandle().destroyForcibly();
        process.onExit().join();
    }

    /** Asks the child to stop, and kills it if it has not within five seconds. */
    CompletableFuture<Process> stop() {
        process.toHandle().destroy();
        signal("CONT");
        CompletableFuture.delayedExecutor(5, TimeUnit.SECONDS).execute(this::kill);
        return process.onExit();
    }

    /** Zero once the child has ended. */
    Duration cpuTime() {
        return process.info().totalCpuDuration().orElse(Duration.ZERO);
    }

    /** An error that says {@code what} of the child, and shows the end of its log. */
    IOException failure(String what) {
        try {
            List<String> lines = Files.readAllLines(log, StandardCharsets.ISO_8859_1);
            List<String> last = lines.subList(Math.max(0, lines.size() - LOG_LINES_SHOWN), lines.size());
            return new IOException(name + " " + what + ". The end of " + log + ":\n  " + String.join("\n  ", last));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private synchronized void writeLine(OutputStream out, String line) {
        try {
            out.write((line + "\n").getBytes(StandardCharsets.UTF_8));
            out.flush();
        } catch (IOException ended) {
            // The process has ended, so there is nobody left to tell.
        }
    }
}

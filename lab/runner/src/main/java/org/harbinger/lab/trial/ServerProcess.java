package org.harbinger.lab.trial;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;

/** One index server on this machine, through its restarts. Thread-safe. */
public final class ServerProcess {
    private final String name;
    private final String url;
    private final Path data;
    private final Path log;
    private final List<String> command;
    private final Consumer<IOException> onDeath;
    private final List<Double> restartSeconds = new CopyOnWriteArrayList<>();
    private volatile Child child;
    private volatile CompletableFuture<Void> ready;
    private volatile boolean wanted;
    private Duration earlierCpu = Duration.ZERO;

    /**
     * Starts the server.
     *
     * @param onDeath hears if the process ends after it was ready, and not through {@link #kill} or {@link #stop}
     */
    ServerProcess(String name, String url, Path data, Path log, List<String> command, Consumer<IOException> onDeath)
            throws IOException {
        this.name = name;
        this.url = url;
        this.data = data;
        this.log = log;
        this.command = command;
        this.onDeath = onDeath;
        child = new Child(name, command, log);
        ready = watch(child, false);
    }

    public String name() {
        return name;
    }

    public String url() {
        return url;
    }

    Path data() {
        return data;
    }

    Child child() {
        return child;
    }

    /** Completes when the latest start serves, or fails if the process ends first. */
    CompletableFuture<Void> ready() {
        return ready;
    }

    synchronized void kill() {
        wanted = false;
        earlierCpu = cpuTime();
        child.kill();
    }

    synchronized void restart() throws IOException {
        long beganNanos = System.nanoTime();
        child = new Child(name, command, log);
        ready = watch(child, true);
        ready.thenRun(() -> restartSeconds.add(Math.rint((System.nanoTime() - beganNanos) / 1e8) / 10));
    }

    synchronized CompletableFuture<Process> stop() {
        wanted = false;
        return child.stop();
    }

    /** How long each restart took until the server said that it was ready. */
    List<Double> restartSeconds() {
        return restartSeconds;
    }

    /** Over all its lives. */
    synchronized Duration cpuTime() {
        return earlierCpu.plus(child.cpuTime());
    }

    private CompletableFuture<Void> watch(Child started, boolean restarted) {
        wanted = true;
        CompletableFuture<Void> serving = new CompletableFuture<>();
        Thread.ofPlatform().name(name + "-output").daemon().start(() -> {
            started.lines().filter(line -> line.startsWith("ready ")).forEach(_ -> serving.complete(null));
            int status = started.process().onExit().join().exitValue();
            IOException death = started.failure("ended with status " + status);
            boolean awaited = serving.completeExceptionally(death) && !restarted;
            if (!awaited && wanted && started.equals(child)) {
                onDeath.accept(death);
            }
        });
        return serving;
    }
}

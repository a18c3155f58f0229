package org.harbinger.lab.trial;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.harbinger.api.Refusal;
import org.harbinger.client.HarbingerClient;
import org.harbinger.client.Operator;
import org.harbinger.cluster.Replicas;
import org.harbinger.field.scenario.Event;
import org.harbinger.field.scenario.Scenario;
import org.harbinger.field.world.City;
import org.harbinger.lab.report.ReportFiles;
import org.harbinger.ports.Ports;
import org.harbinger.runtime.PrivateFiles;

/** Index servers and a field, each a process on this machine. They end when this closes, or when the JVM does. */
public final class LocalCluster implements AutoCloseable {
    /** The hidden subcommand that runs a server on a {@link FaultyHost}. */
    public static final String FAULTY_INDEX = "faulty-index";

    private static final long BASE_MEGABYTES = 512;
    /** Several times what a replica of a sensor needs, so that the collector has room. */
    private static final long HEAP_BYTES_PER_REPLICA = 1500;

    private static final int SENSORS_PER_DIRECTORY_PARTITION = 125_000;
    private static final int READY_SECONDS = 180;

    /** The contents of {@code cluster.json}. */
    public record Description(List<Server> servers, String operatorToken, Centre centre) {
        public record Server(String url, long pid, String data) {}

        public record Centre(double lat, double lon) {}
    }

    private final ClusterLayout layout;
    private final String token;
    private final List<ServerProcess> servers = new CopyOnWriteArrayList<>();
    private final CompletableFuture<Void> closing = new CompletableFuture<>();
    private final FieldChild field;

    /**
     * Starts every process, without waiting for any. The credentials must exist.
     *
     * @param faulty whether the servers must be able to suffer a cut or a clock jump
     * @param onDeath hears of a process that ends unasked
     */
    public LocalCluster(
            ClusterLayout layout,
            Scenario scenario,
            String token,
            long originUnixMillis,
            boolean faulty,
            Consumer<IOException> onDeath)
            throws IOException {
        this.layout = layout;
        this.token = token;
        int count = layout.servers();
        if (layout.firstHttpPort() != 0) {
            Ports.requireFree(layout.firstHttpPort(), count);
        }
        int firstPort = Ports.freeRun(2 * count + scenario.city().gateways());
        int firstHttpPort = layout.firstHttpPort() == 0 ? firstPort + count : layout.firstHttpPort();
        Files.createDirectories(layout.log("field").resolveSibling(""));
        int sensors = scenario.city().sensors()
                + scenario.events(Event.Register.class).stream()
                        .mapToInt(Event.Register::sensors)
                        .sum();
        field = new FieldChild(layout, sensors, firstPort + 2 * count, originUnixMillis);
        Runtime.getRuntime().addShutdownHook(new Thread(this::close));
        for (int index = 0; index < count; index++) {
            String name = nameOf(index);
            String http = Ports.HOST + ":" + (firstHttpPort + index);
            Path data = layout.folder().resolve("data").resolve(name);
            List<String> command = indexCommand(index, sensors, faulty, firstPort);
            command.addAll(List.of("--name=" + name, "--data=" + data, "--http=" + http));
            int partitions = Math.clamp(sensors / SENSORS_PER_DIRECTORY_PARTITION, 2, 256);
            command.add("--directory-partitions=" + partitions);
            servers.add(new ServerProcess(name, "http://" + http, data, layout.log(name), command, onDeath));
        }
        field.child().process().onExit().thenRun(() -> {
            if (!closing.isDone()) {
                onDeath.accept(field.child().failure("has stopped"));
            }
        });
    }

    /** Creates the cluster unless there is one, and waits until the field and every server serve. */
    public void create() throws IOException {
        try (HarbingerClient client = HarbingerClient.to(urls().getFirst()).build()) {
            awaitReady(ready -> create(client.operator(token), ready));
        }
    }

    /** Waits until the field and every server of an earlier run serve. */
    public void awaitReady() throws IOException {
        awaitReady(_ -> {});
    }

    private void awaitReady(Consumer<CompletableFuture<Void>> meanwhile) throws IOException {
        field.awaitReady();
        CompletableFuture<Void> all = CompletableFuture.allOf(
                servers.stream().map(ServerProcess::ready).toArray(CompletableFuture[]::new));
        // One server's failure can leave the others waiting for ever, so it ends the wait at once.
        servers.forEach(server -> server.ready().exceptionally(failure -> {
            all.completeExceptionally(failure);
            return null;
        }));
        CompletableFuture.delayedExecutor(READY_SECONDS, TimeUnit.SECONDS)
                .execute(() -> all.completeExceptionally(
                        new IOException("the servers were not ready in time; see " + layout.log("index-*"))));
        meanwhile.accept(all);
        all.join();
    }

    /** Does what {@code harbinger create} does, until the servers have started. A conflict follows a reply that was lost. */
    private static void create(Operator operator, CompletableFuture<Void> ready) {
        operator.call("POST", "/v1/cluster", null).exceptionally(failure -> {
            Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
            Refusal.Code code = cause instanceof Refusal refusal ? refusal.code() : null;
            if (code == Refusal.Code.UNAVAILABLE && !ready.isDone()) {
                create(operator, ready);
            } else if (code != Refusal.Code.CONFLICT) {
                ready.completeExceptionally(failure);
            }
            return null;
        });
    }

    public List<ServerProcess> servers() {
        return servers;
    }

    /** Of each server's latest start. */
    List<Long> pids() {
        return servers.stream().map(server -> server.child().process().pid()).toList();
    }

    public List<String> urls() {
        return servers.stream().map(ServerProcess::url).toList();
    }

    public String gatewayAddress(int gateway) {
        return field.address(gateway);
    }

    FieldChild field() {
        return field;
    }

    /** Writes {@code cluster.json}, for its owner's eyes only. Its centre is the city's busiest place. */
    public synchronized void describe(City city) throws IOException {
        City.Spot busiest = city.places().getFirst();
        Description description = new Description(
                servers.stream()
                        .map(server -> new Description.Server(
                                server.url(),
                                server.child().process().pid(),
                                server.data().toString()))
                        .toList(),
                token,
                new Description.Centre(busiest.lat(), busiest.lon()));
        PrivateFiles.write(layout.folder().resolve("cluster.json"), ReportFiles.JSON.writeValueAsString(description));
    }

    /** Stops every process, and waits for that. */
    @Override
    public void close() {
        closing.complete(null);
        servers.stream().map(ServerProcess::stop).toList().forEach(CompletableFuture::join);
        field.child().stop().join();
    }

    private List<String> indexCommand(int index, int sensors, boolean faulty, int firstPort) {
        int count = layout.servers();
        // The survivors of a lost server take over its replicas.
        long replicas = (long) sensors * Replicas.LARGEST_SIZE / Math.max(Replicas.LARGEST_SIZE, count - 1);
        List<String> command = new ArrayList<>();
        if (!layout.pins().isEmpty()) {
            command.addAll(List.of("taskset", "--cpu-list", layout.pins().get(index)));
        }
        List<String> jvmOptions = new ArrayList<>();
        if (layout.pins().isEmpty()) {
            // Each JVM would otherwise size its threads for the whole machine.
            int share = Math.clamp(Runtime.getRuntime().availableProcessors() / count, 2, 4);
            jvmOptions.add("-XX:ActiveProcessorCount=" + share);
        }
        jvmOptions.addAll(layout.serverJvmOptions());
        command.addAll(
                layout.harbinger("index", BASE_MEGABYTES + replicas * HEAP_BYTES_PER_REPLICA / 1_000_000, jvmOptions));
        String seeds = IntStream.range(0, count)
                .mapToObj(seed -> nameOf(seed) + "=" + Ports.HOST + ":" + (firstPort + seed))
                .collect(Collectors.joining(","));
        command.addAll(List.of(
                faulty ? FAULTY_INDEX : "index",
                "--credentials=" + layout.credentials(),
                "--address=" + Ports.HOST + ":" + (firstPort + index),
                "--seed=" + seeds));
        command.addAll(layout.indexOptions());
        return command;
    }

    private static String nameOf(int index) {
        return "index-" + (index + 1);
    }
}

package org.harbinger.cli;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.harbinger.client.HarbingerClient;
import org.harbinger.client.Operator;
import org.harbinger.index.rescue.Rescued;
import org.harbinger.runtime.Credentials;
import org.harbinger.runtime.Host;
import org.harbinger.runtime.HostPort;
import org.harbinger.runtime.RealHost;
import org.harbinger.runtime.Role;
import org.harbinger.server.ApiServer;
import org.harbinger.server.access.Origins;
import org.harbinger.server.access.StandInToken;
import org.harbinger.transfer.Pages;

/**
 * The hosts on which a rescue runs its copies. They share this process's heap and cores, have credentials that are in no file, and
 * keep their data in a folder beside the backup, which is deleted at the end.
 */
final class RescueCopies implements Closeable {
    private static final String LOOPBACK = "127.0.0.1";

    /** The copies, the replicas that they give each other and their new snapshots, and the backup. */
    private static final int ROOM_PER_BYTE = 4;

    private static final long ROOM_PER_SERVER_BYTES = 64 << 20;

    private final Credentials credentials;
    private final int servers;
    private final Path scratch;
    private final Map<String, RealHost> hosts = new ConcurrentHashMap<>();
    private final Thread onSignal = new Thread(this::deleteOnSignal, "delete-copies");

    /** Refuses if there is too little room beside {@code file} for servers whose folders have {@code bytes} together. */
    RescueCopies(Path file, int servers, long bytes) throws IOException {
        Path folder = file.toAbsolutePath().resolveSibling("");
        if (!Files.isDirectory(folder)) {
            throw new IOException("there is no folder " + folder);
        }
        requireRoom(folder, Files.getFileStore(folder).getUsableSpace(), servers, bytes);
        this.credentials = Objects.requireNonNull(Credentials.createInMemory().get(Role.SERVER));
        this.servers = servers;
        this.scratch = Files.createTempDirectory(folder, "rescue-copies-");
        Runtime.getRuntime().addShutdownHook(onSignal);
    }

    static void requireRoom(Path folder, long freeBytes, int servers, long bytes) throws IOException {
        long neededBytes = ROOM_PER_BYTE * bytes + ROOM_PER_SERVER_BYTES * servers;
        if (freeBytes < neededBytes) {
            throw new IOException("the copies and the backup need " + (neededBytes >> 20) + " MB in " + folder
                    + ", which has " + (freeBytes >> 20) + " MB free; free some, or put --out on another disk");
        }
    }

    Host start(String server) {
        Runtime runtime = Runtime.getRuntime();
        try {
            RealHost host = RealHost.startSharing(
                    Math.ceilDiv(runtime.availableProcessors(), servers),
                    credentials,
                    scratch.resolve("copy-" + hosts.size()),
                    runtime.maxMemory() / servers);
            hosts.put(server, host);
            return host;
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    /** Runs {@code work} against a port on loopback. The copies' credentials stand in for the token, which stays as it was. */
    <T> T asOperator(Rescued rescued, Function<Operator, T> work) throws IOException {
        StandInToken standIn = new StandInToken(credentials);
        RealHost host = Objects.requireNonNull(hosts.get(rescued.server()));
        try (ApiServer api = new ApiServer(host, rescued.node(), standIn, new Origins(List.of()));
                HarbingerClient client = HarbingerClient.to(
                                "http://" + LOOPBACK + ":" + api.listen(new HostPort(LOOPBACK, 0), null))
                        .threads(Pages.PARTS)
                        .build()) {
            return work.apply(client.operator(
                    standIn.answer(standIn.challenge(rescued.metadata().operatorTokenHash()))));
        }
    }

    @Override
    public void close() throws IOException {
        for (RealHost host : hosts.values()) {
            host.close();
        }
        deleteScratch();
        Runtime.getRuntime().removeShutdownHook(onSignal);
    }

    private void deleteOnSignal() {
        try {
            close();
        } catch (IOException failure) {
            System.err.println("Delete " + scratch + " yourself: " + failure.getMessage());
        } catch (IllegalStateException _) {
            // No hook can be removed once the process is ending.
        }
    }

    private synchronized void deleteScratch() throws IOException {
        if (Files.exists(scratch)) {
            try (Stream<Path> all = Files.walk(scratch)) {
                for (Path path : all.sorted(Comparator.reverseOrder()).toList()) {
                    Files.delete(path);
                }
            }
        }
    }
}

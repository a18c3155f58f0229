package org.harbinger.cluster.store;

import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.harbinger.cluster.ClusterConfig;
import org.harbinger.cluster.wire.ServerAddress;
import org.harbinger.cluster.wire.ServerFile;
import org.harbinger.runtime.AppendFile;
import org.harbinger.runtime.Host;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The file that says whose data folder this is, and where the other servers were last known to be. The addresses are
 * here because a cluster that restarts needs them before any group can be read. Thread-safe.
 */
public final class ServerIdentity {
    private static final Logger LOG = LoggerFactory.getLogger(ServerIdentity.class);
    private static final String FILE = "server";
    private static final String DRAFT = "server.new";
    private static final long RETRY_NANOS = Duration.ofSeconds(1).toNanos();

    private final Host host;
    private final ClusterConfig config;
    private volatile SortedMap<String, String> addresses = Collections.emptySortedMap();
    private boolean saving;
    private boolean closed;

    private ServerIdentity(Host host, ClusterConfig config) {
        this.host = host;
        this.config = config;
    }

    /** Claims an empty folder, or checks a used one. Throws, changing nothing, if it belongs to someone else. */
    public static ServerIdentity open(Host host, ClusterConfig config) throws IOException {
        ServerIdentity identity = new ServerIdentity(host, config);
        SortedMap<String, String> known = new TreeMap<>();
        ServerFile stored = host.disk().list().contains(FILE) ? read(host) : null;
        if (stored != null) {
            if (!stored.getClusterId().equals(config.clusterId())) {
                throw new IOException("the data folder belongs to another cluster (" + stored.getClusterId() + ", not "
                        + config.clusterId() + "); use that cluster's credentials, or an empty folder");
            }
            if (!stored.getServer().equals(config.server())) {
                throw new IOException("the data folder belongs to server " + stored.getServer() + ", not "
                        + config.server() + "; use that name, or an empty folder");
            }
            stored.getAddressesList().forEach(entry -> known.put(entry.getServer(), entry.getAddress()));
        }
        identity.addresses = Collections.unmodifiableSortedMap(known);
        return identity;
    }

    private static @Nullable ServerFile read(Host host) throws IOException {
        byte[] bytes = FileContents.read(host.disk(), FILE, true).bytes();
        int length = Blocks.payloadLength(bytes, 0, 0);
        if (length >= 0) {
            return ServerFile.parser().parseFrom(bytes, Blocks.HEADER_BYTES, length);
        }
        LOG.warn("The file '{}' in the data folder is damaged, and is written anew", FILE);
        return null;
    }

    public SortedMap<String, String> addresses() {
        return addresses;
    }

    /** Whether another server could have copies of what this one holds. The seeds stand in for a file that is lost. */
    public boolean hasPeers(Collection<String> seeds) {
        return (addresses.isEmpty() ? seeds : addresses.keySet())
                .stream().anyMatch(server -> !server.equals(config.server()));
    }

    public synchronized void learn(Map<String, String> hostPortByServer) {
        SortedMap<String, String> next = new TreeMap<>(addresses);
        next.putAll(hostPortByServer);
        replace(next);
    }

    public synchronized void forget(String server) {
        SortedMap<String, String> next = new TreeMap<>(addresses);
        next.remove(server);
        replace(next);
    }

    public synchronized void close() {
        closed = true;
    }

    private void replace(SortedMap<String, String> next) {
        if (next.equals(addresses)) {
            return;
        }
        addresses = Collections.unmodifiableSortedMap(next);
        if (!saving) {
            saving = true;
            host.background().execute(this::save);
        }
    }

    private synchronized void save() {
        if (closed) {
            return;
        }
        SortedMap<String, String> saved = addresses;
        write(saved).thenCompose(_ -> host.disk().rename(DRAFT, FILE)).whenComplete((_, failure) -> {
            synchronized (this) {
                saving = failure != null || !saved.equals(addresses);
                if (saving) {
                    Runnable again = () -> host.background().execute(this::save);
                    host.loops().getFirst().schedule(failure == null ? 0 : RETRY_NANOS, again);
                }
            }
        });
    }

    private CompletableFuture<Void> write(SortedMap<String, String> book) {
        ServerFile.Builder content =
                ServerFile.newBuilder().setClusterId(config.clusterId()).setServer(config.server());
        book.forEach((server, address) -> content.addAddresses(
                ServerAddress.newBuilder().setServer(server).setAddress(address)));
        try (AppendFile file = host.disk().append(DRAFT)) {
            file.truncate(0);
            file.write(Blocks.encode(content.build(), 0, 0));
            return file.sync();
        } catch (IOException failure) {
            return CompletableFuture.failedFuture(failure);
        }
    }
}

package org.harbinger.cluster;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import org.harbinger.runtime.Uplink;

/**
 * Calls between servers, which know each other by name. Thread-safe.
 *
 * <p>The network may lose or repeat a request, so handlers must be idempotent. Handlers and the futures of calls run
 * on whichever loop received the frame, and must not block. A call to this server skips the network.
 */
public interface Rpc {
    /** Service numbers below this one belong to replication. */
    int FIRST_FREE_SERVICE = 16;

    /** Answers one service. */
    @FunctionalInterface
    interface Handler {
        /** A failure reaches the caller as a {@link ClusterException}. The reply to a one-way message is dropped. */
        CompletableFuture<ByteString> handle(String fromServer, ByteString request);
    }

    /** This server's name. */
    String self();

    /** The version that calls and replicas are in. */
    Versions versions();

    /** Installs the handler of a service. Until then, calls to it fail as {@code UNAVAILABLE}. */
    void register(int service, Handler handler);

    /** Sends a request once. Fails with a {@link ClusterException}, at once if the server is unknown or refuses. */
    CompletableFuture<ByteString> call(String server, int service, ByteString request, Duration timeout);

    /** Sends a message once, and expects no reply. */
    void send(String server, int service, ByteString message);

    /** Tells, from how soon other servers answer, whether this one sends more than its network carries. */
    Uplink uplink();

    /** The address book: {@code host:port} by name, this server included. It is kept on disk across restarts. */
    SortedMap<String, String> addresses();

    /** Adds addresses to try for servers that have not been heard. See {@link Roster} for how one changes. */
    void learnAddresses(Map<String, String> hostPortByServer);

    /** Takes a server that has left for good out of the address book. */
    void forgetAddress(String server);
}

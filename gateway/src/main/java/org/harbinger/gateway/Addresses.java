package org.harbinger.gateway;

import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/** Looks up devices' names ahead of each request, so that none waits for that after it was cleared to leave. Thread-safe. */
final class Addresses {
    /** Not virtual threads: a look-up would hold its carrier, and so the requests to other devices. */
    private static final Executor THREADS = Executors.newCachedThreadPool(new DefaultThreadFactory("lookup", true));

    /** It may block. */
    interface Names {
        InetAddress addressOf(String host) throws UnknownHostException;
    }

    private final Names names;
    private final Map<String, CompletableFuture<?>> lookups = new ConcurrentHashMap<>();
    private final Map<String, Optional<InetAddress>> found = new ConcurrentHashMap<>();

    Addresses() {
        this(InetAddress::getByName);
    }

    Addresses(Names names) {
        this.names = names;
    }

    /** Each name takes one thread at most. */
    CompletableFuture<?> lookUp(URI device) {
        String host = new Authority(device).host();
        if (NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host)) {
            return CompletableFuture.allOf();
        }
        return lookups.compute(
                host,
                (_, last) -> last != null && !last.isDone()
                        ? last
                        : CompletableFuture.runAsync(() -> found.put(host, find(host)), THREADS));
    }

    /** As the last {@link #lookUp} found it. It blocks only for a name that has had none. */
    InetSocketAddress of(URI device) throws UnknownHostException {
        Authority authority = new Authority(device);
        String host = authority.host();
        Optional<InetAddress> address = found.containsKey(host) ? found.get(host) : find(host);
        return new InetSocketAddress(address.orElseThrow(() -> new UnknownHostException(host)), authority.port());
    }

    private Optional<InetAddress> find(String host) {
        try {
            return Optional.of(names.addressOf(host));
        } catch (UnknownHostException _) {
            return Optional.empty();
        }
    }
}

package org.harbinger.client;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLException;
import org.harbinger.api.Answer;
import org.harbinger.api.Query;
import org.harbinger.wire.Format;
import org.jspecify.annotations.Nullable;

/**
 * A connection to a cluster. It spreads requests over the servers, and moves on from one that dies or stalls. It is
 * thread-safe, and one is enough for a process.
 *
 * {@snippet :
 * try (HarbingerClient client = HarbingerClient.to("http://127.0.0.1:8080", "http://127.0.0.1:8081").build()) {
 *     Query query = Query.of("bike-dock", new Area.Circle(51.5, -0.12, 2000), Range.atLeast(5), Mode.RELIABLE);
 *     Answer answer = client.search(query).join();
 * }
 * }
 */
public final class HarbingerClient implements AutoCloseable {
    private final EventLoopGroup group;
    private final List<ClientLane> lanes = new ArrayList<>();
    private final AtomicInteger turn = new AtomicInteger();
    private final Format format;
    private final HttpHeaders searchHeaders = new DefaultHttpHeaders();
    private final Session defaultSession;

    private HarbingerClient(Builder options) {
        format = options.format;
        searchHeaders.set(HttpHeaderNames.ACCEPT, format.mediaType());
        if (options.apiKey != null) {
            searchHeaders.set("x-api-key", options.apiKey);
        }
        SslContext tls = options.tls();
        group = new MultiThreadIoEventLoopGroup(
                options.threads, new DefaultThreadFactory("harbinger-client", true), NioIoHandler.newFactory());
        for (int i = 0; i < options.threads; i++) {
            lanes.add(new ClientLane(group.next(), options.servers, tls, options.patience.toNanos(), options.threads));
        }
        defaultSession = newSession();
    }

    /** Starts to describe a client of the servers at these addresses, such as {@code http://127.0.0.1:8080}. */
    public static Builder to(String... urls) {
        return to(List.of(urls));
    }

    public static Builder to(List<String> urls) {
        return new Builder(urls);
    }

    /** Searches in the client's own session, which uses one thread. A busy process makes a session for each user. */
    public CompletableFuture<Answer> search(Query query) {
        return defaultSession.search(query);
    }

    public Session newSession() {
        return new Session(nextLane(), format, searchHeaders);
    }

    /** The registry and the cluster's controls. */
    public Operator operator(String token) {
        return new Operator(this::nextLane, token);
    }

    private ClientLane nextLane() {
        return lanes.get(Math.floorMod(turn.getAndIncrement(), lanes.size()));
    }

    /** Fails the requests under way, and stops the threads soon after. */
    @Override
    public void close() {
        lanes.forEach(lane -> lane.submit(lane::close));
        group.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }

    /** A client's options. */
    public static final class Builder {
        private final List<URI> servers;
        private Format format = Format.BINARY;
        private int threads = 1;
        private Duration patience = Duration.ofMillis(60);
        private @Nullable String apiKey;
        private @Nullable Path trusted;

        private Builder(List<String> urls) {
            if (urls.isEmpty()) {
                throw new IllegalArgumentException("a client needs at least one server's URL");
            }
            servers = urls.stream().map(Builder::parseUrl).toList();
        }

        private static URI parseUrl(String url) {
            if (!url.matches("https?://[^/?#@]+/?") || URI.create(url).getHost() == null) {
                throw new IllegalArgumentException("'" + url + "' is not a URL such as http://127.0.0.1:8080");
            }
            return URI.create(url);
        }

        /** {@link Format#BINARY}, the default, or {@link Format#JSON}. */
        public Builder format(Format format) {
            if (format == Format.GEOJSON) {
                throw new IllegalArgumentException("the client reads the binary form or JSON");
            }
            this.format = format;
            return this;
        }

        /** How many threads do I/O and decode answers; 1 by default. Each session stays on one. */
        public Builder threads(int threads) {
            if (threads < 1) {
                throw new IllegalArgumentException("a client needs at least one thread");
            }
            this.threads = threads;
            return this;
        }

        /** How long a server may ignore a health check before reads go elsewhere; 60 ms. Keep it above the round trip. */
        public Builder patience(Duration patience) {
            this.patience = patience;
            return this;
        }

        /** Null, the default, uses the anonymous quota. */
        public Builder apiKey(@Nullable String apiKey) {
            this.apiKey = apiKey;
            return this;
        }

        /** A PEM file of the certificates to trust for HTTPS. Null, the default, trusts those that the JVM does. */
        public Builder trust(@Nullable Path certificates) {
            this.trusted = certificates;
            return this;
        }

        public HarbingerClient build() {
            return new HarbingerClient(this);
        }

        private @Nullable SslContext tls() {
            if (servers.stream().noneMatch(server -> server.getScheme().equals("https"))) {
                return null;
            }
            try {
                // Netty's own default can be turned off for a whole JVM, and some frameworks do so.
                SslContextBuilder tls = SslContextBuilder.forClient().endpointIdentificationAlgorithm("HTTPS");
                return (trusted == null ? tls : tls.trustManager(trusted.toFile())).build();
            } catch (SSLException e) {
                throw new UncheckedIOException(e);
            }
        }
    }
}

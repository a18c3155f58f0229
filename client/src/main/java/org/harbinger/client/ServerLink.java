package org.harbinger.client;

import io.netty.bootstrap.Bootstrap;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslContext;
import java.net.URI;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One loop's connections to one server, and its opinion of that server. Not thread-safe.
 *
 * <p>A slow reply proves nothing, since a query may wait seconds for sensors. Silence does: if requests are under way and
 * no byte has come for {@link #QUIET_NANOS}, the link asks for {@code /healthz}, and if the silence lasts for the
 * client's patience as well, the server is <em>down</em>, as it is when a connection breaks. Any byte brings it back.
 */
final class ServerLink implements ServerConnection.Listener {
    private static final long QUIET_NANOS = 30_000_000;
    private static final long PING_PERIOD_WHILE_DOWN_NANOS = 200_000_000;
    private static final long PING_TIMEOUT_NANOS = 2_000_000_000;
    private static final long FIRST_SHUN_NANOS = 500_000_000;
    private static final long LONGEST_SHUN_NANOS = 8_000_000_000L;

    /** A server that comes back gets its share over this many times as long as it was away. */
    private static final int RAMP_PER_ABSENCE = 4;

    private static final long COLD_RAMP_NANOS = 4_000_000_000L;
    private static final long LONGEST_RAMP_NANOS = 30_000_000_000L;

    private final URI server;
    private final Bootstrap bootstrap;
    private final @Nullable SslContext tls;
    private final long patienceNanos;
    private final int mostConnections;
    private final ConnectionPool pool;

    private int underWay;
    private boolean down;
    private long quietSinceNanos = System.nanoTime();
    private long shunnedUntilNanos = quietSinceNanos;
    private long shunNanos;
    private long changedNanos = quietSinceNanos;
    private long rampNanos;
    private long pingSentNanos = quietSinceNanos;
    private ConnectionPool.@Nullable Exchange ping;

    ServerLink(URI server, Bootstrap bootstrap, @Nullable SslContext tls, long patienceNanos, int mostConnections) {
        this.server = server;
        this.bootstrap = bootstrap;
        this.tls = tls;
        this.patienceNanos = patienceNanos;
        this.mostConnections = mostConnections;
        this.pool = new ConnectionPool(
                () -> new ServerConnection(this, bootstrap, tls), this::afterSockets, mostConnections);
    }

    URI server() {
        return server;
    }

    String host() {
        return server.getHost();
    }

    int port() {
        return server.getPort() >= 0 ? server.getPort() : tls == null ? 80 : 443;
    }

    boolean isDown() {
        return down;
    }

    int underWay() {
        return underWay;
    }

    boolean isFull() {
        return underWay >= mostConnections;
    }

    boolean isPreferred(long nowNanos) {
        return !down && nowNanos - shunnedUntilNanos >= 0 && isInShare(nowNanos);
    }

    /** A new process is slow until its code is compiled, and one that was paused has a backlog. */
    private boolean isRampingUp(long nowNanos) {
        return nowNanos - changedNanos < rampNanos;
    }

    /** Whether it is back from an absence that was too long to be the stall of an overloaded server. */
    boolean isCold(long nowNanos) {
        return isRampingUp(nowNanos) && rampNanos >= COLD_RAMP_NANOS;
    }

    private boolean isInShare(long nowNanos) {
        return !isRampingUp(nowNanos) || ThreadLocalRandom.current().nextLong(rampNanos + 1) < nowNanos - changedNanos;
    }

    void setDown(boolean nowDown, long nowNanos) {
        if (down == nowDown) {
            return;
        }
        if (nowDown) {
            // A cold server often falls silent again. It then starts over, with what was left of its ramp.
            rampNanos = Math.max(0, rampNanos - (nowNanos - changedNanos));
        } else {
            rampNanos = Math.clamp(RAMP_PER_ABSENCE * (nowNanos - changedNanos), rampNanos, LONGEST_RAMP_NANOS);
        }
        down = nowDown;
        changedNanos = nowNanos;
    }

    /** Prefers other servers for a while, twice as long at each relapse: this one is alive, but answers worse. */
    void shun(long nowNanos) {
        long forgivenNanos = nowNanos - shunnedUntilNanos;
        if (forgivenNanos >= 0) {
            boolean relapse = forgivenNanos < LONGEST_SHUN_NANOS;
            shunNanos = Math.clamp(relapse ? 2 * shunNanos : 0, FIRST_SHUN_NANOS, LONGEST_SHUN_NANOS);
            shunnedUntilNanos = nowNanos + shunNanos;
        }
    }

    /** Starts an exchange, which the caller ends with {@link #ended}. */
    ConnectionPool.Exchange start(FullHttpRequest request, ServerConnection.Listener listener, long nowNanos) {
        if (underWay++ == 0) {
            quietSinceNanos = nowNanos;
        }
        return send(request, listener);
    }

    void ended() {
        underWay--;
    }

    private ConnectionPool.Exchange send(FullHttpRequest request, ServerConnection.Listener listener) {
        request.headers().set(HttpHeaderNames.HOST, server.getRawAuthority());
        return pool.send(request, listener);
    }

    void tick(long nowNanos) {
        long sincePingNanos = nowNanos - pingSentNanos;
        long quietNanos = nowNanos - quietSinceNanos;
        if (ping == null) {
            if (down ? sincePingNanos > PING_PERIOD_WHILE_DOWN_NANOS : underWay > 0 && quietNanos > QUIET_NANOS) {
                pingSentNanos = nowNanos;
                ping = send(new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/healthz"), this);
            }
        } else if (sincePingNanos > PING_TIMEOUT_NANOS) {
            ping.cancel();
            ping = null;
        } else if (Math.min(sincePingNanos, quietNanos) > patienceNanos) {
            setDown(true, nowNanos);
        }
    }

    @Override
    public void replied(FullHttpResponse response) {
        ping = null;
    }

    @Override
    public void failed(Throwable cause) {
        ping = null;
    }

    void heard() {
        quietSinceNanos = System.nanoTime();
        setDown(false, quietSinceNanos);
    }

    void broke() {
        setDown(true, System.nanoTime());
    }

    ConnectionPool pool() {
        return pool;
    }

    /** A timer, unlike a queued task, runs after the loop has looked at its sockets. */
    void afterSockets(Runnable task) {
        bootstrap.config().group().schedule(task, 0, TimeUnit.NANOSECONDS);
    }
}

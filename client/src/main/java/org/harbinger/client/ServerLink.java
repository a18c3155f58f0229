package org.harbinger.client;

import java.net.URI;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.harbinger.client.transport.Line;
import org.harbinger.client.transport.Transport;
import org.jspecify.annotations.Nullable;

/**
 * One lane's line to one server, and its opinion of that server. Not thread-safe.
 *
 * <p>A slow reply proves nothing, since a query may wait seconds for sensors. Silence does: if a request expects life and
 * no byte has come for {@link #QUIET_NANOS}, the link asks for {@code /healthz}, and if the silence lasts for the
 * client's patience as well, the server is <em>down</em>, as it is when a connection breaks. Any byte brings it back.
 */
final class ServerLink implements Line.Listener {
    private static final Line.Message PING = Line.Message.get("/healthz", Map.of());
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
    private final RandomGenerator random;
    private final long patienceNanos;
    private final Line line;

    private int underWay;
    private boolean down;
    private long heardNanos;
    private long shunnedUntilNanos;
    private long shunNanos;
    private long changedNanos;
    private long rampNanos;
    private long pingSentNanos;
    private Line.@Nullable Exchange ping;

    ServerLink(URI server, Transport transport, long patienceNanos) {
        this.server = server;
        this.random = transport.random();
        this.patienceNanos = patienceNanos;
        this.heardNanos = transport.monotonicNanos();
        this.shunnedUntilNanos = heardNanos;
        this.changedNanos = heardNanos;
        this.pingSentNanos = heardNanos;
        this.line = transport.lineTo(server, () -> heard(transport.monotonicNanos()));
    }

    URI server() {
        return server;
    }

    boolean isDown() {
        return down;
    }

    int underWay() {
        return underWay;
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
        return !isRampingUp(nowNanos) || random.nextLong(rampNanos + 1) < nowNanos - changedNanos;
    }

    void setDown(boolean nowDown, long nowNanos) {
        if (down == nowDown) {
            return;
        }
        if (nowDown) {
            // A cold server often falls silent again. It then starts over, with what was left of its ramp.
            rampNanos = Math.max(0, rampNanos - (nowNanos - changedNanos));
        } else {
            rampNanos = Math.min(Math.max(RAMP_PER_ABSENCE * (nowNanos - changedNanos), rampNanos), LONGEST_RAMP_NANOS);
        }
        down = nowDown;
        changedNanos = nowNanos;
    }

    /** Prefers other servers for a while, twice as long at each relapse: this one is alive, but answers worse. */
    void shun(long nowNanos) {
        long forgivenNanos = nowNanos - shunnedUntilNanos;
        if (forgivenNanos >= 0) {
            boolean relapse = forgivenNanos < LONGEST_SHUN_NANOS;
            shunNanos = Math.min(Math.max(relapse ? 2 * shunNanos : 0, FIRST_SHUN_NANOS), LONGEST_SHUN_NANOS);
            shunnedUntilNanos = nowNanos + shunNanos;
        }
    }

    /** Starts an exchange, which the caller ends with {@link #ended}. */
    Line.Exchange start(Line.Message message, Line.Listener listener) {
        underWay++;
        return line.send(message, listener);
    }

    void ended() {
        underWay--;
    }

    /** A request has had reason to hear from the server since {@code fromNanos}. */
    void expectLifeFrom(long fromNanos, long nowNanos) {
        if (ping == null && !down && Math.min(nowNanos - fromNanos, nowNanos - heardNanos) > QUIET_NANOS) {
            ping(nowNanos);
        }
    }

    void tick(long nowNanos) {
        long sincePingNanos = nowNanos - pingSentNanos;
        if (ping == null) {
            if (down && sincePingNanos > PING_PERIOD_WHILE_DOWN_NANOS) {
                ping(nowNanos);
            }
        } else if (sincePingNanos > PING_TIMEOUT_NANOS) {
            ping.cancel();
            ping = null;
        } else if (Math.min(sincePingNanos, nowNanos - heardNanos) > patienceNanos) {
            setDown(true, nowNanos);
        }
    }

    private void ping(long nowNanos) {
        pingSentNanos = nowNanos;
        ping = line.send(PING, this);
    }

    @Override
    public void replied(Line.Response response) {
        ping = null;
    }

    @Override
    public void failed(Throwable cause) {
        ping = null;
        setDown(true, pingSentNanos);
    }

    private void heard(long nowNanos) {
        heardNanos = nowNanos;
        setDown(false, nowNanos);
    }
}

package org.harbinger.client;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.harbinger.client.transport.Line;
import org.harbinger.client.transport.Transport;
import org.jspecify.annotations.Nullable;

/**
 * Decides when one try of a write should leave its server. Confined to its lane. See journal/bugs/import-on-a-slow-uplink.md.
 *
 * <p>Silence alone proves nothing, since the client's own link may hold every ping behind the write's body. So the server must neither
 * send a byte nor take one, and meanwhile another server must answer a ping. The silence must last several times as long as that answer
 * took, and as the body's longest pause: the kernel hides the end of a body, and takes a few such pauses to send it.
 */
final class SilenceWatch {
    private static final long SILENCE_NANOS = 1_000_000_000;
    private static final long LOOK_NANOS = SILENCE_NANOS / 8;
    private static final int SLOWNESS_TIMES = 4;

    /** A body has this long to show its pace before the first look. */
    private static final long BYTE_NANOS = 10_000;

    /** Gives a server that is not among these, or null. */
    interface Picker {
        @Nullable
        ServerLink pickBesides(List<ServerLink> excluded, long nowNanos);
    }

    private final Transport transport;
    private final Picker others;
    private final ServerLink server;
    private final Runnable leave;
    /** Unlike a link's own pings, these wait for as long as the way takes. */
    private final Map<ServerLink, Line.Exchange> pings = new LinkedHashMap<>();
    /** The other servers take turns. */
    private final List<ServerLink> asked = new ArrayList<>();

    private long movedNanos;
    private long longestPauseNanos;
    // Of the last ping that another server answered.
    private long otherAskedNanos;
    private long otherTookNanos;
    private boolean over;

    SilenceWatch(Transport transport, Picker others, ServerLink server, int bodyBytes, Runnable leave) {
        this.transport = transport;
        this.others = others;
        this.server = server;
        this.leave = leave;
        movedNanos = transport.monotonicNanos();
        otherAskedNanos = movedNanos;
        transport.schedule(SILENCE_NANOS + bodyBytes * BYTE_NANOS, this::look);
    }

    /** The kernel has taken more of the body. */
    void moved() {
        long nowNanos = transport.monotonicNanos();
        longestPauseNanos = Math.max(longestPauseNanos, nowNanos - movedNanos);
        movedNanos = nowNanos;
    }

    void stop() {
        over = true;
        pings.values().forEach(Line.Exchange::cancel);
        pings.clear();
    }

    private void look() {
        if (over) {
            return;
        }
        long nowNanos = transport.monotonicNanos();
        long silentNanos = Math.min(nowNanos - movedNanos, nowNanos - server.heardNanos());
        if (server.isDown() && silentNanos >= SILENCE_NANOS) {
            if (nowNanos - otherAskedNanos < silentNanos
                    && silentNanos >= SILENCE_NANOS + SLOWNESS_TIMES * (otherTookNanos + longestPauseNanos)) {
                leave.run();
                return;
            }
            ping(server);
            pingAnother(nowNanos);
        }
        transport.schedule(LOOK_NANOS, this::look);
    }

    private void pingAnother(long nowNanos) {
        asked.add(server);
        ServerLink other = others.pickBesides(asked, nowNanos);
        asked.remove(server);
        if (other == null) {
            asked.clear();
        } else {
            asked.add(other);
            ping(other);
        }
    }

    private void ping(ServerLink link) {
        if (pings.containsKey(link)) {
            return;
        }
        long sentNanos = transport.monotonicNanos();
        pings.put(link, link.line().send(ServerLink.PING, new Line.Listener() {
            @Override
            public void replied(Line.Response response) {
                pings.remove(link);
                if (!link.equals(server)) {
                    otherAskedNanos = sentNanos;
                    otherTookNanos = transport.monotonicNanos() - sentNanos;
                }
            }

            @Override
            public void failed(Throwable cause) {
                pings.remove(link);
            }
        }));
    }
}

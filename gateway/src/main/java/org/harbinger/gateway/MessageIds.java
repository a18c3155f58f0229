package org.harbinger.gateway;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.util.HashMap;
import java.util.Map;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.harbinger.runtime.Clock;

/**
 * The ids of CoAP requests. A device answers one that it has seen in the last 247 s with its earlier reply (RFC 7252, 4.5),
 * which would pass for a new reading. Any thread.
 *
 * <p>Each id stands for a tick of 10 ms, and may be used once for each address and port, in the 20 s after that tick. So it
 * comes round after 307 s at the soonest, however many sensors share a proxy. Ticks count from 1970, so a restart need
 * remember nothing. A gateway's clock may have been stepped meanwhile, so the servers' is taken if the two disagree.
 */
final class MessageIds {
    private static final int IDS = 1 << 15;
    private static final long TICK_MILLIS = 10;
    private static final long SAVED_TICKS = 2_000;
    private static final long FIRST_TICKS = 10;

    /** Two starts that are each within this of the servers' time differ by less than a restart takes. */
    private static final long APART_MILLIS = 500;

    private static final String ALGORITHM = "HmacSHA256";

    /** The request was not sent. */
    static final class NoneFree extends IOException {
        private static final long serialVersionUID = 1;

        NoneFree(InetSocketAddress device) {
            super(device + " has been sent every message id that is free");
        }
    }

    private final Clock clock;
    private final SecretKeySpec key;
    private final long ownLeadMillis;
    private final long ownFirstTick;

    /** How far the servers' time is ahead of the monotonic clock. A request that was held up gives too little, so the most counts. */
    private long serversLeadMillis = Long.MIN_VALUE;

    /** The clock that ticks are counted by, and the last tick that is not this boot's. They are fixed once an id has been taken. */
    private long leadMillis;

    private long firstTick;
    private final Map<InetSocketAddress, Long> lastTicks = new HashMap<>();

    /** Call once the port is held. It waits a few ticks, since those before may have been used by the port's last holder. */
    MessageIds(Clock clock, String secret) throws InterruptedIOException {
        this.clock = clock;
        this.key = new SecretKeySpec(secret.getBytes(StandardCharsets.UTF_8), ALGORITHM);
        try {
            Thread.sleep((FIRST_TICKS + 1) * TICK_MILLIS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while opening the CoAP port");
        }
        long startMillis = clock.wallMillis();
        ownLeadMillis = startMillis - monotonicMillis();
        ownFirstTick = startMillis / TICK_MILLIS - FIRST_TICKS;
        leadMillis = ownLeadMillis;
        firstTick = ownFirstTick;
    }

    /** Takes the time in a server's request, which was sent after this boot began. */
    synchronized void noteServersTime(long millis) {
        if (lastTicks.isEmpty() && millis - monotonicMillis() > serversLeadMillis) {
            serversLeadMillis = millis - monotonicMillis();
            boolean isApart = Math.abs(serversLeadMillis - ownLeadMillis) > APART_MILLIS;
            leadMillis = isApart ? serversLeadMillis : ownLeadMillis;
            firstTick = isApart ? millis / TICK_MILLIS - FIRST_TICKS : ownFirstTick;
        }
    }

    private long monotonicMillis() {
        return Math.floorDiv(clock.monotonicNanos(), 1_000_000);
    }

    synchronized int take(InetSocketAddress device) throws NoneFree {
        long nowTick = (leadMillis + monotonicMillis()) / TICK_MILLIS;
        long lastTick = lastTicks.getOrDefault(device, firstTick);
        long tick = Math.max(lastTick, nowTick - SAVED_TICKS) + 1;
        if (tick > nowTick) {
            throw new NoneFree(device);
        }
        lastTicks.put(device, tick);
        return Math.floorMod(tick + offsetOf(device), IDS);
    }

    /** Keeps a device's ids from being read off the clock, and outlasts a restart. */
    private int offsetOf(InetSocketAddress device) {
        String name = device.getAddress().getHostAddress() + "\n" + device.getPort();
        try {
            Mac mac = Mac.getInstance(ALGORITHM);
            mac.init(key);
            return ByteBuffer.wrap(mac.doFinal(name.getBytes(StandardCharsets.UTF_8)))
                    .getInt();
        } catch (GeneralSecurityException impossible) {
            throw new IllegalStateException("every JDK has " + ALGORITHM, impossible);
        }
    }
}

package org.harbinger.index.probe;

import java.util.List;
import org.harbinger.api.Gateway;
import org.harbinger.core.ledger.GatewayMeter;
import org.harbinger.index.shard.wire.OpenCharge;
import org.harbinger.protocol.wire.Probe;
import org.harbinger.protocol.wire.Report;
import org.harbinger.protocol.wire.Request;
import org.jspecify.annotations.Nullable;

/**
 * What one leader knows of one gateway: its boot, its clock, whether it answers, and how busy it is. Requests are
 * numbered, so a report can be placed after anything that the leader knew when it sent the request. Times are
 * milliseconds on the leader's monotonic clock unless they are the gateway's.
 */
final class GatewayLink {
    /** How long a probe stays valid: enough to commit its charge, reach the gateway and queue there briefly. */
    static final long PROBE_LIFE_MILLIS = 2_000;

    private static final long SILENCE_MILLIS = 1_000;
    private static final long ASK_PERIOD_MILLIS = 1_000;
    private static final long STATUS_LIFE_MILLIS = 2_000;
    private static final long IDLE_MILLIS = 10_000;
    private static final long NEVER = Long.MIN_VALUE / 2;

    private final String id;
    private final long sender;
    private final GatewayPort port;
    private final GatewayMeter meter;
    private @Nullable Gateway gateway;
    private long unregisteredSinceMillis;
    private long lastNonce;
    private long askedMillis = NEVER;
    private long unansweredSinceMillis = NEVER;
    private long heardMillis = NEVER;
    private Report status = Report.getDefaultInstance();

    GatewayLink(String id, long sender, GatewayPort port, long nowMillis) {
        this.id = id;
        this.sender = sender;
        this.port = port;
        this.meter = new GatewayMeter(1, nowMillis);
        this.unregisteredSinceMillis = nowMillis;
    }

    /** Takes the gateway's entry in the map, or null if the map has none. */
    void configure(@Nullable Gateway entry, long nowMillis) {
        if (entry != null) {
            meter.setCapacity(entry.readsPerSecond());
        } else if (gateway != null) {
            unregisteredSinceMillis = nowMillis;
        }
        gateway = entry;
    }

    String id() {
        return id;
    }

    GatewayMeter meter() {
        return meter;
    }

    /** Whether a probe may be charged now. Asking keeps the status fresh. */
    boolean canTake(long nowMillis) {
        if (nowMillis - heardMillis > STATUS_LIFE_MILLIS) {
            ask(nowMillis);
        }
        boolean silent = unansweredSinceMillis != NEVER && nowMillis - unansweredSinceMillis > SILENCE_MILLIS;
        return gateway != null && !gateway.paused() && status.getBootId() != 0 && !silent && meter.hasRoom(nowMillis);
    }

    /** Learns of an idle gateway's restart or death before a sensor's budget is spent on finding it out. */
    void keepInTouch(long nowMillis) {
        if (nowMillis - heardMillis > IDLE_MILLIS) {
            ask(nowMillis);
        }
    }

    long bootId() {
        return status.getBootId();
    }

    /** A deadline on the gateway's clock. A wrong guess wastes a charge, but cannot break a budget. */
    long deadlineMillis(long nowMillis) {
        return status.getClockMs() + (nowMillis - heardMillis) + PROBE_LIFE_MILLIS;
    }

    long lastNonce() {
        return lastNonce;
    }

    /** Asks for the status, unless that was done a moment ago. */
    void ask(long nowMillis) {
        if (nowMillis - askedMillis >= ASK_PERIOD_MILLIS) {
            send(List.of(), nowMillis);
        }
    }

    void send(List<Probe> probes, long nowMillis) {
        if (gateway == null) {
            return;
        }
        askedMillis = nowMillis;
        if (unansweredSinceMillis == NEVER) {
            unansweredSinceMillis = nowMillis;
        }
        Request.Builder request =
                Request.newBuilder().setSender(sender).setNonce(++lastNonce).setGateway(id);
        port.send(gateway.address(), request.addAllProbes(probes).build());
    }

    /** Takes in a report's status, unless a newer one has overtaken it. */
    void hear(Report report, long nowMillis) {
        boolean sameBoot = report.getBootId() == status.getBootId();
        if (sameBoot ? report.getClockMs() < status.getClockMs() : report.getNonce() <= status.getNonce()) {
            return;
        }
        if (!sameBoot) {
            meter.forgetCount();
        }
        meter.report(report.getOffered(), nowMillis);
        status = report.toBuilder()
                .clearOutcomes()
                .setNonce(Math.max(report.getNonce(), status.getNonce()))
                .build();
        heardMillis = nowMillis;
        unansweredSinceMillis = NEVER;
    }

    /**
     * Whether a charge's probe has been transmitted or never will be.
     *
     * @param nonce {@link #lastNonce} at a moment after the charge was made. Only the reply to a later request
     *     proves a restart; an earlier one might come from a boot before the charge's.
     */
    boolean hasSettled(OpenCharge charge, long nonce) {
        return status.getBootId() == charge.getBootId()
                ? status.getSettledMs() >= charge.getDeadlineMs()
                : status.getNonce() > nonce;
    }

    /** How long the map has lacked this gateway; 0 if it has it. */
    long unregisteredMillis(long nowMillis) {
        return gateway == null ? nowMillis - unregisteredSinceMillis : 0;
    }
}

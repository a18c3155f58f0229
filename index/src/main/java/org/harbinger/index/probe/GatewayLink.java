package org.harbinger.index.probe;

import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import org.harbinger.api.Gateway;
import org.harbinger.api.Reason;
import org.harbinger.core.ledger.GatewayMeter;
import org.harbinger.index.shard.wire.GatewayNews.Condition;
import org.harbinger.index.shard.wire.OpenCharge;
import org.harbinger.index.time.ServerClock;
import org.harbinger.protocol.wire.Probe;
import org.harbinger.protocol.wire.Report;
import org.harbinger.protocol.wire.Request;
import org.jspecify.annotations.Nullable;

/**
 * What one leader knows of one gateway: its boot, its clock, whether it answers, and how busy it is. A leader's requests
 * are numbered in one sequence, since the gateway that answers may not be the one that was meant. So a report can be placed after anything that the leader knew when it sent the request. Times are
 * milliseconds on the leader's monotonic clock unless they are the gateway's.
 */
final class GatewayLink {
    /** How long a probe stays valid: enough to commit its charge, reach the gateway and queue there briefly. */
    static final long PROBE_LIFE_MILLIS = 2_000;

    private static final long SILENCE_MILLIS = 1_000;
    private static final long ASK_PERIOD_MILLIS = 1_000;
    private static final long STATUS_LIFE_MILLIS = 2_000;
    private static final long IDLE_MILLIS = 10_000;
    /** Silence this long goes in the log. */
    private static final long LASTING_SILENCE_MILLIS = 3_000;

    /** Most sensors have answered by then, and it leaves the network half of the time before a gateway seems silent. */
    private static final int TIMEOUT_MILLIS = 400;

    private static final double QUIET_LOAD = 0.5;
    private static final int QUIET_PROBES = 2;

    /** By then metadata that lacks a gateway is not merely stale: the operator has declared the gateway gone. */
    private static final long GONE_MILLIS = 300_000;

    private static final int MARKS = 1 << 16;

    private static final long NEVER = Long.MIN_VALUE / 2;

    private final String id;
    /** In each of its nonces. */
    private final int mark;

    private final long sender;
    private final GatewayPort port;
    private final AtomicLong nonces;
    private final ServerClock clock;
    private final GatewayMeter meter;
    /** Null also if it has no address. */
    private @Nullable Gateway gateway;
    /** Whether it is paused, or only pushes. */
    private boolean closed;

    private long unregisteredSinceMillis;
    private long sentNonce;
    private long sentWallMillis;
    /** The first request since one was answered, or 0. On a busy link, no report may answer the last. */
    private long timedNonce;

    private long timedWallMillis;
    private long askedMillis = NEVER;
    private long unansweredSinceMillis = NEVER;
    private long heardMillis = NEVER;
    private Transit transit = new Transit();
    private Report status = Report.getDefaultInstance();

    GatewayLink(
            String id,
            int number,
            long sender,
            GatewayPort port,
            AtomicLong nonces,
            ServerClock clock,
            long nowMillis) {
        this.clock = clock;
        this.id = id;
        this.mark = number % MARKS;
        this.sender = sender;
        this.port = port;
        this.nonces = nonces;
        this.meter = new GatewayMeter(1, nowMillis);
        this.unregisteredSinceMillis = nowMillis;
    }

    /** Takes the gateway's entry in the metadata, or null if the metadata has none. */
    void configure(@Nullable Gateway entry, long nowMillis) {
        closed = entry != null && (entry.paused() || !entry.relays());
        Gateway relay = entry != null && entry.relays() ? entry : null;
        if (relay != null) {
            meter.setCapacity(relay.readsPerSecond());
        } else if (gateway != null) {
            unregisteredSinceMillis = nowMillis;
        }
        gateway = relay;
    }

    String id() {
        return id;
    }

    GatewayMeter meter() {
        return meter;
    }

    /**
     * Why no probe may be charged now, or null if one may. Only {@code GATEWAY_BUSY} is worth waiting out. A probe brings a
     * fresh status, so only a refusal has to ask for one.
     */
    @Nullable
    Reason refusal(long nowMillis, boolean verifying) {
        Reason refusal = refusalByStatus(nowMillis, verifying);
        if (refusal != null && nowMillis - heardMillis > STATUS_LIFE_MILLIS) {
            ask(nowMillis);
        }
        return refusal;
    }

    private @Nullable Reason refusalByStatus(long nowMillis, boolean verifying) {
        if (closed) {
            return Reason.BUDGET;
        }
        if (isSilent(nowMillis, SILENCE_MILLIS)) {
            return Reason.NO_REPLY;
        }
        boolean room = verifying ? meter.hasRoomToVerify(nowMillis) : meter.hasRoom(nowMillis);
        return gateway != null && status.getBootId() != 0 && room ? null : Reason.GATEWAY_BUSY;
    }

    private boolean isSilent(long nowMillis, long forMillis) {
        return unansweredSinceMillis != NEVER && nowMillis - unansweredSinceMillis > forMillis;
    }

    /** Null while that is not yet known. */
    @Nullable
    Condition condition(long nowMillis) {
        if (closed) {
            return Condition.CONDITION_PAUSED;
        }
        if (isSilent(nowMillis, LASTING_SILENCE_MILLIS)) {
            return Condition.CONDITION_SILENT;
        }
        return status.getBootId() == 0 ? null : Condition.CONDITION_HEARD;
    }

    /** A time before which a report cannot have been made, if one is known. Call it once for each report. */
    OptionalLong takeAskedWallMillis(Report report) {
        boolean timed = timedNonce != 0 && report.getNonce() >= timedNonce && report.getNonce() % MARKS == mark;
        if (timed) {
            timedNonce = 0;
        }
        if (report.getNonce() == sentNonce && sentNonce != 0) {
            return OptionalLong.of(sentWallMillis);
        }
        return timed ? OptionalLong.of(timedWallMillis) : OptionalLong.empty();
    }

    /** Whether it has been heard, or has had time to be. */
    boolean hasHadItsSay(long nowMillis) {
        return gateway == null || heardMillis != NEVER || isSilent(nowMillis, SILENCE_MILLIS);
    }

    /** How much longer than usual a report that has been heard was on its way. */
    long delayMillis(Report report, long arrivedWallMillis) {
        return report.getBootId() == status.getBootId()
                ? transit.delayMillis(report.getClockMs(), arrivedWallMillis)
                : 0;
    }

    /** Learns of an idle gateway's restart or death before a sensor's budget is spent on finding it out. */
    void keepInTouch(long nowMillis) {
        if (nowMillis - heardMillis > IDLE_MILLIS || isSilent(nowMillis, SILENCE_MILLIS)) {
            ask(nowMillis);
        }
    }

    private double capacityPerSecond() {
        return gateway == null ? 1 : gateway.readsPerSecond();
    }

    long bootId() {
        return status.getBootId();
    }

    /** A deadline on the gateway's clock. A wrong guess wastes a charge, but cannot break a budget. */
    long deadlineMillis(long nowMillis) {
        return status.getClockMs() + (nowMillis - heardMillis) + PROBE_LIFE_MILLIS;
    }

    long lastNonce() {
        return lastNonce(nonces);
    }

    static long lastNonce(AtomicLong nonces) {
        return nonces.get() * MARKS + MARKS - 1;
    }

    /** Asks for the status, unless that was done a moment ago. */
    void ask(long nowMillis) {
        if (nowMillis - askedMillis >= ASK_PERIOD_MILLIS) {
            askNow(nowMillis);
        }
    }

    /** Asks for the status in any case. */
    void askNow(long nowMillis) {
        send(Request.newBuilder(), nowMillis);
    }

    /** Asks for the wake-ups of the gateway's sensors. */
    void listen(int forMillis, long nowMillis) {
        send(Request.newBuilder().setListenMs(forMillis), nowMillis);
    }

    /** Those who share a busy gateway need its count at once. From a quiet one, that can come with the outcome. */
    void send(List<Probe> probes, long nowMillis) {
        boolean quiet = probes.size() <= QUIET_PROBES && meter.load(nowMillis) < QUIET_LOAD;
        send(
                Request.newBuilder()
                        .addAllProbes(probes)
                        .setReadsPerS(capacityPerSecond())
                        .setPatienceMs(quiet ? TIMEOUT_MILLIS : 0),
                nowMillis);
    }

    private void send(Request.Builder request, long nowMillis) {
        if (gateway == null) {
            return;
        }
        askedMillis = request.getPatienceMs() > 0 ? askedMillis : nowMillis;
        if (unansweredSinceMillis == NEVER) {
            unansweredSinceMillis = nowMillis;
        }
        sentNonce = nonces.incrementAndGet() * MARKS + mark;
        sentWallMillis = clock.wallMillis();
        if (timedNonce == 0) {
            timedNonce = sentNonce;
            timedWallMillis = sentWallMillis;
        }
        request.setWallMs(clock.givesAges() && clock.error().getGuessedAheadMs() == 0 ? sentWallMillis : 0);
        port.send(
                gateway.address(),
                request.setSender(sender).setNonce(sentNonce).setGateway(id).build());
    }

    /** Takes in a report's status, unless a newer one has overtaken it. */
    void hear(Report report, long nowMillis, long wallMillis) {
        if (report.getNonce() % MARKS != mark) {
            return; // Another link's address led to this gateway, which says nothing of whether ours does.
        }
        boolean sameBoot = report.getBootId() == status.getBootId();
        if (sameBoot ? report.getClockMs() < status.getClockMs() : report.getNonce() <= status.getNonce()) {
            return;
        }
        if (!sameBoot) {
            meter.forgetCount();
            transit = new Transit();
        }
        transit.note(report.getClockMs(), wallMillis);
        if (report.getNonce() == sentNonce) {
            transit.answers(report.getClockMs(), sentWallMillis);
        }
        meter.report(report.getOffered(), nowMillis);
        status = report.toBuilder()
                .clearOutcomes()
                .clearWakeUps()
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

    boolean isGone(long nowMillis) {
        return gateway == null && nowMillis - unregisteredSinceMillis > GONE_MILLIS;
    }
}

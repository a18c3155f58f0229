package org.harbinger.protocol;

import java.util.HashMap;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.harbinger.protocol.wire.Arm;
import org.harbinger.protocol.wire.Arming;
import org.harbinger.protocol.wire.Probe;
import org.harbinger.protocol.wire.Result;
import org.harbinger.protocol.wire.Watch;
import org.jspecify.annotations.Nullable;

/** The arms that a relay has sent, and whether each sensor keeps to its own. For the relay's loop. */
final class HeldArms {
    /**
     * An arm that no server has watched for this long ends at its next report. The servers may have turned to another process,
     * and then keep back no more than that report. It outlasts a failover, and ends before they give up on a deleted gateway.
     */
    static final long LEASE_MILLIS = 180_000;

    /** Reports reach a busy or paused gateway closer together than they left, so it allows this many over the burst. */
    private static final int SLACK = 2;
    /** As CoAP's MAX_RETRANSMIT (RFC 7252, 4.8). */
    private static final int MOST_REPEATS = 4;
    /** One report that crosses nothing may only follow a lost or garbled one. This many in a row do not. */
    private static final int MOST_IDLE_REPORTS = 3;

    private static final int UNKNOWN_SIDE = -1;
    private static final long SWEEP_MILLIS = 60_000;

    /** What to make of a report: whether it is news, and whether its arm goes on. */
    record Verdict(Arm arm, boolean isNews, Arming arming) {}

    private static final class Held {
        Arm arm = Arm.getDefaultInstance();
        long probeSeq;
        long reportSeq;
        long sentMillis;
        long heardMillis;
        /** When the sensor has all its savings again, by what was heard. */
        long savedUpMillis;

        /** Whether it saves a single report, and if so when it has earned the next. */
        boolean savesOne;

        long singleSavedMillis;

        int edges;
        int side;
        int idleReports;
        int repeats;
        boolean over;
        /** A crossing has said that the arm is over. */
        boolean told;
        /** What the sensor still holds if the radio turns out not to send this arm; null once it has answered. */
        @Nullable
        Former former;
    }

    private record Former(Arm arm, long probeSeq, long heardMillis, int edges, int side, boolean over, boolean told) {}

    private final Map<String, Held> bySensor = new HashMap<>();
    private long sweptMillis;

    /** A probe with an arm or a cancel is being transmitted. */
    void sending(Probe probe, long nowMillis) {
        sweep(nowMillis);
        if (probe.getArm().getEdgesCount() == 0) {
            drop(probe.getSensor(), probe.getSeq());
            return;
        }
        Held held = bySensor.computeIfAbsent(probe.getSensor(), _ -> new Held());
        held.former =
                new Former(held.arm, held.probeSeq, held.heardMillis, held.edges, held.side, held.over, held.told);
        if (held.arm.getGapMs() != probe.getArm().getGapMs()) {
            held.singleSavedMillis = 0;
        }
        held.arm = probe.getArm();
        held.probeSeq = probe.getSeq();
        held.sentMillis = nowMillis;
        held.heardMillis = nowMillis;
        held.edges = probe.getArm().getEdgesCount();
        held.side = UNKNOWN_SIDE;
        held.over = false;
        held.told = false;
    }

    void answered(Probe probe, Radio.Reply reply) {
        Held held = bySensor.get(probe.getSensor());
        if (held == null || held.probeSeq != probe.getSeq()) {
            return;
        }
        Former former = held.former;
        held.former = null;
        if (reply.hold().arming() == Arming.ARMING_ARMED) {
            held.savesOne = reply.hold().burst() == 1;
        }
        if (reply.result() == Result.RESULT_BUSY && former != null) {
            goBack(held, former);
        } else if (held.reportSeq < probe.getSeq()) {
            held.edges =
                    reply.hold().edges() > 0 ? Math.min(held.edges, reply.hold().edges()) : held.edges;
            held.side = sideOf(held, reply);
        }
    }

    /** An arm that has been dropped meanwhile stays so. */
    private static void goBack(Held held, Former former) {
        held.arm = former.arm;
        held.probeSeq = former.probeSeq;
        held.heardMillis = former.heardMillis;
        held.edges = former.edges;
        held.side = held.reportSeq > former.probeSeq ? UNKNOWN_SIDE : former.side;
        held.over |= former.over;
        held.told |= former.told;
    }

    void drop(String sensor, long upToSeq) {
        Held held = bySensor.get(sensor);
        if (held != null && held.probeSeq <= upToSeq) {
            held.over = true;
        }
    }

    /** The server that drops an arm may have to pay for its last report, and its sensor may have moved there. */
    void refile(String sensor, Watch watch) {
        Held held = bySensor.get(sensor);
        if (held != null && held.over && !Crossings.covers(watch, held.arm)) {
            held.arm = held.arm.toBuilder()
                    .setTopic(watch.getTopic())
                    .setKey(watch.getFromKey())
                    .build();
        }
    }

    /** Null for a report that no arm of this boot asked for. */
    @Nullable
    Verdict heard(String sensor, long seq, Radio.Reply reply, long nowMillis, ToLongFunction<Arm> lastWatchedMillis) {
        Held held = bySensor.get(sensor);
        if (held == null || seq > held.probeSeq + held.arm.getMostReports()) {
            return null;
        }
        boolean wasOver = held.over
                || nowMillis - held.heardMillis > held.arm.getLifeMs()
                || nowMillis - Math.max(held.sentMillis, lastWatchedMillis.applyAsLong(held.arm)) > LEASE_MILLIS;
        boolean isNews = seq > held.reportSeq;
        boolean affordable = spend(held, nowMillis) && (!isNews || !held.savesOne || spendSingle(held, nowMillis));
        held.repeats = isNews ? 0 : held.repeats + 1;
        if (isNews && seq > held.probeSeq) {
            int side = sideOf(held, reply);
            held.idleReports = side != UNKNOWN_SIDE && side == held.side ? held.idleReports + 1 : 0;
            held.side = side;
        }
        held.reportSeq = Math.max(held.reportSeq, seq);
        held.heardMillis = nowMillis;
        boolean broken =
                held.idleReports >= MOST_IDLE_REPORTS || (!affordable && (isNews || held.repeats > MOST_REPEATS));
        held.over = wasOver
                || broken
                || reply.hold().equals(Radio.Hold.ENDED)
                || seq == held.probeSeq + held.arm.getMostReports();
        Arming arming = broken ? Arming.ARMING_BROKEN : held.over ? Arming.ARMING_ENDED : Arming.ARMING_ARMED;
        boolean worthTelling = !held.told && (isNews || broken);
        held.told |= worthTelling && held.over;
        return new Verdict(held.arm, worthTelling, arming);
    }

    private static boolean spend(Held held, long nowMillis) {
        long gapMillis = held.arm.getGapMs();
        long savedUpMillis = Math.max(held.savedUpMillis, nowMillis) + gapMillis;
        boolean affordable = savedUpMillis - nowMillis <= (held.arm.getBurst() + SLACK) * gapMillis;
        held.savedUpMillis = affordable ? savedUpMillis : held.savedUpMillis;
        return affordable;
    }

    /** Such a sensor's longer gap pays for the tries that nobody hears. One report may seem early, since the last came late. */
    private static boolean spendSingle(Held held, long nowMillis) {
        long gapMillis = Radio.Hold.singleGapMillis(held.arm.getGapMs(), held.arm.getBurst());
        boolean affordable = held.singleSavedMillis - nowMillis <= gapMillis;
        held.singleSavedMillis = Math.max(held.singleSavedMillis, nowMillis) + (affordable ? gapMillis : 0);
        return affordable;
    }

    private static int sideOf(Held held, Radio.Reply reply) {
        if (reply.result() != Result.RESULT_READING && reply.result() != Result.RESULT_STALE_READING) {
            return UNKNOWN_SIDE;
        }
        return (int) held.arm.getEdgesList().stream()
                .limit(held.edges)
                .filter(edge -> reply.value() >= edge)
                .count();
    }

    private void sweep(long nowMillis) {
        if (nowMillis - sweptMillis >= SWEEP_MILLIS) {
            sweptMillis = nowMillis;
            bySensor.values().removeIf(held -> nowMillis - held.heardMillis > 2L * held.arm.getLifeMs());
        }
    }
}

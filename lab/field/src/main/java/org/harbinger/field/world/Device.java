package org.harbinger.field.world;

import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.harbinger.field.scenario.Scenario;
import org.harbinger.field.world.ContactOutcome.Outcome;
import org.harbinger.protocol.Radio.Hold;
import org.harbinger.protocol.wire.Arm;
import org.harbinger.protocol.wire.Arming;
import org.jspecify.annotations.Nullable;

/**
 * A sensor that can be armed, keeping to {@code Arm} in gateway.proto. It repeats a report that is not acknowledged as
 * CoAP does (RFC 7252, section 4.2), and then gives its arm up. A restart or a gap disarms it, and tells no one.
 *
 * <p>With stock firmware it is a CoAP device behind the reference gateway: a repeat neither waits for the gap nor says its
 * age, and an arm with other terms than the last only cancels that.
 *
 * <p>Times are scenario time. Any thread may call it.
 */
public final class Device {
    private static final int MOST_TRIES = 5;
    private static final int LEAST_ACK_WAIT_MILLIS = 2_000;
    private static final int TIMER_SLACK_MILLIS = 100;
    private static final int STOCK_EDGES = 2;
    private static final long NOT_EARNING = Long.MAX_VALUE;
    private static final long NO_LEAP = Long.MAX_VALUE;
    private static final double[] UNARMED = {};

    /** The sensors' own clock, which no fault stops. */
    public interface Timers {
        long nowMillis();

        void after(long delayMillis, Runnable task);
    }

    /** The way to the gateway that armed a sensor. */
    @FunctionalInterface
    public interface Uplink {
        /** Takes every transmission, lost or not; a repeat may say how old its value is. {@code answer} gets true to acknowledge one that is heard, and false to reject it. */
        void send(int sensor, long seq, ContactOutcome report, long ageMillis, Consumer<Boolean> answer);
    }

    /** What a stock device's registration says. */
    private record Conditions(Set<Double> edges, int gapMillis, int periodSeconds) {
        static Conditions of(Arm arm) {
            return new Conditions(
                    arm.getEdgesList().stream().limit(STOCK_EDGES).collect(Collectors.toSet()),
                    arm.getGapMs(),
                    Math.ceilDiv(arm.getPeriodMs(), 1000));
        }
    }

    private final World world;
    private final Timers timers;
    private final int sensor;
    private final boolean stock;

    private @Nullable Conditions conditions;
    private double[] edges = UNARMED;
    private Uplink uplink = (_, _, _, _, _) -> {};
    private long seq;
    private long lastSeq;
    private double sentValue;
    /** How often the latest report has been sent without an answer. */
    private int tries;
    /** Rises with each arm, and voids the answers to earlier ones. */
    private int arms;
    /** Rises to void the timer. */
    private int timer;

    private long periodMillis;
    private double leap;
    private long leapMillis;
    private double sampledValue;
    /** Its periods count from this time. */
    private long sentMillis;
    /** When it is to report a leap, or {@link #NO_LEAP}. */
    private long leapDueMillis = NO_LEAP;

    private long gapMillis;
    private int burst;
    /** The savings are one transmission for each gap since this time. */
    private long spentUntilMillis = NOT_EARNING;

    public Device(World world, Timers timers, int sensor) {
        this.world = world;
        this.timers = timers;
        this.sensor = sensor;
        this.stock = world.scenario().city().firmware() == Scenario.Firmware.STOCK_COAP;
    }

    /** Takes the arm that a probe carried, if the probe arrived. It starts to report after {@link #watch}. */
    public synchronized Hold take(Arm arm, long probeSeq, ContactOutcome probe, Uplink way) {
        if (!probe.outcome().reachedSensor()) {
            return Hold.UNKNOWN;
        }
        long nowMillis = timers.nowMillis();
        disarm();
        Conditions asked = stock ? Conditions.of(arm) : null;
        boolean changes = conditions != null && !conditions.equals(asked);
        gapMillis = stock ? Hold.singleGapMillis(arm.getGapMs(), arm.getBurst()) : arm.getGapMs();
        boolean tooDear = stock && arm.getEdgesCount() > 0 && gapMillis == 0;
        conditions = arm.getEdgesCount() == 0 || changes || tooDear ? null : asked;
        if (arm.getEdgesCount() == 0 || changes || tooDear) {
            restart();
            Hold none = tooDear ? Hold.REFUSED : Hold.CANCELLED;
            return stock ? none.single() : none;
        }
        edges = arm.getEdgesList().stream()
                .limit(stock ? STOCK_EDGES : Long.MAX_VALUE)
                .mapToDouble(edge -> edge)
                .toArray();
        uplink = way;
        seq = probeSeq;
        lastSeq = probeSeq + arm.getMostReports();
        sentValue = probe.outcome().isAnswered() ? probe.value() : world.truth().value(sensor, nowMillis);
        sampledValue = sentValue;
        sentMillis = nowMillis;
        periodMillis = arm.getPeriodMs();
        leap = stock ? 0 : arm.getLeap();
        leapMillis = arm.getLeapMs();
        leapDueMillis = NO_LEAP;
        burst = stock ? 1 : arm.getBurst();
        spentUntilMillis = stock ? nowMillis : Math.min(spentUntilMillis, nowMillis);
        if (probe.outcome() == Outcome.RESTARTED) {
            restart();
        }
        return stock ? new Hold(Arming.ARMING_ARMED, STOCK_EDGES, 1) : Hold.ARMED;
    }

    /** Looks at its value now, and from then on whenever that may have changed. */
    public synchronized void watch() {
        if (tries == 0) {
            look();
        }
    }

    private void look() {
        if (edges.length == 0) {
            return;
        }
        long nowMillis = timers.nowMillis();
        double value = world.truth().value(sensor, nowMillis);
        boolean crossed = seq < lastSeq && hasCrossed(value);
        if (!crossed) {
            leapDueMillis = NO_LEAP;
        } else if (leapDueMillis == NO_LEAP && leap > 0 && Math.abs(value - sampledValue) >= leap) {
            leapDueMillis = nowMillis + new SplittableRandom(31 * nowMillis + sensor).nextLong(leapMillis + 1);
        }
        sampledValue = value;
        long changeMillis = world.truth().nextChangeMillis(sensor, nowMillis);
        if (Double.isNaN(value)) {
            restart();
        } else if (tries == MOST_TRIES || (tries == 0 && seq == lastSeq)) {
            disarm();
        } else if (tries == 0 && !crossed) {
            lookAt(changeMillis);
        } else if (nowMillis < dueMillis(nowMillis)) {
            lookAt(Math.min(dueMillis(nowMillis), changeMillis));
        } else {
            if (crossed && !(stock && tries > 0)) {
                seq++;
                sentValue = value;
                sentMillis = nowMillis;
                leapDueMillis = NO_LEAP;
            }
            transmit(nowMillis);
        }
    }

    /** When it may repeat its last report, or else make a new one. */
    private long dueMillis(long nowMillis) {
        long affordedMillis = spentUntilMillis + gapMillis;
        if (tries > 0) {
            return stock ? nowMillis : affordedMillis;
        }
        long reserveMillis = leap > 0 && burst > 1 ? gapMillis : 0;
        long firstMillis = Math.max(sentMillis + periodMillis, affordedMillis + reserveMillis);
        // A timer may fire a little late.
        long sinceMillis = nowMillis - firstMillis - TIMER_SLACK_MILLIS;
        long periods = periodMillis == 0 || sinceMillis < 0 ? 0 : Math.ceilDiv(sinceMillis, periodMillis);
        return Math.min(firstMillis + periods * periodMillis, Math.max(leapDueMillis, affordedMillis));
    }

    private void transmit(long nowMillis) {
        if (!stock || tries == 0) {
            spentUntilMillis = Math.max(spentUntilMillis, nowMillis - burst * gapMillis) + gapMillis;
        }
        ContactOutcome fate = world.radio().report(sensor, nowMillis);
        ContactOutcome report = switch (fate.outcome()) {
            case REQUEST_LOST, SILENT -> new ContactOutcome(Outcome.REPORT_LOST, Double.NaN, 0);
            case GARBLED -> new ContactOutcome(Outcome.REPORT_GARBLED, fate.value(), fate.delayMillis());
            case REPLY_LOST ->
                new ContactOutcome(Outcome.REPORT, sentValue, (int)
                        world.scenario().radio().medianMillis());
            default -> new ContactOutcome(Outcome.REPORT, sentValue, fate.delayMillis());
        };
        long ackWaitMillis =
                (long) LEAST_ACK_WAIT_MILLIS + Math.floorMod(31L * sensor + seq, LEAST_ACK_WAIT_MILLIS / 2);
        lookAt(nowMillis + (ackWaitMillis << tries++));
        int arm = arms;
        long number = seq;
        uplink.send(
                sensor,
                seq,
                report,
                stock ? 0 : nowMillis - sentMillis,
                fate.outcome() == Outcome.REPLY_LOST ? _ -> {} : accepted -> hear(arm, number, accepted));
        if (fate.outcome() == Outcome.RESTARTED) {
            restart();
        }
    }

    private synchronized void hear(int arm, long number, boolean accepted) {
        if (arm == arms && !accepted) {
            disarm();
        } else if (arm == arms && number == seq && tries > 0) {
            tries = 0;
            lookAt(timers.nowMillis());
        }
    }

    private boolean hasCrossed(double value) {
        for (double edge : edges) {
            if ((value >= edge) != (sentValue >= edge)) {
                return true;
            }
        }
        return false;
    }

    private void lookAt(long atMillis) {
        int own = ++timer;
        timers.after(Math.max(0, atMillis - timers.nowMillis()), () -> wake(own));
    }

    private synchronized void wake(int own) {
        if (own == timer) {
            look();
        }
    }

    private void restart() {
        disarm();
        spentUntilMillis = NOT_EARNING;
    }

    private void disarm() {
        edges = UNARMED;
        tries = 0;
        arms++;
        timer++;
    }
}

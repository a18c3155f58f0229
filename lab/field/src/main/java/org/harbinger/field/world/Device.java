package org.harbinger.field.world;

import java.util.function.Consumer;
import org.harbinger.field.scenario.Scenario;
import org.harbinger.field.world.Contact.Outcome;
import org.harbinger.protocol.Radio.Hold;
import org.harbinger.protocol.wire.Arm;
import org.harbinger.protocol.wire.Arming;

/**
 * A sensor that can be armed, keeping to {@code Arm} in gateway.proto. It repeats a report that is not acknowledged as
 * CoAP does (RFC 7252, section 4.2), and then gives its arm up. A restart or a gap disarms it, and tells no one.
 *
 * <p>Times are scenario time. Any thread may call it.
 */
public final class Device {
    private static final int MOST_TRIES = 5;
    private static final int LEAST_ACK_WAIT_MILLIS = 2_000;
    private static final int STOCK_EDGES = 2;
    private static final long NOT_EARNING = Long.MAX_VALUE;
    private static final double[] UNARMED = {};

    /** The sensors' own clock, which no fault stops. */
    public interface Timers {
        long nowMillis();

        void after(long delayMillis, Runnable task);
    }

    /** The way to the gateway that armed a sensor. */
    @FunctionalInterface
    public interface Uplink {
        /** Takes every transmission, lost or not. {@code answer} gets true to acknowledge one that is heard, and false to reject it. */
        void send(int sensor, long seq, Contact report, Consumer<Boolean> answer);
    }

    private final World world;
    private final Timers timers;
    private final int sensor;

    private double[] edges = UNARMED;
    private Uplink uplink = (_, _, _, _) -> {};
    private long seq;
    private long lastSeq;
    private double sentValue;
    /** How often the latest report has been sent without an answer. */
    private int tries;
    /** Rises with each arm, and voids the answers to earlier ones. */
    private int arms;
    /** Rises to void the timer. */
    private int timer;

    private long gapMillis;
    private int burst;
    /** The savings are one transmission for each gap since this time. */
    private long spentUntilMillis = NOT_EARNING;

    public Device(World world, Timers timers, int sensor) {
        this.world = world;
        this.timers = timers;
        this.sensor = sensor;
    }

    /** Takes the arm that a probe carried, if the probe arrived. It starts to report after {@link #watch}. */
    public synchronized Hold take(Arm arm, long probeSeq, Contact probe, Uplink way) {
        if (!probe.outcome().reachedSensor()) {
            return Hold.UNKNOWN;
        }
        long nowMillis = timers.nowMillis();
        boolean stock = world.scenario().city().firmware() == Scenario.Firmware.STOCK_COAP;
        disarm();
        if (arm.getEdgesCount() == 0) {
            restart();
            return Hold.CANCELLED;
        }
        edges = arm.getEdgesList().stream()
                .limit(stock ? STOCK_EDGES : Long.MAX_VALUE)
                .mapToDouble(edge -> edge)
                .toArray();
        uplink = way;
        seq = probeSeq;
        lastSeq = probeSeq + arm.getMostReports();
        sentValue = probe.outcome().isAnswered() ? probe.value() : world.truth().value(sensor, nowMillis);
        gapMillis = arm.getGapMs();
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
        if (Double.isNaN(value)) {
            restart();
        } else if (tries == MOST_TRIES || (tries == 0 && seq == lastSeq)) {
            disarm();
        } else if (tries == 0 && !crossed) {
            lookAt(world.truth().nextChangeMillis(sensor, nowMillis));
        } else if (nowMillis < spentUntilMillis + gapMillis) {
            lookAt(Math.min(spentUntilMillis + gapMillis, world.truth().nextChangeMillis(sensor, nowMillis)));
        } else {
            if (crossed) {
                seq++;
                sentValue = value;
            }
            transmit(nowMillis);
        }
    }

    private void transmit(long nowMillis) {
        spentUntilMillis = Math.max(spentUntilMillis, nowMillis - burst * gapMillis) + gapMillis;
        Contact fate = world.radio().report(sensor, nowMillis);
        Contact report = switch (fate.outcome()) {
            case REQUEST_LOST, SILENT -> new Contact(Outcome.REPORT_LOST, Double.NaN, 0);
            case GARBLED -> new Contact(Outcome.REPORT_GARBLED, fate.value(), fate.delayMillis());
            case REPLY_LOST ->
                new Contact(Outcome.REPORT, sentValue, (int)
                        world.scenario().radio().medianMillis());
            default -> new Contact(Outcome.REPORT, sentValue, fate.delayMillis());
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

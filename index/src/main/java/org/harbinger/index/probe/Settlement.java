package org.harbinger.index.probe;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.harbinger.core.table.SensorTable;
import org.harbinger.index.shard.Readings;
import org.harbinger.index.shard.ShardState;
import org.harbinger.index.shard.wire.Close;
import org.harbinger.index.shard.wire.Ending;
import org.harbinger.index.shard.wire.OpenCharge;
import org.harbinger.protocol.ProblemText;
import org.harbinger.protocol.wire.Outcome;
import org.harbinger.protocol.wire.Report;
import org.harbinger.protocol.wire.Result;

/**
 * Decides how each open charge ends. Only the group's loop may use it.
 *
 * <p>Usually the gateway reports the outcome. A charge whose outcome never comes, or that another leader made, is closed
 * once its gateway shows that the probe can no longer be transmitted. Until then the sensor is not read.
 */
final class Settlement {
    /** How long our own probe may take to be answered. */
    private static final long OUTCOME_TIMEOUT_MILLIS = 10_000;

    /** Such a sensor counts as silent, or it would be asked for without end. */
    private static final String UNDECLARED_SLEEPER = "the device sleeps, so register its sensor with reach on-wake";

    /** An open charge being watched since a moment and a request. {@code sent} if its probe is this leader's. */
    private record Watched(long seq, long sinceMillis, long nonce, boolean sent) {}

    private final GatewayLinks links;
    private final Consumer<Close.Builder> closes;
    private final Map<String, Watched> watched = new HashMap<>();
    /** The sensors whose outcomes are in the next entry, however often a gateway repeats them. */
    private final Set<String> reported = new HashSet<>();

    /** {@code closes} takes each ending to the log. */
    Settlement(GatewayLinks links, Consumer<Close.Builder> closes) {
        this.links = links;
        this.closes = closes;
    }

    /** This leader is about to send a charge's probe. */
    void sending(String id, long seq, String gateway, long nowMillis) {
        watched.put(id, new Watched(seq, nowMillis, links.to(gateway, nowMillis).lastNonce(), true));
    }

    /** Whether the sensor's open charge is one whose probe this leader sent, so that its outcome should come. */
    boolean expectsOutcome(String id) {
        Watched open = watched.get(id);
        return open != null && open.sent;
    }

    /** The log has closed this sensor's charge. */
    void closed(String id) {
        watched.remove(id);
    }

    /** Whether the sensor's outcome is in the next entry. */
    boolean isReported(String id) {
        return reported.contains(id);
    }

    /** The endings that were passed on so far have been proposed. */
    void proposed() {
        reported.clear();
    }

    void closeReported(ShardState state, Report report) {
        SensorTable table = state.contents().table();
        for (Outcome outcome : report.getOutcomesList()) {
            String id = outcome.getSensor();
            OpenCharge charge = state.openCharges().get(id);
            // Only the gateway that was asked may answer. Another boot cannot know what this one did with a repeated
            // frame.
            if (charge != null
                    && charge.getGateway().equals(report.getGateway())
                    && charge.getBootId() == report.getBootId()
                    && outcome.getSeq() == table.lastSeq(table.slotOf(id))
                    && reported.add(id)) {
                closes.accept(
                        outcome.getResult() == Result.RESULT_ASLEEP && !table.has(table.slotOf(id), SensorTable.ON_WAKE)
                                ? closeOf(outcome).setUnknownSensor(true).setProblem(UNDECLARED_SLEEPER)
                                : closeOf(outcome));
            }
        }
    }

    /** Closes the charges whose outcomes will not come, apart from those of the sensors in {@code uncommitted}. */
    void closeOverdue(ShardState state, Set<String> uncommitted, long nowMillis) {
        SensorTable table = state.contents().table();
        watched.keySet().retainAll(state.openCharges().keySet());
        state.openCharges().forEach((id, charge) -> {
            int slot = table.slotOf(id);
            if (state.owns(slot) && !uncommitted.contains(id)) {
                closeIfOverdue(id, table.lastSeq(slot), charge, nowMillis);
            }
        });
    }

    private void closeIfOverdue(String id, long seq, OpenCharge charge, long nowMillis) {
        GatewayLink link = links.to(charge.getGateway(), nowMillis);
        Watched open = watched.get(id);
        if (open == null || open.seq != seq) {
            open = new Watched(seq, nowMillis, link.lastNonce(), false);
            watched.put(id, open);
        }
        // Waiting out the deadline also covers an old process that lives on at the gateway's former address.
        if (nowMillis - open.sinceMillis < (open.sent ? OUTCOME_TIMEOUT_MILLIS : GatewayLink.PROBE_LIFE_MILLIS)) {
            return;
        }
        if (link.hasSettled(charge, open.nonce) || link.isGone(nowMillis)) {
            closes.accept(Close.newBuilder()
                    .setId(id)
                    .setSeq(seq)
                    .setEnding(Ending.ENDING_UNKNOWN)
                    .setPaysForOldArm(true));
        } else {
            link.ask(nowMillis);
        }
    }

    /** An outcome, as the log holds it. */
    private static Close.Builder closeOf(Outcome outcome) {
        Close.Builder close = Close.newBuilder()
                .setId(outcome.getSensor())
                .setSeq(outcome.getSeq())
                .setEnding(endingOf(outcome.getResult()))
                .setValue(outcome.getValue())
                .setIsBoolean(outcome.getIsBoolean())
                .setUnknownSensor(outcome.getResult() == Result.RESULT_UNKNOWN_SENSOR)
                .setProblem(ProblemText.clean(outcome.getProblem()))
                .setPaysForOldArm(true)
                .setRules(Readings.RULES);
        return outcome.hasAgeMs() ? close.setAgeMs(outcome.getAgeMs()) : close;
    }

    /** An expired probe is still paid for: it may be the late copy of one that was transmitted. */
    private static Ending endingOf(Result result) {
        return switch (result) {
            case RESULT_READING -> Ending.ENDING_READING;
            case RESULT_STALE_READING -> Ending.ENDING_STALE_READING;
            case RESULT_NO_REPLY -> Ending.ENDING_NO_REPLY;
            case RESULT_OUT_OF_SERVICE -> Ending.ENDING_OUT_OF_SERVICE;
            case RESULT_BUSY, RESULT_UNKNOWN_SENSOR, RESULT_ASLEEP -> Ending.ENDING_NOT_SENT;
            case RESULT_EXPIRED, RESULT_UNSPECIFIED, UNRECOGNIZED -> Ending.ENDING_UNKNOWN;
        };
    }
}

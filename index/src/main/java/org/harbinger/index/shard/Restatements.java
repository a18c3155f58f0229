package org.harbinger.index.shard;

import static java.util.Objects.requireNonNull;
import static org.harbinger.index.shard.ReadingOrder.dispute;

import org.harbinger.api.ClusterVersion;
import org.harbinger.core.forecast.Forecaster;
import org.harbinger.core.search.EvidenceAge;
import org.harbinger.core.table.SensorTable;
import org.harbinger.index.shard.Observation.Source;
import org.harbinger.index.shard.wire.Push;
import org.harbinger.index.shard.wire.PushFate;
import org.jspecify.annotations.Nullable;

/**
 * Applies a push's {@code as_of}, the time at which its source held it to be the sensor's newest reading.
 *
 * <p>A feed can correct a count, or reopen a station, with no new measurement. By its own time such a push is no later than what it
 * should replace, and a later date would make it too young. So the later {@code as_of} wins, and the reading keeps its date. If a later
 * value is known, or the sensor has moved since, the push replaces nothing, and the sensor is unchecked.
 *
 * <p>A sensor's stored {@code as_of} is negative while its last push had none. That push is not the source's to take back, but the time
 * still shows which of the source's own statements are out of date.
 *
 * <p>Replicas must agree on all of this, so a change needs a new cluster version. See journal/restated-readings.md.
 */
final class Restatements {
    /** In place of an {@code as_of}: the last push may be another source's too, or is from before there were any. */
    private static final long UNKNOWN_SOURCE = 1;

    private Restatements() {}

    /** Call it when a shard begins to take {@code as_of}. */
    static void noteEarlierPushes(ShardState state) {
        for (int slot = 0; slot < state.table.slots(); slot++) {
            if (state.table.isLive(slot) && state.uplinks.lastMillis(slot) != 0) {
                state.uplinks.setAsOfMillis(slot, UNKNOWN_SOURCE);
            }
        }
    }

    /** Null if the push's own time decides its fate. */
    static @Nullable PushFate apply(ShardState state, int slot, Push push, double value, long nowMillis) {
        long asOfMillis = push.getAsOfMs();
        long lastMillis = state.uplinks.lastMillis(slot);
        if (asOfMillis == 0) {
            if (push.getTakenAtMs() > lastMillis) {
                notePlainPush(state, slot);
            } else if (state.uplinks.asOfMillis(slot) > UNKNOWN_SOURCE) {
                keepBehindClosure(state, slot, value, push.getTakenAtMs() - push.getAheadMs());
            }
            return null;
        }
        forgetIfMisdated(state, slot, nowMillis);
        if (push.getReopens() && !push.hasValue()) {
            if (state.uses(ClusterVersion.RELEASE_0_5)) {
                takeBack(state, slot, asOfMillis);
            } else {
                endClosure(state, slot, asOfMillis);
                noteReopening(state, slot, asOfMillis);
            }
            return PushFate.PUSH_FATE_KNOWN;
        }
        long lastAsOfMillis = state.uplinks.asOfMillis(slot);
        NewestObservation known = state.newest.get(slot);
        if (asOfMillis < -lastAsOfMillis && !push.hasValue()) {
            // A later statement has overtaken this closure. In order, that would have left an earlier value in doubt.
            if (known != null
                    && known.isValue()
                    && push.getTakenAtMs() >= known.when().earliestMillis()) {
                dispute(state, slot, known);
            }
            return PushFate.PUSH_FATE_KNOWN;
        }
        boolean differs = known != null && !known.says(value);
        if (known != null && differs && mayCorrectOldBackup(state, slot, known, push)) {
            dispute(state, slot, known);
            return PushFate.PUSH_FATE_KNOWN;
        }
        if (lastAsOfMillis <= 0 && push.getTakenAtMs() < lastMillis) {
            state.uplinks.setAsOfMillis(slot, Math.min(lastAsOfMillis, -asOfMillis));
            return null; // The later push had no as_of, so it is not this source's to take back.
        }
        if (lastAsOfMillis == UNKNOWN_SOURCE && push.getTakenAtMs() < lastMillis) {
            if (known != null && differs && known.source() == Source.PUSHED && asOfMillis >= lastMillis) {
                dispute(state, slot, known);
                if (state.uses(ClusterVersion.RELEASE_0_5)) {
                    state.uplinks.setAsOfMillis(slot, -asOfMillis);
                }
            }
            return PushFate.PUSH_FATE_KNOWN;
        }
        boolean overtaken = asOfMillis < Math.abs(lastAsOfMillis);
        if (overtaken && push.hasValue() && push.getTakenAtMs() > lastMillis) {
            return takeInDoubt(state, slot, push, value, nowMillis);
        }
        if (overtaken && lastAsOfMillis < 0) {
            if (known != null && differs && known.source() == Source.PUSHED) {
                dispute(state, slot, known);
            }
            return PushFate.PUSH_FATE_KNOWN;
        }
        if (asOfMillis <= lastAsOfMillis) {
            boolean isNewValue = push.hasValue() && push.getTakenAtMs() > lastMillis;
            return differs && !isNewValue ? PushFate.PUSH_FATE_KNOWN : null;
        }
        boolean prolongsAnothersClosure = !push.hasValue()
                && known != null
                && Float.isNaN(known.value())
                && (lastAsOfMillis <= UNKNOWN_SOURCE || known.source() != Source.PUSHED);
        state.uplinks.setAsOfMillis(slot, prolongsAnothersClosure ? UNKNOWN_SOURCE : asOfMillis);
        if (known == null || !differs || push.getTakenAtMs() > lastMillis || asOfMillis < lastMillis) {
            return null;
        }
        if (known.source() == Source.MIXED
                && latestMillis(lastMillis) >= known.when().earliestMillis()) {
            // The corrected push is one of several that may be the newest, and the others are not its source's.
            dispute(state, slot, known);
            return PushFate.PUSH_FATE_KNOWN;
        }
        if (known.source() != Source.PUSHED) {
            return null;
        }
        if (!isOutdated(state, slot, known, push) && replace(state, slot, push, value, nowMillis)) {
            return PushFate.PUSH_FATE_NEWEST;
        }
        state.uplinks.setLastMillis(slot, lastMillis);
        dispute(state, slot, known);
        return PushFate.PUSH_FATE_KNOWN;
    }

    /** Call it when a push with no {@code as_of} becomes the sensor's last. */
    static void notePlainPush(ShardState state, int slot) {
        long latestMillis = Math.abs(state.uplinks.asOfMillis(slot));
        state.uplinks.setAsOfMillis(slot, latestMillis == UNKNOWN_SOURCE ? 0 : -latestMillis);
    }

    /** Whether the sensor has ever had a line with an {@code as_of}, given what is stored of that. */
    static boolean isStated(long asOfMillis) {
        return Math.abs(asOfMillis) > UNKNOWN_SOURCE;
    }

    /** A statement with no usable value takes back what its source had stated, and any push of its own time. */
    static void takeUnusable(ShardState state, int slot, Push push, long nowMillis) {
        forgetIfMisdated(state, slot, nowMillis);
        if (push.getAsOfMs() > Math.abs(state.uplinks.asOfMillis(slot))
                && push.getTakenAtMs() >= state.uplinks.lastMillis(slot)) {
            state.uplinks.setAsOfMillis(slot, push.getAsOfMs());
            disputeIfPushed(state, slot);
        } else {
            takeBack(state, slot, push.getAsOfMs());
        }
    }

    /** For the {@code as_of} in a backup, if the sensor was registered before its restore and the backup has nothing else of it. */
    static void keepLatest(ShardState state, int slot, long savedAsOfMillis) {
        if (isStated(savedAsOfMillis)) {
            takeBack(state, slot, Math.abs(savedAsOfMillis));
        }
    }

    /** A line that states nothing leaves in doubt whatever its source may have stated before, and keeps out what that has yet to deliver. */
    private static void takeBack(ShardState state, int slot, long asOfMillis) {
        long lastAsOfMillis = state.uplinks.asOfMillis(slot);
        if (asOfMillis <= Math.abs(lastAsOfMillis)
                || (lastAsOfMillis == UNKNOWN_SOURCE && asOfMillis < state.uplinks.lastMillis(slot))) {
            return;
        }
        state.uplinks.setAsOfMillis(slot, lastAsOfMillis > UNKNOWN_SOURCE ? asOfMillis : -asOfMillis);
        if (lastAsOfMillis > 0) {
            disputeIfPushed(state, slot);
        }
    }

    static void disputeIfPushed(ShardState state, int slot) {
        NewestObservation known = state.newest.get(slot);
        if (known != null && (known.source() == Source.PUSHED || known.source() == Source.MIXED)) {
            dispute(state, slot, known);
        }
    }

    private static void forgetIfMisdated(ShardState state, int slot, long nowMillis) {
        if (Math.abs(state.uplinks.asOfMillis(slot)) > nowMillis + 2 * EvidenceAge.SKEW_MILLIS) {
            state.uplinks.setAsOfMillis(slot, 0); // It is from a clock that has been set back.
        }
    }

    /**
     * Takes a new value that a later statement has overtaken. That statement lacked it, and would have left it in doubt. Any correction
     * that came between the two will seem out of date.
     */
    private static PushFate takeInDoubt(ShardState state, int slot, Push push, double value, long nowMillis) {
        state.uplinks.setAsOfMillis(slot, Math.abs(state.uplinks.asOfMillis(slot)));
        state.locationEpochs.correct(slot, nowMillis);
        if (Pushes.take(state, slot, push, value, nowMillis)) {
            dispute(state, slot, requireNonNull(state.newest.get(slot)));
        }
        return PushFate.PUSH_FATE_KNOWN;
    }

    /** A backup of 0.3.0 does not say whether a reading was read, or was this source's count under a later date. */
    private static boolean mayCorrectOldBackup(ShardState state, int slot, NewestObservation known, Push push) {
        long savedMillis = known.when().earliestMillis();
        if (known.source() != Source.MEASURED_ON_REQUEST
                || !known.isValue()
                || push.getTakenAtMs() >= savedMillis
                || push.getAsOfMs() < savedMillis
                || state.table.sentTickMillis(slot) != 0
                || !LostLedgers.hasLeapt(state, slot)) {
            return false;
        }
        NewestObservation inferred = InferredOrder.of(state, slot);
        return inferred != null && inferred.when().equals(known.when());
    }

    /** Before cluster version 10. A reopening may overtake the closure that it ends. So it leaves its source's last value in doubt, as that closure would have. */
    private static void noteReopening(ShardState state, int slot, long asOfMillis) {
        NewestObservation known = state.newest.get(slot);
        long lastAsOfMillis = state.uplinks.asOfMillis(slot);
        if (lastAsOfMillis <= 0) {
            state.uplinks.setAsOfMillis(slot, Math.min(lastAsOfMillis, -asOfMillis));
        } else if (lastAsOfMillis != UNKNOWN_SOURCE && asOfMillis > lastAsOfMillis) {
            state.uplinks.setAsOfMillis(slot, asOfMillis);
            if (known != null
                    && known.isValue()
                    && (known.source() == Source.PUSHED || known.source() == Source.MIXED)) {
                dispute(state, slot, known);
            }
        }
    }

    /** Before cluster version 10. Leaves the sensor unchecked, if the newest thing known of it is a closure that this source may have stated earlier. */
    static void endClosure(ShardState state, int slot, long asOfMillis) {
        NewestObservation known = state.newest.get(slot);
        long lastAsOfMillis = state.uplinks.asOfMillis(slot);
        if (known == null
                || known.source() != Source.PUSHED
                || !Float.isNaN(known.value())
                || lastAsOfMillis <= 0
                || asOfMillis <= lastAsOfMillis
                || asOfMillis < state.uplinks.lastMillis(slot)) {
            return;
        }
        if (lastAsOfMillis != UNKNOWN_SOURCE) {
            state.uplinks.setAsOfMillis(slot, asOfMillis);
        }
        dispute(state, slot, known);
    }

    /** Notes a push from before a closure, as if it had come in order, so that no reopening goes back behind it. */
    private static void keepBehindClosure(ShardState state, int slot, double value, long dateMillis) {
        NewestObservation known = state.newest.get(slot);
        Forecaster forecaster = state.contents.forecaster();
        if (known != null
                && state.table.has(slot, SensorTable.ANSWERED_OUT)
                && dateMillis < known.when().earliestMillis()
                && dateMillis > Math.max(forecaster.lastReadMillis(slot), state.table.takenAtMillis(slot))
                && !state.locationEpochs.rulesOut(slot, dateMillis)) {
            if (Double.isNaN(value)) {
                state.uplinks.setAsOfMillis(slot, UNKNOWN_SOURCE);
            } else {
                forecaster.observe(slot, value, dateMillis);
            }
        }
    }

    /** A time in whole seconds stands for any moment of that second. */
    private static long latestMillis(long takenMillis) {
        return takenMillis + (takenMillis % 1_000 == 0 ? 999 : 0);
    }

    /** Whether something is known that may be later, other than a closure which the push takes back. */
    private static boolean isOutdated(ShardState state, int slot, NewestObservation known, Push push) {
        long takenMillis = push.getTakenAtMs();
        boolean replacesClosure = Float.isNaN(known.value()) && push.getReopens();
        return takenMillis < state.contents.forecaster().lastReadMillis(slot)
                || (!replacesClosure && takenMillis < state.uplinks.lastMillis(slot));
    }

    /** Takes the push as if what it replaces had never come. It fails only if it may be from the sensor's former place. */
    private static boolean replace(ShardState state, int slot, Push push, double value, long nowMillis) {
        state.uplinks.setLastMillis(slot, 0);
        state.newest.set(slot, null);
        state.locationEpochs.correct(slot, nowMillis);
        Forecaster forecaster = state.contents.forecaster();
        long modelMillis = forecaster.lastReadMillis(slot);
        byte[] model = forecaster.exportModel(slot);
        boolean taken = Pushes.take(state, slot, push, value, nowMillis);
        if (taken && push.hasValue() && forecaster.lastReadMillis(slot) == modelMillis) {
            // The model has taken it for a second reading, and so for a change in no time.
            forecaster.importCorrected(slot, model, value);
        }
        return taken;
    }
}

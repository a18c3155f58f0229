package org.harbinger.index.shard;

import java.util.List;
import java.util.Objects;
import org.harbinger.core.search.EvidenceAge;
import org.harbinger.core.table.TimeInterval;
import org.harbinger.index.shard.Observation.Source;
import org.harbinger.index.shard.RecentPushes.Recall;
import org.harbinger.index.shard.wire.Push;
import org.harbinger.index.shard.wire.PushFate;
import org.jspecify.annotations.Nullable;

/**
 * Compares one push with the set of those that its sensor has had, so that two things hold whatever the order of their arrival:
 *
 * <ul>
 *   <li>Every push that is not refused has a line in the feed, and a repeat of one that is remembered has no second.
 *   <li>A sensor is sure only if its {@link LatestPushes} agree. That only ever adds doubt to what {@link ReadingOrder} finds, since
 *       corrections, reads and numbers do rest on the order of the log.
 * </ul>
 *
 * <p>Only for entries of cluster version 11 and later. See journal/every-push-has-a-line.md and journal/sure-by-the-set.md.
 */
final class PushMemory {
    private final ShardState state;
    private final int slot;
    private final Push push;
    private final double value;
    private final long nowMillis;
    private final StatedPush stated;
    private final long lastMillis;
    private final List<StatedPush> latestBefore;
    private final List<StatedPush> latest;
    private final @Nullable NewestObservation newestBefore;
    private final Recall recall;

    /** Call it before the push changes anything. */
    PushMemory(ShardState state, int slot, Push push, double value, boolean unusable, long nowMillis) {
        this.state = state;
        this.slot = slot;
        this.push = push;
        this.value = value;
        this.nowMillis = nowMillis;
        this.stated = StatedPush.of(push, value, unusable || (push.getReopens() && !push.hasValue()));
        this.lastMillis = state.uplinks.lastMillis(slot);
        this.newestBefore = state.newest.get(slot);
        this.latestBefore = stillLatest();
        this.latest = LatestPushes.with(latestBefore, stated);
        this.recall = recall();
    }

    /** What a sensor said at its former place, or by a clock that has been set back, has no place in the order. */
    private List<StatedPush> stillLatest() {
        List<StatedPush> kept = newestBefore == null ? List.of() : state.latestPushes.get(slot);
        for (StatedPush one : kept) {
            if (isMisdated(one)) {
                return kept.stream().filter(other -> !isMisdated(other)).toList();
            }
        }
        return kept;
    }

    private boolean isMisdated(StatedPush one) {
        return one.takenMillis() + one.spanMillis() > nowMillis + 2 * EvidenceAge.SKEW_MILLIS;
    }

    private Recall recall() {
        // That spares most pushes the search. A statement may have been taken without becoming the last or the latest.
        boolean isBeyondAll = stated.takenMillis() > lastMillis && stated.isUsable() && push.getAsOfMs() == 0;
        boolean isAmongLatest = false;
        for (StatedPush one : latestBefore) {
            isBeyondAll &= stated.takenMillis() > one.takenMillis();
            isAmongLatest |= one.lineMillis() == stated.lineMillis() && StatedPush.isSame(one.value(), stated.value());
        }
        if (isBeyondAll) {
            return Recall.NOTHING;
        }
        Recall recent = state.recentPushes.recall(slot, stated.lineMillis(), stated.value());
        return recent != Recall.SAME && (isAmongLatest || repeatsNewest()) ? Recall.SAME_BUT_FADING : recent;
    }

    /** All that shows a repeat of a push from before cluster version 11. */
    private boolean repeatsNewest() {
        return newestBefore != null
                && newestBefore.source() == Source.PUSHED
                && stated.takenMillis() == lastMillis
                && newestBefore.says(stated.value());
    }

    boolean isRepeat() {
        return recall == Recall.SAME || recall == Recall.SAME_BUT_FADING;
    }

    /**
     * Whether a usable push, which would be taken for the newest, differs from one that may follow it. The sensor is then unchecked,
     * and the push must not be taken.
     */
    boolean disputes() {
        NewestObservation known = state.newest.get(slot);
        if (known == null || push.getAsOfMs() != 0 || stated.takenMillis() <= lastMillis || !mayFollow(stated, known)) {
            return false;
        }
        if (latest.stream().noneMatch(rival -> !rival.agreesWith(stated) && mayFollow(rival, known))) {
            return false;
        }
        UncertainTimes.noteWithoutTaking(state, slot, push);
        dispute(known);
        return true;
    }

    /** Call it last, with what has become of the push. Gives its final fate. */
    PushFate settle(PushFate judged) {
        boolean wasDropped = judged == PushFate.PUSH_FATE_KNOWN && Objects.equals(newestBefore, state.newest.get(slot));
        PushFate fate = judged;
        if (wasDropped && isSecondValue()) {
            fate = PushFate.PUSH_FATE_CONTRADICTS;
            state.feed.disregardPush();
        }
        switch (fate) {
            case PUSH_FATE_NEWEST, PUSH_FATE_KNOWN -> {
                keepLatest(fate);
                giveLine();
            }
            case PUSH_FATE_IMPOSSIBLE -> keepLatest(fate);
            case PUSH_FATE_CONTRADICTS -> disputeIfAChangeIsRefused();
            default -> {}
        }
        return fate;
    }

    private boolean isSecondValue() {
        if (isRepeat() || push.getAsOfMs() != 0 || stated.hasSpan() || !stated.isUsable()) {
            return false;
        }
        return recall == Recall.OTHER_VALUE
                || latestBefore.stream().anyMatch(one -> one.hasTimeOf(stated) && one.isUsable());
    }

    /** Silence counts for a sensor that sends every change, so it cannot stay sure once a change within one second is refused. */
    private void disputeIfAChangeIsRefused() {
        NewestObservation known = state.newest.get(slot);
        if (known != null
                && state.table.heartbeatSeconds(slot) > 0
                && stated.isInWholeSeconds()
                && !isRepeat()
                && latest.stream().anyMatch(stated::hasTimeOf)
                && mayFollow(stated, known)) {
            state.latestPushes.keep(slot, latest);
            dispute(known);
        }
    }

    private void keepLatest(PushFate fate) {
        if (push.getAsOfMs() != 0) {
            // A statement may take back what has a later time, so only Restatements can tell whether it is the latest.
            boolean replaces = fate == PushFate.PUSH_FATE_NEWEST || state.uplinks.lastMillis(slot) != lastMillis;
            state.latestPushes.keep(slot, replaces ? List.of(stated) : latestBefore);
            return;
        }
        state.latestPushes.keep(slot, latest);
        NewestObservation known = state.newest.get(slot);
        if (known == null) {
            return;
        }
        // Whatever else is the newest has been compared with the pushes that came before it, and with any that became
        // the last.
        boolean wasPassedOver = !latest.equals(latestBefore) && state.uplinks.lastMillis(slot) == lastMillis;
        List<StatedPush> rivals =
                known.source() == Source.PUSHED ? latest : wasPassedOver ? List.of(stated) : List.of();
        for (StatedPush rival : rivals) {
            if (mayFollow(rival, known) && !known.says(rival.value())) {
                dispute(known);
                return;
            }
        }
    }

    private static boolean mayFollow(StatedPush one, NewestObservation known) {
        boolean isAnswer = known.source() != Source.PUSHED && !known.source().isHistory();
        return one.untilMillis() + (isAnswer ? ReadingOrder.MOST_CLOCK_ERROR_MILLIS : 0)
                >= known.when().earliestMillis();
    }

    /** The doubt lasts until something is surely later than all of them. None was taken after it had arrived. */
    private void dispute(NewestObservation known) {
        long untilMillis = known.when().latestMillis();
        for (StatedPush one : latest) {
            untilMillis = Math.max(untilMillis, Math.min(nowMillis, one.untilMillis()));
        }
        // A repeat comes later than the push, and must not prolong the doubt.
        boolean widens = !latest.equals(latestBefore);
        ReadingOrder.dispute(
                state,
                slot,
                widens ? known.saidIn(new TimeInterval(known.when().earliestMillis(), untilMillis)) : known);
    }

    private void giveLine() {
        if (recall != Recall.SAME) {
            state.recentPushes.add(slot, stated.lineMillis(), stated.value());
        }
        NewestObservation known = state.newest.get(slot);
        if (isRepeat()) {
            state.feed.pushedAgain();
            if (known != null
                    && known.equals(newestBefore)
                    && known.says(Double.NaN)
                    && known.when().isDated()) {
                state.feed.repeatsClosure(known.when().earliestMillis());
            }
            return;
        }
        boolean mayBeNewest = known != null
                && push.getAsOfMs() == 0
                && latest.stream().anyMatch(stated::hasTimeOf)
                && stated.untilMillis() >= known.when().earliestMillis();
        state.feed.pushed(
                stated.lineMillis() - push.getAheadMs(), stated.isUsable() ? value : Double.NaN, !mayBeNewest);
    }
}

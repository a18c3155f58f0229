package org.harbinger.index.shard;

import com.google.protobuf.ByteString;
import org.harbinger.api.Kind;
import org.harbinger.core.forecast.model.Habits;
import org.harbinger.core.search.EvidenceAge;
import org.harbinger.core.table.TimeInterval;
import org.harbinger.index.shard.Observation.Source;
import org.harbinger.index.shard.wire.Carried;
import org.harbinger.index.shard.wire.Pushed;

/**
 * Joins what a backup says of a sensor with what the sensor has said here. Both are whole rows, and the result is one of the two with
 * few changes, so a field that this class does not name is kept. The later of the two gives the evidence. If either may be the later
 * and they differ, the sensor is unchecked.
 *
 * <p>Joining the result with the same backup again changes nothing, which is how the directory knows that a row needs no write.
 * Replicas must agree on all of this, so a change needs a new cluster version. See journal/restore-over-registered-sensors.md.
 *
 * @param here the sensor as its shard has it, with its model
 * @param saved the sensor as it would arrive from the backup, of the same kind and place
 */
public record SavedEvidence(Kind kind, Carried here, Carried saved, long nowMillis) {
    public Carried joined() {
        if (!holdsHere()) {
            return withHabits(here.toBuilder()).build();
        }
        boolean takesSaved = (isBlank(here) && !follows(here, saved)) ? saysMore() : follows(saved, here);
        Carried kept = takesSaved ? saved : here;
        Carried other = takesSaved ? here : saved;
        Carried.Builder joined = takesSaved ? savedWithOwnAccounts() : withHabits(here.toBuilder());
        if (!here.getPushed().equals(Pushed.getDefaultInstance())
                || !saved.getPushed().equals(Pushed.getDefaultInstance())) {
            joined.setPushed(pushed().setNumbers(joined.getPushed().getNumbers())
                    .setWaiting(kept.getPushed().getWaiting())
                    .setWaitingHasHadALine(kept.getPushed().getWaitingHasHadALine()));
        }
        if (other.hasNewest() && !other.getNewest().equals(kept.getNewest()) && !follows(kept, other)) {
            NewestObservation either = kept.hasNewest() ? newestOf(kept).or(newestOf(other)) : newestOf(other);
            joined.setNewest(either.stored());
            if (either.disputed() || !kept.hasNewest()) {
                dispute(joined);
            }
        } else if (joined.hasNewest() && takesBack(other, kept)) {
            dispute(joined);
        }
        return joined.build();
    }

    /** Whether it has no reading, and the model that a sensor starts with. */
    public static boolean isBlank(Kind kind, Carried row) {
        return !row.hasReading()
                && (row.getModel().isEmpty()
                        || Habits.isBlank(kind, row.getModel().toByteArray()));
    }

    private boolean isBlank(Carried row) {
        return isBlank(kind, row);
    }

    /** Whether the backup has anything for a sensor that is blank here. */
    private boolean saysMore() {
        return !isBlank(saved)
                || (saved.hasNewest() && !saved.getNewest().equals(here.getNewest()))
                || (saved.getAnsweredOut() && !here.getAnsweredOut())
                || saved.getMisses() > here.getMisses();
    }

    /** False if the sensor has moved since the backup's evidence, by a move that only this cluster knows of. */
    private boolean holdsHere() {
        long cameMillis = LocationEpochs.sinceMillis(here);
        if (cameMillis <= LocationEpochs.sinceMillis(saved)) {
            return true;
        }
        if (saved.hasNewest()) {
            return newestOf(saved).when().earliestMillis() > cameMillis;
        }
        return saved.getReading().getTakenAtMs() > cameMillis;
    }

    /** Whether all that {@code one} may last have said is surely later than all that the {@code other} has. */
    private boolean follows(Carried one, Carried other) {
        if (!one.hasNewest() || !other.hasNewest()) {
            return one.hasNewest() && !other.hasReading() && !other.getAnsweredOut();
        }
        NewestObservation later = newestOf(one);
        NewestObservation earlier = newestOf(other);
        // A source's own times order its pushes. All else is dated by the servers of two clusters.
        boolean pushes = later.source() == Source.PUSHED && earlier.source() == Source.PUSHED;
        long endMillis = Math.max(
                earlier.when().latestMillis(),
                Math.max(other.getPushed().getLastMs(), other.getPushed().getUntilMs()));
        long fromMillis = later.when().earliestMillis();
        return later.when().isDated()
                && fromMillis <= nowMillis + EvidenceAge.SKEW_MILLIS
                && fromMillis - (pushes ? 0 : ReadingOrder.MOST_CLOCK_ERROR_MILLIS) > endMillis;
    }

    /** Whether {@code one} has a statement of a source that came after the evidence of the {@code other}, whatever their dates. */
    private static boolean takesBack(Carried one, Carried other) {
        long asOfMillis = one.getPushed().getAsOfMs();
        long otherMillis = other.getPushed().getAsOfMs();
        return Restatements.isStated(asOfMillis)
                && Math.abs(asOfMillis) > Math.abs(otherMillis)
                && (otherMillis > 0
                        || (asOfMillis > 0
                                && asOfMillis > other.getNewest().getWhen().getLatestMs()));
    }

    /** The backup's row, with the ledger and the numbers that the sensor has here. Its reading takes the next number. */
    private Carried.Builder savedWithOwnAccounts() {
        Carried.Builder joined = saved.toBuilder()
                .setDebtMs(here.getDebtMs())
                .setReadCap(here.getReadCap())
                .setLastSeq(here.getLastSeq())
                .setMisses(Math.max(here.getMisses(), saved.getMisses()))
                .setModelVersion(Math.max(here.getModelVersion(), saved.getModelVersion()));
        if (here.hasRecentPushes()) {
            joined.setRecentPushes(here.getRecentPushes());
        }
        joined.setStay((here.getStay().hasStart() ? here.getStay() : saved.getStay())
                .toBuilder().setSinceMs(LocationEpochs.sinceMillis(here)));
        if (isBlank(saved) && !here.getModel().isEmpty()) {
            joined.setModel(habitsOf(here));
        }
        if (here.hasOpenCharge()) {
            // Its answer comes under the last number, which no reading may pass meanwhile.
            joined.setOpenCharge(here.getOpenCharge().toBuilder().setRaced(true))
                    .clearReading();
        }
        if (joined.hasReading()) {
            joined.setLastSeq(here.getLastSeq() + 1).getReadingBuilder().setSeq(here.getLastSeq() + 1);
        } else {
            joined.setMovedAtMs(here.getMovedAtMs());
            if (here.hasPushed()) {
                joined.getPushedBuilder().setNumbers(here.getPushed().getNumbers());
            }
        }
        return joined;
    }

    /** A sensor that has learnt nothing here gains the backup's habits, even if its readings are of no use. */
    private Carried.Builder withHabits(Carried.Builder row) {
        if (isBlank(here) && !saved.getModel().isEmpty() && !habitsOf(saved).equals(here.getModel())) {
            row.setModel(habitsOf(saved)).setModelVersion(here.getModelVersion() + 1);
        }
        return row;
    }

    private ByteString habitsOf(Carried row) {
        return ByteString.copyFrom(Habits.alone(kind, row.getModel().toByteArray()));
    }

    /** The whole record of the later push. Of the times that only ever rise, it has the later of each. */
    private Pushed.Builder pushed() {
        boolean savedIsLater = !here.hasPushed()
                || saved.getPushed().getLastMs() > here.getPushed().getLastMs();
        Pushed later = (savedIsLater ? saved : here).getPushed();
        Pushed earlier = (savedIsLater ? here : saved).getPushed();
        Pushed.Builder joined = later.toBuilder().setUntilMs(Math.max(later.getUntilMs(), earlier.getUntilMs()));
        joined.clearLatest().addAllLatest(LatestPushes.union(later.getLatestList(), earlier.getLatestList()));
        long asOfMillis = Math.abs(earlier.getAsOfMs());
        if (Restatements.isStated(asOfMillis) && asOfMillis > Math.abs(later.getAsOfMs())) {
            joined.setAsOfMs(later.getAsOfMs() > 0 ? asOfMillis : -asOfMillis);
        }
        return joined;
    }

    /** As {@link ReadingOrder#dispute}. */
    private static void dispute(Carried.Builder row) {
        row.setModelOutdated(true).getNewestBuilder().setDisputed(true);
        if (row.getAnsweredOut()) {
            row.setOutOfServiceAt(StoredIntervals.of(
                    TimeInterval.noLaterThan(row.getNewest().getWhen().getLatestMs())));
        }
    }

    private static NewestObservation newestOf(Carried row) {
        return NewestObservation.of(row.getNewest());
    }
}

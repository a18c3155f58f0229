package org.harbinger.index.directory;

import com.google.protobuf.ByteString;
import java.util.Objects;
import java.util.Optional;
import org.harbinger.api.Family;
import org.harbinger.api.Kind;
import org.harbinger.api.Liabilities;
import org.harbinger.api.Reading;
import org.harbinger.api.Sensor;
import org.harbinger.core.forecast.Forecaster;
import org.harbinger.core.forecast.model.Habits;
import org.harbinger.index.directory.wire.Intent;
import org.harbinger.index.shard.LocationEpochs;
import org.harbinger.index.shard.LostLedgers;
import org.harbinger.index.shard.ReadCaps;
import org.harbinger.index.shard.SavedOrders;
import org.harbinger.index.shard.old.ArmLiabilities;
import org.harbinger.index.shard.wire.Carried;
import org.harbinger.index.shard.wire.LastReading;
import org.harbinger.index.shard.wire.LocationEpoch;
import org.harbinger.index.shard.wire.Point;
import org.harbinger.index.shard.wire.Registration;
import org.harbinger.index.shard.wire.SavedOrder;
import org.jspecify.annotations.Nullable;

/**
 * A sensor as a backup has it.
 *
 * @param model empty if it has none
 * @param modelOutdated whether its neighbours had shown a move since its last reading. No backup has that move.
 * @param stay since when it has been at its place and of its kind, and any small moves since
 * @param order what puts later readings in order with its last; empty in the backups of releases up to 0.3.0
 */
public record BackedUp(
        Sensor sensor,
        @Nullable Reading reading,
        int misses,
        boolean answeredOutOfService,
        ByteString model,
        boolean modelOutdated,
        Liabilities liabilities,
        LocationEpoch stay,
        SavedOrder order) {
    /** One whose place in the order of readings must be worked out from its reading and its model. */
    public BackedUp(
            Sensor sensor,
            @Nullable Reading reading,
            int misses,
            boolean answeredOutOfService,
            ByteString model,
            boolean modelOutdated,
            Liabilities liabilities,
            LocationEpoch stay) {
        this(sensor, reading, misses, answeredOutOfService, model, modelOutdated, liabilities, stay, SavedOrders.NONE);
    }

    /** One whose neighbours were calm, and that has no liabilities and has never moved. */
    public BackedUp(
            Sensor sensor, @Nullable Reading reading, int misses, boolean answeredOutOfService, ByteString model) {
        this(
                sensor,
                reading,
                misses,
                answeredOutOfService,
                model,
                false,
                Liabilities.NONE,
                LocationEpoch.getDefaultInstance());
    }

    /** What a backup keeps of a sensor. */
    public static BackedUp of(Registry.Registered one) {
        return new BackedUp(
                one.sensor(),
                one.reading(),
                one.misses(),
                one.answeredOutOfService(),
                one.model(),
                one.modelOutdated(),
                one.liabilities(),
                one.stay(),
                one.order());
    }

    /** Throws a {@link org.harbinger.api.Refusal} if its model is damaged. A shard takes a carried model on trust. */
    public void checkModel() {
        if (!model.isEmpty()) {
            byte[] bytes = model.toByteArray();
            Family family = Forecaster.familyOf(bytes);
            // The range may have been narrowed since the model's last reading, which the shard then forgets.
            double max = family == Family.TWO_STATE ? 1 : Double.MAX_VALUE;
            Forecaster.validateModel(new Kind("any", "", family, family == Family.CONTINUOUS ? -max : 0, max), bytes);
        }
    }

    /** This, or only its registration if its kind has been put again with another family since. */
    BackedUp asOf(Kind kind) {
        return model.isEmpty() || Forecaster.familyOf(model.toByteArray()) == kind.family() ? this : withoutEvidence();
    }

    BackedUp withoutEvidence() {
        return new BackedUp(sensor, null, 0, false, ByteString.EMPTY, false, liabilities, stay);
    }

    /** Whether a tombstone shows that the sensor was last at another place, or of another kind. */
    boolean isElsewhereThan(Carried left) {
        return left.hasPlace()
                && !(left.getKind().equals(sensor.kind()) && LocationEpochs.isSamePlace(left, placeOf(sensor)));
    }

    /** The same, never to be contacted. */
    BackedUp withoutShare() {
        return registeredAs(sensor.withDevice(sensor.device(), 0));
    }

    BackedUp registeredAs(Sensor other) {
        return new BackedUp(
                other, reading, misses, answeredOutOfService, model, modelOutdated, liabilities, stay, order);
    }

    /** Whether the cluster already has its model and its order. */
    boolean hasOrderOf(Registry.Registered now) {
        return (order.hasNewest() || order.hasPushed()) && order.equals(now.order()) && model.equals(now.model());
    }

    /** Whether its model holds for the sensor as that is registered now. */
    boolean modelFits(Sensor now) {
        return now.kind().equals(sensor.kind())
                && now.lat() == sensor.lat()
                && now.lon() == sensor.lon()
                && now.capacity() == sensor.capacity();
    }

    /** Whether what it had said holds for the sensor as that is registered now. */
    boolean isWhere(Sensor now) {
        Carried.Builder saved = Carried.newBuilder().setStay(stay).setPlace(placeOf(sensor));
        if (reading != null) {
            saved.getReadingBuilder().setTakenAtMs(reading.takenAtMillis());
        }
        return now.kind().equals(sensor.kind()) && LocationEpochs.isSamePlace(saved.build(), placeOf(now));
    }

    /**
     * Until when this shows that the sensor was not as it is registered {@code now}, or 0 if that is no news. If it was put
     * elsewhere with no move that this cluster saw, only the restore bounds when that was.
     *
     * @param datesMoves false in a cluster that 0.1.0 created, which may itself have moved the sensor and kept no date
     */
    long elsewhereUntilMillis(Registry.Registered now, long restoredMillis, boolean datesMoves) {
        boolean same = isWhere(now.sensor());
        long knownMillis = now.stay().getSinceMs();
        long untilMillis =
                same || knownMillis != 0 || !datesMoves ? Math.min(stay.getSinceMs(), restoredMillis) : restoredMillis;
        return untilMillis > knownMillis ? untilMillis : 0;
    }

    /**
     * The same with a read cap in place of all that an older backup says of arms.
     *
     * @param historyLost false if this cluster has seen all that followed the backup
     */
    BackedUp withoutArms(boolean historyLost) {
        if (!sensor.reports() && !liabilities.tellsOfArms()) {
            return this;
        }
        Carried capped = ArmLiabilities.asCap(
                liabilities, Registrations.intentFor(sensor).getSensor(), historyLost);
        return new BackedUp(
                sensor.withReports(false),
                reading,
                misses,
                answeredOutOfService,
                model,
                modelOutdated,
                Liabilities.ofCap(capped.getReadCap(), (int) Math.ceilDiv(capped.getDebtMs(), 1_000)),
                stay,
                order);
    }

    /** Its cap and its debt, unless the sensor as it is registered {@code now} has both. */
    Optional<Carried> owedBeyond(Registry.Registered now) {
        int known = capIn(now.liabilities());
        return ReadCaps.lower(known, capIn(liabilities)) != known
                        || liabilities.debtSeconds() > now.liabilities().debtSeconds()
                ? Optional.of(owing(Carried.getDefaultInstance()))
                : Optional.empty();
    }

    Carried owing(Carried known) {
        return known.toBuilder()
                .setReadCap(ReadCaps.lower(known.getReadCap(), capIn(liabilities)))
                .setDebtMs(Math.max(known.getDebtMs(), 1_000L * liabilities.debtSeconds()))
                .build();
    }

    private static int capIn(Liabilities owed) {
        return Objects.requireNonNullElse(owed.readCap(), ReadCaps.NONE);
    }

    /** As {@link #owedBeyond}, before cluster version 10. */
    Optional<Carried> armsBeyond(Registry.Registered now, boolean mayLackArm) {
        if (!ArmLiabilities.addsTo(liabilities, now.liabilities(), now.sensor().reports(), mayLackArm)) {
            return Optional.empty();
        }
        Carried.Builder owed = Carried.newBuilder();
        Registration saved = Registrations.intentFor(sensor).getSensor();
        ArmLiabilities.add(liabilities, owed, saved);
        return Optional.of(owed.build());
    }

    private static Point placeOf(Sensor sensor) {
        return Point.newBuilder().setLat(sensor.lat()).setLon(sensor.lon()).build();
    }

    /**
     * Its model as an upload, which carries only its order besides. So it has no readings if anything here speaks against them,
     * unless that order keeps it closed.
     */
    ByteString modelAlone(Kind kind) {
        boolean staysClosed = answeredOutOfService && order.hasNewest() && order.hasOutOfServiceAt();
        return !staysClosed && (misses > 0 || answeredOutOfService || modelOutdated)
                ? ByteString.copyFrom(Habits.alone(kind, model.toByteArray()))
                : model;
    }

    /** The order that goes with {@link #modelAlone}. An older backup has none, and its sensor's readings would pass for a mere history. */
    SavedOrder orderOfModel(Kind kind) {
        Habits.LastValue end = reading != null && order.equals(SavedOrders.NONE) && !model.isEmpty()
                ? Habits.lastValue(kind, modelAlone(kind).toByteArray())
                : null;
        return end == null ? order : SavedOrders.endingIn(end);
    }

    /**
     * Places it in one step with all that was known, so no query finds it without its misses. Its budget counts as
     * spent. Its reading keeps its time and gets a new number, since clients may have seen later ones.
     *
     * @param tombstone the id's, if it has one
     * @param hasArms whether the cluster's version is below 10
     */
    Intent intent(Carried tombstone, long seqFloor, long restoredMillis, boolean hasArms) {
        Carried left = LostLedgers.asOf(tombstone, seqFloor);
        // An open charge is closed under the last number, which the reading must then not take. An arm's reports follow
        // it.
        long seq = left.getLastSeq() + (left.hasOpenCharge() ? 0 : ArmLiabilities.MOST_REPORTS + 1);
        Intent.Builder intent = Registrations.intentFor(sensor).toBuilder();
        Carried.Builder carried = hasArms
                ? ArmLiabilities.assumed(left, intent.getSensor())
                : LostLedgers.spent(owing(left), intent.getSensor());
        carried.setLastSeq(seq)
                .setKind(sensor.kind())
                .setMisses(misses)
                .setAnsweredOut(answeredOutOfService)
                .setModel(model)
                .setModelOutdated(modelOutdated || order.getNewest().getDisputed())
                .setModelVersion(model.isEmpty() ? 0 : 1);
        carried.setPlace(placeOf(sensor));
        if (answeredOutOfService) {
            // An older backup has no time for it. With no bound, the next pushed value could not be shown to be later.
            carried.getOutOfServiceAtBuilder().setLatestMs(restoredMillis);
        }
        SavedOrders.restore(order, carried);
        long cameMillis = isElsewhereThan(left) ? restoredMillis : LocationEpochs.sinceMillis(left);
        carried.setStay(stay.toBuilder().setSinceMs(Math.max(stay.getSinceMs(), cameMillis)));
        if (hasArms) {
            ArmLiabilities.add(liabilities, carried, intent.getSensor());
        }
        if (reading != null && !left.hasOpenCharge()) {
            carried.setReading(LastReading.newBuilder()
                    .setValue(reading.value())
                    .setSeq(seq)
                    .setTakenAtMs(reading.takenAtMillis()));
        }
        intent.getSensorBuilder().setCarried(carried);
        return intent.build();
    }
}

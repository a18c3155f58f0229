package org.harbinger.index.directory;

import com.google.protobuf.ByteString;
import org.harbinger.api.Reading;
import org.harbinger.api.Sensor;
import org.harbinger.core.ledger.Ledger;
import org.harbinger.index.directory.wire.Intent;
import org.harbinger.index.shard.wire.Carried;
import org.harbinger.index.shard.wire.LastReading;
import org.jspecify.annotations.Nullable;

/**
 * A sensor as a backup has it.
 *
 * @param model empty if it has none
 */
public record BackedUp(
        Sensor sensor, @Nullable Reading reading, int misses, boolean answeredOutOfService, ByteString model) {
    /**
     * Places it in one step with all that was known, so no query finds it without its misses. Its budget counts as
     * spent. Its reading keeps its time and gets a new number, since clients may have seen later ones.
     *
     * @param left the id's tombstone, if it has one
     */
    Intent intent(Carried left, long seqFloor) {
        // An open charge is closed under the last number, which the reading must then not take.
        long seq = left.hasOpenCharge() ? left.getLastSeq() : Math.max(left.getLastSeq(), seqFloor) + 1;
        Intent.Builder intent = Registrations.intentFor(sensor).toBuilder();
        Carried.Builder carried = intent.getSensorBuilder()
                .getCarriedBuilder()
                .mergeFrom(left)
                .setLedgerLost(true)
                .setDebtMs(Math.max(left.getDebtMs(), Ledger.spentMillis(sensor.readsPerHour())))
                .setLastSeq(seq)
                .setKind(sensor.kind())
                .setMisses(misses)
                .setAnsweredOut(answeredOutOfService)
                .setModel(model)
                .setModelVersion(model.isEmpty() ? 0 : 1);
        carried.getPlaceBuilder().setLat(sensor.lat()).setLon(sensor.lon());
        if (reading != null && !left.hasOpenCharge()) {
            carried.setReading(LastReading.newBuilder()
                    .setValue(reading.value())
                    .setSeq(seq)
                    .setTakenAtMs(reading.takenAtMillis()));
        }
        return intent.build();
    }
}

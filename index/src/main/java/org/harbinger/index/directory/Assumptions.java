package org.harbinger.index.directory;

import static org.harbinger.index.directory.DefaultedField.ALL;
import static org.harbinger.index.directory.DefaultedField.ATTRIBUTES;
import static org.harbinger.index.directory.DefaultedField.CAPACITY;
import static org.harbinger.index.directory.DefaultedField.DEVICE;
import static org.harbinger.index.directory.DefaultedField.HEARTBEAT_S;
import static org.harbinger.index.directory.DefaultedField.NAME;
import static org.harbinger.index.directory.DefaultedField.OUT_OF_SERVICE;
import static org.harbinger.index.directory.DefaultedField.PAUSED;
import static org.harbinger.index.directory.DefaultedField.REACH;
import static org.harbinger.index.directory.DefaultedField.READS_PER_DAY;
import static org.harbinger.index.directory.DefaultedField.READS_PER_HOUR;
import static org.harbinger.index.directory.DefaultedField.REPORTS;

import java.util.Map;
import java.util.function.Function;
import org.harbinger.api.Attributes;
import org.harbinger.api.ClusterVersion;
import org.harbinger.api.Reading;
import org.harbinger.api.Refusal;
import org.harbinger.api.Sensor;
import org.harbinger.cluster.Versions;
import org.harbinger.index.directory.Registry.Registered;
import org.harbinger.index.directory.Resolver.Found;
import org.harbinger.index.directory.wire.Assumed;
import org.harbinger.index.directory.wire.Row;
import org.harbinger.index.metadata.Recoveries;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.time.ServerClock;

/**
 * An id that a cluster has never seen is taken for a new sensor: it has been nowhere else, and the fields that its writes leave out
 * have their defaults. The restore of another cluster's backup can prove both wrong. So each row keeps what was {@link Assumed}, and
 * the restore puts it right.
 */
record Assumptions(Versions versions, ServerClock clock) {
    private static final Sensor DEFAULTS = Sensor.of("any", "any", "any", 0, 0);

    /** The row as it is to be saved with a write that may register its id, and that gives these {@link DefaultedField}s. */
    Found registering(Found found, int givenFields) {
        boolean isNew = !found.row().hasHome() && !found.row().hasTombstone();
        int known = versions.has(ClusterVersion.RELEASE_0_5) ? ALL : DefaultedField.BEFORE_VERSION_10;
        return isNew
                ? with(
                        found,
                        Assumed.newBuilder()
                                .setDefaultedFields(known & ~givenFields)
                                .setRegisteredAtMs(clock.wallMillis()))
                : giving(found, givenFields);
    }

    /** The same for any other write. */
    static Found giving(Found found, int givenFields) {
        Assumed assumed = found.row().getAssumed();
        return with(found, assumed.toBuilder().setDefaultedFields(assumed.getDefaultedFields() & ~givenFields));
    }

    /** Whether the id was registered here before another cluster's backup was restored, and nothing yet says where that had it. */
    static boolean hasUnknownPast(Row row, Topology topology) {
        long restoredEpoch = topology.cluster().getRepairs().getRestoredEpoch();
        long registeredMillis = row.getAssumed().getRegisteredAtMs();
        return restoredEpoch != 0 && registeredMillis != 0 && registeredMillis < Recoveries.startMillis(restoredEpoch);
    }

    static Found withKnownPast(Found found) {
        return with(found, found.row().getAssumed().toBuilder().clearRegisteredAtMs());
    }

    /**
     * For a sensor with an unknown past that the backup lacks: its row, with an intent that rules out any sample from before it was
     * registered here. A later reading does that already, at no cost in memory.
     */
    static Row datedByRegistration(Found found) {
        long registeredMillis = found.row().getAssumed().getRegisteredAtMs();
        Registered sensor = found.sensor();
        Reading reading = sensor == null ? null : sensor.reading();
        Row.Builder row = withKnownPast(found).rewritten().toBuilder();
        if (reading == null || reading.takenAtMillis() <= registeredMillis) {
            row.getIntentBuilder().getSensorBuilder().setElsewhereUntilMs(registeredMillis);
        }
        return row.build();
    }

    /** The {@code present} sensor of a row, with a backup's values in the fields that no write has given. */
    static Sensor completed(Found found, Sensor present, Sensor saved) {
        Choice choice = new Choice(found.row().getAssumed().getDefaultedFields(), present, saved);
        boolean mayJoinDevice = !present.reports() && ShareClaims.needed(0, found.carried()) == 0;
        String device = mayJoinDevice ? choice.of(DEVICE, Sensor::device) : present.device();
        // A budget that was given with no word of the device is not a share of it.
        int readsPerHour = device.equals(present.device())
                ? choice.of(READS_PER_HOUR, Sensor::readsPerHour)
                : Math.min(present.readsPerHour(), saved.readsPerHour());
        return new Sensor(
                present.id(),
                present.kind(),
                present.gateway(),
                present.lat(),
                present.lon(),
                choice.of(NAME, Sensor::name),
                choice.of(CAPACITY, Sensor::capacity),
                readsPerHour,
                choice.of(PAUSED, Sensor::paused),
                choice.of(OUT_OF_SERVICE, Sensor::outOfService),
                device.isEmpty() && choice.of(REPORTS, Sensor::reports),
                choice.attributes(),
                device,
                present.gateway().isEmpty() ? 0 : choice.of(HEARTBEAT_S, Sensor::heartbeatSeconds),
                choice.of(REACH, Sensor::reach),
                choice.of(READS_PER_DAY, Sensor::readsPerDay));
    }

    private record Choice(int defaultedFields, Sensor present, Sensor saved) {
        <T> T of(DefaultedField field, Function<Sensor, T> value) {
            boolean open =
                    (defaultedFields & field.bit()) != 0 && value.apply(present).equals(value.apply(DEFAULTS));
            return value.apply(open ? saved : present);
        }

        Map<String, String> attributes() {
            try {
                return (defaultedFields & ATTRIBUTES.bit()) == 0
                        ? present.attributes()
                        : Attributes.of(saved.attributes()).with(present.attributes());
            } catch (Refusal tooManyTogether) {
                return present.attributes();
            }
        }
    }

    private static Found with(Found found, Assumed.Builder assumed) {
        return assumed.build().equals(found.row().getAssumed())
                ? found
                : new Found(found.row().toBuilder().setAssumed(assumed).build(), found.sensor(), found.carried());
    }
}

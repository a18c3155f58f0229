package org.harbinger.index.directory;

import com.google.protobuf.UnsafeByteOperations;
import org.harbinger.api.Attributes;
import org.harbinger.api.Reach;
import org.harbinger.api.Reading;
import org.harbinger.api.Sensor;
import org.harbinger.core.geo.Cells;
import org.harbinger.index.calls.RetryDeadline;
import org.harbinger.index.directory.Registry.Charges;
import org.harbinger.index.directory.Registry.Registered;
import org.harbinger.index.directory.wire.Home;
import org.harbinger.index.directory.wire.Intent;
import org.harbinger.index.shard.LocationEpochs;
import org.harbinger.index.shard.ReadCaps;
import org.harbinger.index.shard.SavedOrders;
import org.harbinger.index.shard.old.ArmLiabilities;
import org.harbinger.index.shard.wire.Carried;
import org.harbinger.index.shard.wire.LastReading;
import org.harbinger.index.shard.wire.Place;
import org.harbinger.index.shard.wire.Registration;
import org.harbinger.index.shard.wire.SensorDetail;
import org.harbinger.index.time.ServerClock;

/** Turns sensors into what the directory and the shards store, and back. */
final class Registrations {
    private Registrations() {}

    static Home home(String kind, double lat, double lon) {
        return Home.newBuilder().setKind(kind).setCell(Cells.of(lat, lon)).build();
    }

    static Intent intentFor(Sensor sensor) {
        return Intent.newBuilder()
                .setTarget(home(sensor.kind(), sensor.lat(), sensor.lon()))
                .setSensor(Registration.newBuilder()
                        .setGateway(sensor.gateway())
                        .setLat(sensor.lat())
                        .setLon(sensor.lon())
                        .setName(sensor.name())
                        .setCapacity(sensor.capacity())
                        .setReadsPerHour(sensor.readsPerHour())
                        .setPaused(sensor.paused())
                        .setOutOfService(sensor.outOfService())
                        .setReports(sensor.reports())
                        .setDevice(sensor.device())
                        .setHeartbeatS(sensor.heartbeatSeconds())
                        .setOnWake(sensor.reach() == Reach.ON_WAKE)
                        .setReadsPerDay(sensor.readsPerDay())
                        .setAttributes(UnsafeByteOperations.unsafeWrap(
                                Attributes.of(sensor.attributes()).packed())))
                .build();
    }

    /** The start of a command that places sensors now. Its time dates their moves, so it must be retried while that is unknown. */
    static Place.Builder placing(ServerClock clock) {
        if (clock.hasUnjudgedLeap()) {
            throw RetryDeadline.notYet("this server's clock has leapt, and no other has told it the time");
        }
        return Place.newBuilder().setAtMs(clock.middleMillis()).setNotesStays(true);
    }

    static Charges charges(Carried state) {
        return new Charges(
                state.getLastSeq() - state.getPushed().getNumbers(),
                state.hasOpenCharge() ? state.getOpenCharge() : null,
                state.getReporting().getMayHoldArm()
                        || state.getReporting().getAbandonedArms() > 0
                        || ReadCaps.isForRecordedArm(state.getReadCap()));
    }

    static Registered registered(String kind, SensorDetail detail) {
        Registration held = detail.getRegistration();
        Carried state = held.getCarried();
        LastReading last = state.getReading();
        return new Registered(
                new Sensor(
                        held.getId(),
                        kind,
                        held.getGateway(),
                        held.getLat(),
                        held.getLon(),
                        held.getName(),
                        held.getCapacity(),
                        held.getReadsPerHour(),
                        held.getPaused(),
                        held.getOutOfService(),
                        held.getReports(),
                        Attributes.ofPacked(held.getAttributes().toByteArray()),
                        held.getDevice(),
                        held.getHeartbeatS(),
                        held.getOnWake() ? Reach.ON_WAKE : Reach.ALWAYS,
                        held.getReadsPerDay()),
                held.getVersion(),
                state.hasReading() ? new Reading(last.getValue(), last.getSeq(), last.getTakenAtMs()) : null,
                detail.getReadsAvailable(),
                held.getCarried().getReporting().getOrigin().getBudget() > held.getReadsPerHour(),
                state.getMisses(),
                detail.getStuck(),
                state.getAnsweredOut(),
                state.getModelVersion(),
                state.getModel(),
                state.getModelOutdated(),
                ArmLiabilities.liabilitiesOf(held),
                LocationEpochs.stayOf(state),
                SavedOrders.of(state));
    }
}

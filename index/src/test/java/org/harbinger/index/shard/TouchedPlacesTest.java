package org.harbinger.index.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.stream.LongStream;
import org.harbinger.api.Area;
import org.harbinger.api.Kind;
import org.harbinger.api.Sensor;
import org.harbinger.core.search.Doubts;
import org.harbinger.core.table.SensorTable;
import org.harbinger.index.shard.wire.Charge;
import org.harbinger.index.shard.wire.Close;
import org.harbinger.index.shard.wire.Command;
import org.harbinger.index.shard.wire.Contacts;
import org.harbinger.index.shard.wire.Crossing;
import org.harbinger.index.shard.wire.Depart;
import org.harbinger.index.shard.wire.Drop;
import org.harbinger.index.shard.wire.Freeze;
import org.harbinger.index.shard.wire.Leaver;
import org.harbinger.index.shard.wire.Observe;
import org.harbinger.index.shard.wire.Place;
import org.harbinger.index.shard.wire.Registration;
import org.junit.jupiter.api.Test;

class TouchedPlacesTest {
    private final SensorTable table = new SensorTable(0);

    @Test
    void anOutcomeOrAReportTouchesEveryAreaThatHoldsItsSensorAndNoneFarAway() {
        SplittableRandom random = new SplittableRandom(1);
        for (int n = 0; n < 5_000; n++) {
            double lat = n % 10 == 0 ? 90 : random.nextDouble(-90, 90);
            double lon = n % 7 == 0 ? -180 : random.nextDouble(-180, 180);
            table.add(Sensor.of("s" + n, "bike-dock", "g", lat, lon), 1);
            Close.Builder outcome = Close.newBuilder().setId("s" + n);
            Contacts.Builder entry = random.nextBoolean()
                    ? Contacts.newBuilder().addCloses(outcome)
                    : Contacts.newBuilder().addCrossings(Crossing.newBuilder().setReport(outcome));

            assertThat(touches(entry, new Area.Circle(lat, lon, 0))).isTrue();
            assertThat(touches(entry, new Area.Box(lon, lat, lon, lat))).isTrue();
            assertThat(touches(entry, Area.EVERYWHERE)).isTrue();
            assertThat(touches(entry, new Area.Circle(lat - Math.copySign(0.01, lat), lon, 1_000)))
                    .isFalse();
        }
    }

    @Test
    void aRegistrationTouchesTheSensorsOldPlaceAndItsNew() {
        table.add(Sensor.of("s", "bike-dock", "g", 10, 179.99999), 1);
        Registration.Builder row =
                Registration.newBuilder().setId("s").setLat(20).setLon(-179.99999);
        Leaver.Builder leaver = Leaver.newBuilder().setId("s");
        Command.Builder command = Command.newBuilder();

        assertThat(registers(command.setPlace(Place.newBuilder().addRows(row)), 10, 179.99999))
                .isTrue();
        assertThat(registers(command, 20, -179.99999)).isTrue();
        assertThat(registers(command, 15, 180)).isFalse();
        assertThat(registers(command.setFreeze(Freeze.newBuilder().addRows(leaver)), 10, 179.99999))
                .isTrue();
        assertThat(registers(command.setDepart(Depart.newBuilder().addRows(leaver)), 10, 179.99999))
                .isTrue();
        assertThat(registers(command, 20, -179.99999)).isFalse();
    }

    private boolean registers(Command.Builder command, double lat, double lon) {
        return LongStream.of(TouchedPlaces.keys(table, command.build()))
                .filter(TouchedPlaces::isRegistration)
                .anyMatch(new TouchedPlaces(new Area.Circle(lat, lon, 0)));
    }

    @Test
    void aPushPutsNoOtherSensorAtItsPlaceInDoubt() {
        int busy = table.add(Sensor.of("busy", "parking-bay", "g", 51.5, -0.12), 1);
        int quiet = table.add(Sensor.of("quiet", "parking-bay", "g", 51.5, -0.12), 1);
        Command.Builder command = Command.newBuilder();
        command.getObserveBuilder().addPushesBuilder().setId("busy");

        assertThat((IntPredicate) doubts(command)::has).accepts(busy).rejects(quiet);
    }

    @Test
    void norOneWhoseIdHasTheSameHashCode() {
        int busy = table.add(Sensor.of("bay-Aa", "parking-bay", "g", 51.5, -0.12), 1);
        int quiet = table.add(Sensor.of("bay-BB", "parking-bay", "g", 51.5, -0.12), 1);
        Command.Builder command = Command.newBuilder();
        command.getObserveBuilder().addPushesBuilder().setId("bay-Aa");

        assertThat((IntPredicate) doubts(command)::has).accepts(busy).rejects(quiet);
    }

    @Test
    void theKeysHoldEachValueExactlyUnlessItIsOutdated() {
        int slot = table.add(Sensor.of("s", "river-gauge", "g", 51.5, -0.12), 1);
        Command.Builder command = Command.newBuilder();
        Observe.Builder pushes = command.getObserveBuilder();
        pushes.addPushesBuilder().setId("s").setValue(-0.1).setTakenAtMs(1);
        pushes.addPushesBuilder().setId("s").setValue(7).setTakenAtMs(-3_600_000);
        pushes.addPushesBuilder().setId("s").setTakenAtMs(1);
        pushes.addPushesBuilder().setId("s").setValue(9_999).setTakenAtMs(1);
        pushes.addPushesBuilder().setId("s").setValue(2.3).setTakenAtMs(1);
        pushes.addDue("s");

        assertThat(doubts(command).unsaved(slot).values().toDoubleArray())
                .containsExactly(-0.1, Double.NaN, Double.NaN, 2.3);
    }

    private Doubts doubts(Command.Builder command) {
        return DoubtedReadings.in(Area.EVERYWHERE, TouchedPlaces.keys(table, command.build()))
                .bySlot(table, Kind.RIVER_GAUGE);
    }

    @Test
    void aChargeTouchesNothing() {
        assertThat(touches(Contacts.newBuilder().addCharges(Charge.newBuilder().setId("s")), Area.EVERYWHERE))
                .isFalse();
    }

    @Test
    void anyOtherCommandTouchesEverything() {
        Command.Builder command = Command.newBuilder();
        assertThat(TouchedPlaces.keys(table, command.setDrop(Drop.newBuilder()).build()))
                .isNull();
        Contacts.Builder unknown =
                Contacts.newBuilder().addCloses(Close.newBuilder().setId("unknown"));
        assertThat(TouchedPlaces.keys(table, command.setContacts(unknown).build()))
                .isNull();
    }

    private boolean touches(Contacts.Builder entry, Area area) {
        return LongStream.of(TouchedPlaces.keys(
                        table, Command.newBuilder().setContacts(entry).build()))
                .anyMatch(new TouchedPlaces(area));
    }
}

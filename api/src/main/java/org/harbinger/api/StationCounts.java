package org.harbinger.api;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;

/** Which sensors a bike-share station becomes: one for each chosen count. A feed's gateway and an import must agree on them. */
public record StationCounts(List<Count> chosen) {
    /** The attribute that joins a station's sensors. It holds the id that the sensor of its bikes has, or would have. */
    public static final String STATION = "station";

    public static final StationCounts BIKES = new StationCounts(List.of(Count.BIKES));

    public enum Count {
        BIKES("", Kind.BIKE_DOCK),
        DOCKS("docks:", likeBikeDock("free-docks", "docks")),
        EBIKES("ebikes:", likeBikeDock("e-bikes", "bikes"));

        private final String idMark;

        @SuppressWarnings("ImmutableEnumChecker") // A kind copies its list.
        private final Kind usualKind;

        Count(String idMark, Kind usualKind) {
            this.idMark = idMark;
            this.usualKind = usualKind;
        }

        /** The mark comes first, so that an {@code --id-prefix} can name these sensors in a file of past readings. */
        public String sensorOf(String station) {
            return idMark + station;
        }

        /** The operator chooses only the kind of the bikes. */
        public String kind(String bikesKind) {
            return this == BIKES ? bikesKind : usualKind.name();
        }

        private static Kind likeBikeDock(String name, String unit) {
            Kind dock = Kind.BIKE_DOCK;
            return new Kind(name, unit, dock.family(), dock.min(), dock.max(), null, dock.faultCodes());
        }
    }

    public StationCounts {
        chosen = chosen.stream().distinct().sorted().toList();
        Refusal.require(!chosen.isEmpty(), "--counts", "must name at least one count");
    }

    /** Reads a list such as {@code bikes,docks}. */
    public static StationCounts parse(String names) {
        return new StationCounts(Arrays.stream(names.split(",", -1))
                .map(name -> Arrays.stream(Count.values())
                        .filter(count -> count.name().equals(name.strip().toUpperCase(Locale.ROOT)))
                        .findAny()
                        .orElseThrow(() -> Refusal.invalid("--counts", "must list some of bikes, docks and ebikes")))
                .toList());
    }

    /** The kinds that these sensors need, and that a new cluster lacks. */
    public List<Kind> extraKinds() {
        return chosen.stream()
                .filter(count -> count != Count.BIKES)
                .map(count -> count.usualKind)
                .toList();
    }

    /** Throws a {@link Refusal} if a sensor of this station could have the id of another station's. */
    public void requireApart(String station) {
        for (Count count : chosen) {
            Refusal.require(
                    count == Count.BIKES || !station.startsWith(count.idMark),
                    "id",
                    "must not begin with " + count.idMark + "; give an --id-prefix");
        }
    }

    /** The sensors of a station, given the draft of the one for its bikes. Throws a {@link Refusal} if one of them cannot exist. */
    public List<SensorDraft> sensorsOf(SensorDraft station) {
        if (equals(BIKES)) {
            return List.of(station);
        }
        requireApart(station.id());
        Map<String, String> attributes =
                new HashMap<>(Objects.requireNonNullElse(station.attributeChanges(), Map.of()));
        attributes.put(STATION, station.id());
        return chosen.stream()
                .map(count -> station.as(count.sensorOf(station.id()), count.kind(station.kind()), attributes)
                        .checked())
                .toList();
    }
}

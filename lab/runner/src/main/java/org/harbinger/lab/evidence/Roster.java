package org.harbinger.lab.evidence;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntToDoubleFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.harbinger.api.Area;
import org.harbinger.api.AskedSensor;
import org.harbinger.api.Query;
import org.harbinger.api.Rows;

/**
 * Which sensor was registered where and when, going by the writes that the cluster acknowledged. Not thread-safe.
 *
 * <p>Most sensors never change, and lie sorted by latitude so that a scope is a scan of one band. The few that were
 * written to during the run are each tested against their own history.
 */
public final class Roster {
    /** One kind's initial sensors, from south to north. */
    private record Band(int[] sensors, double[] lats, double[] lons, Geometry.Point[] points) {}

    private record Question(String kind, Area area, long fromMillis, long toMillis) {}

    private final Sensors sensors;
    private final Map<String, Band> bands = new HashMap<>();
    private final BitSet written = new BitSet();
    private final Map<String, Map<Integer, List<Write>>> histories = new HashMap<>();
    /** The checker and the scorer ask the same question in turn. */
    private Map<Question, Members> lastScope = Map.of();

    /** When the last restore ended; {@link Write#NEVER} while one runs. */
    private long restoredMillis = Long.MIN_VALUE;

    public Roster(Sensors sensors) {
        this.sensors = sensors;
    }

    public Sensors sensors() {
        return sensors;
    }

    /** Notes a write as it begins, and again when it is acknowledged. A sensor's writes must come in order. */
    public void record(Write write) {
        if (write.action() == Write.Action.UPLOAD_MODEL) {
            return;
        }
        lastScope = Map.of();
        written.set(write.sensor());
        List<Write> history = historiesOf(sensors.kind(write.sensor()))
                .computeIfAbsent(write.sensor(), sensor -> new ArrayList<>(List.of(initial(sensor))));
        Write last = history.getLast();
        if (last.acknowledgedMillis() == Write.NEVER && last.beganMillis() == write.beganMillis()) {
            history.removeLast();
        }
        history.add(write);
    }

    /** A restore may bring back a sensor whose removal began before it ended. Give {@link Write#NEVER} as it begins. */
    public void noteRestore(long endMillis) {
        restoredMillis = endMillis;
        lastScope = Map.of();
    }

    /** The index of each row's sensor, or -1 for an id that the city does not have. */
    public int[] resolve(Rows rows) {
        int[] indexes = new int[rows.size()];
        Arrays.setAll(indexes, row -> sensors.indexOf(rows.idText(), rows.idStart(row), rows.idEnd(row)));
        return indexes;
    }

    /** The scope of a query that ran from {@code fromMillis} to {@code toMillis}. */
    public Members scope(Query query, long fromMillis, long toMillis) {
        if (query.sensors().isEmpty()) {
            return scope(query.kind(), query.area(), fromMillis, toMillis);
        }
        Members members = new Members();
        for (AskedSensor asked : query.sensors()) {
            int sensor = sensors.indexOf(asked.id());
            test(
                    sensor,
                    written.get(sensor) ? historyOf(sensor) : List.of(initial(sensor)),
                    Area.EVERYWHERE,
                    fromMillis,
                    toMillis,
                    members);
        }
        return members;
    }

    /** The same for an area. */
    public Members scope(String kind, Area area, long fromMillis, long toMillis) {
        Question question = new Question(kind, area, fromMillis, toMillis);
        Members known = lastScope.get(question);
        if (known != null) {
            return known;
        }
        Members members = new Members();
        scanUnchanged(bands.computeIfAbsent(kind, this::sortByLatitude), area, members);
        historiesOf(kind).forEach((sensor, history) -> test(sensor, history, area, fromMillis, toMillis, members));
        lastScope = Map.of(question, members);
        return members;
    }

    /** The sensors that have been written to, and that by some time had had a place inside both of two areas. */
    public IntStream onceInBoth(String kind, Area one, Area other, long byMillis) {
        Predicate<Write> inBoth = write -> !write.removes()
                && write.beganMillis() <= byMillis
                && Geometry.metersOutside(one, write.lat(), write.lon()) <= Geometry.EDGE_METERS
                && Geometry.metersOutside(other, write.lat(), write.lon()) <= Geometry.EDGE_METERS;
        return historiesOf(kind).entrySet().stream()
                .filter(history -> history.getValue().stream().anyMatch(inBoth))
                .mapToInt(Map.Entry::getKey);
    }

    /** Whether a write to the sensor was under way at any time from one to the other. */
    public boolean isWrittenTo(int sensor, long fromMillis, long toMillis) {
        return written.get(sensor)
                && visible(historyOf(sensor), fromMillis, toMillis).size() > 1;
    }

    public boolean mayBeOutOfService(int sensor, long fromMillis, long toMillis) {
        return written.get(sensor)
                && visible(historyOf(sensor), fromMillis, toMillis).stream().anyMatch(Write::marksOut);
    }

    public boolean mayBeInService(int sensor, long fromMillis, long toMillis) {
        return !written.get(sensor)
                || !visible(historyOf(sensor), fromMillis, toMillis).stream().allMatch(Write::marksOut);
    }

    private List<Write> historyOf(int sensor) {
        return historiesOf(sensors.kind(sensor)).getOrDefault(sensor, List.of());
    }

    private void scanUnchanged(Band band, Area area, Members members) {
        double south = -90;
        double north = 90;
        double centreLon = 0;
        double reachLon = 180;
        IntToDoubleFunction metersOutside = at -> Geometry.metersOutside(area, band.lats()[at], band.lons()[at]);
        if (area instanceof Area.Circle circle) {
            double reachLat = (circle.radiusMeters() + 1) / Geometry.METERS_PER_DEGREE;
            south = circle.lat() - reachLat;
            north = circle.lat() + reachLat;
            double poleward = Math.abs(circle.lat()) + reachLat;
            Geometry.Point centre = Geometry.Point.at(circle.lat(), circle.lon());
            metersOutside = at -> centre.metersTo(band.points()[at]) - circle.radiusMeters();
            centreLon = circle.lon();
            reachLon = poleward < 89 ? reachLat / Math.cos(Math.toRadians(poleward)) : 180;
        }
        int found = Arrays.binarySearch(band.lats(), south);
        double[] lats = band.lats();
        for (int at = found < 0 ? -found - 1 : found; at < lats.length && lats[at] <= north; at++) {
            double lon = band.lons()[at];
            if (Geometry.degreesApart(lon, centreLon) <= reachLon && !written.get(band.sensors()[at])) {
                double outside = metersOutside.applyAsDouble(at);
                classify(band.sensors()[at], outside, outside, members);
            }
        }
    }

    /** A query may see any write that began before its end, unless a later one was acknowledged before its start. */
    private static List<Write> visible(List<Write> history, long fromMillis, long toMillis) {
        List<Write> visible = new ArrayList<>(1);
        for (Write write : history.reversed()) {
            if (write.beganMillis() <= toMillis) {
                visible.add(write);
            }
            if (write.acknowledgedMillis() < fromMillis) {
                break;
            }
        }
        return visible;
    }

    private void test(int sensor, List<Write> history, Area area, long fromMillis, long toMillis, Members members) {
        double nearest = Double.POSITIVE_INFINITY;
        double farthest = Double.NEGATIVE_INFINITY;
        for (Write write : visible(history, fromMillis, toMillis)) {
            double outside =
                    write.removes() ? Double.POSITIVE_INFINITY : Geometry.metersOutside(area, write.lat(), write.lon());
            nearest = Math.min(nearest, outside);
            farthest = Math.max(farthest, outside);
            if (write.removes() && write.beganMillis() <= restoredMillis && history.indexOf(write) > 0) {
                Write before = history.get(history.indexOf(write) - 1);
                nearest = Math.min(nearest, Geometry.metersOutside(area, before.lat(), before.lon()));
            }
        }
        classify(sensor, nearest, farthest, members);
    }

    private static void classify(int sensor, double nearest, double farthest, Members members) {
        if (farthest < -Geometry.EDGE_METERS) {
            members.addCertain(sensor, farthest);
        } else if (nearest <= Geometry.EDGE_METERS) {
            members.addDoubtful(sensor);
        }
    }

    private Map<Integer, List<Write>> historiesOf(String kind) {
        return histories.computeIfAbsent(kind, _ -> new LinkedHashMap<>());
    }

    private Write initial(int sensor) {
        Write.Action action = sensor < sensors.initialCount() ? Write.Action.PUT : Write.Action.REMOVE;
        return new Write(action, sensor, sensors.lat(sensor), sensors.lon(sensor), -1, Long.MIN_VALUE, Long.MIN_VALUE);
    }

    private Band sortByLatitude(String kind) {
        IntArrayList ofKind = new IntArrayList();
        for (int sensor = 0; sensor < sensors.initialCount(); sensor++) {
            if (sensors.kind(sensor).equals(kind)) {
                ofKind.add(sensor);
            }
        }
        int[] sorted = ofKind.toIntArray();
        IntArrays.unstableSort(sorted, (a, b) -> Double.compare(sensors.lat(a), sensors.lat(b)));
        return new Band(
                sorted,
                Arrays.stream(sorted).mapToDouble(sensors::lat).toArray(),
                Arrays.stream(sorted).mapToDouble(sensors::lon).toArray(),
                Arrays.stream(sorted)
                        .mapToObj(sensor -> Geometry.Point.at(sensors.lat(sensor), sensors.lon(sensor)))
                        .toArray(Geometry.Point[]::new));
    }
}

package org.harbinger.core.forecast.neighbours;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import org.harbinger.core.forecast.model.LearningRules;
import org.harbinger.core.forecast.model.Maths;
import org.harbinger.core.table.SensorTable;

/**
 * Divides a shard into districts with about as many sensors each, by a k-d tree, so they are compact, and small where
 * sensors are dense. None joins a town to sensors that are out of one storm's reach. A district is divided only when one of its sensors is read, so the order in which a replica added
 * them makes no difference. Any thread may look up a slot's district; the rest is the writer's.
 */
final class Districts {
    static final double EARTH_METERS = 6_371_000;
    private static final int AXES = 3;
    /** Along any axis. A town's sudden move says nothing of sensors that are further away. */
    private static final float WIDEST_METERS = 200_000;
    /** Just over the diagonal of such a cube, so a district that has just been drawn has no sensor this far from its centre. */
    private static final float FAR_METERS = 1.75f * WIDEST_METERS;
    /** The same for sensors that are {@link #areScattered scattered}. */
    private static final float WIDEST_SCATTERED_METERS = 2_000_000;
    /** Sensors make a town if enough to confirm a move lie within this share of their district's width. */
    private static final float TOWN_SHARE = 1 / 16f;

    /** A district, or a cut between two areas. */
    sealed interface Area permits District, Cut {}

    private record Cut(int axis, float meters, Area below, Area above) implements Area {}

    private final SensorTable table;
    private final int usualSensors;
    private Area root = new District();
    private List<District> all = districtsOf(root);
    private BitSet setApart = new BitSet();
    private volatile District[] bySlot = {};

    Districts(SensorTable table, int usualSensors) {
        this.table = table;
        this.usualSensors = usualSensors;
    }

    District of(int slot) {
        return bySlot[slot];
    }

    List<District> all() {
        return all;
    }

    void add(int slot) {
        float[] point = pointOf(slot);
        Area area = root;
        while (area instanceof Cut cut) {
            area = point[cut.axis] < cut.meters ? cut.below : cut.above;
        }
        District[] districts = slot < bySlot.length ? bySlot : Arrays.copyOf(bySlot, slot + Math.max(64, slot / 8));
        districts[slot] = (District) area;
        districts[slot].slots.add(slot);
        districts[slot].farSensors += districts[slot].metersTo(point) > FAR_METERS ? 1 : 0;
        districts[slot].knownScattered = false;
        bySlot = districts;
    }

    /** Takes these slots out of their districts, and puts back all other live ones that were. They can still be looked up. */
    void setApart(IntPredicate apart) {
        BitSet before = setApart;
        setApart = new BitSet();
        for (District district : all) {
            district.slots.removeIf((int slot) -> {
                setApart.set(slot, apart.test(slot));
                if (setApart.get(slot)) {
                    noteLeft(slot);
                }
                return setApart.get(slot);
            });
        }
        before.stream().forEach(slot -> {
            if (apart.test(slot)) {
                setApart.set(slot);
            } else {
                add(slot);
            }
        });
    }

    void remove(int slot) {
        if (setApart.get(slot)) {
            setApart.clear(slot);
            return;
        }
        IntArrayList slots = of(slot).slots;
        slots.removeInt(slots.lastIndexOf(slot));
        noteLeft(slot);
    }

    private void noteLeft(int slot) {
        of(slot).knownScattered = false;
        of(slot).farSensors -= of(slot).metersTo(pointOf(slot)) > FAR_METERS ? 1 : 0;
    }

    /** The district of a sensor that has just been read, drawn again first if it has grown by half, or too wide. */
    District drawn(int slot, LearningRules rules) {
        District whole = of(slot);
        if (whole.slots.size() > whole.drawnSensors * 3 / 2 || (rules.boundsDistricts() && isTooWide(whole))) {
            plant(replace(root, whole, divide(whole, pointsOf(whole), rules)), whole.slots);
        }
        return of(slot);
    }

    /** For districts from a format that lacks their spacing. */
    void measureSpacing() {
        all.forEach(district -> district.measureSpacing(pointsOf(district)));
    }

    private boolean isTooWide(District district) {
        if (district.farSensors == 0 || district.knownScattered) {
            return false;
        }
        district.knownScattered = areScattered(pointsOf(district));
        return !district.knownScattered;
    }

    private List<float[]> pointsOf(District district) {
        return district.slots.intStream().mapToObj(this::pointOf).toList();
    }

    /**
     * Whether sensors lie thinly over one region, with no town among them. Parts of the region would have too few
     * to confirm a wide move, and its {@link Corroboration} keeps a narrow one in its place.
     */
    private boolean areScattered(List<float[]> points) {
        float[] sorted = sortedAlong(widestAxis(points), points);
        float widthMeters = sorted[sorted.length - 1] - sorted[0];
        if (sorted.length > usualSensors || widthMeters > WIDEST_SCATTERED_METERS) {
            return false;
        }
        for (float[] point : points) {
            int near = 0;
            for (float[] other : points) {
                near += metersBetween(point, other) <= TOWN_SHARE * widthMeters ? 1 : 0;
            }
            if (near >= ShiftResponse.CONFIRMATIONS) {
                return false;
            }
        }
        return widthMeters > WIDEST_METERS;
    }

    static float metersBetween(float[] one, float[] other) {
        float sum = 0;
        for (int axis = 0; axis < AXES; axis++) {
            sum += Maths.square(one[axis] - other[axis]);
        }
        return Maths.sqrt(sum);
    }

    private static float[] sortedAlong(int axis, List<float[]> points) {
        float[] sorted = new float[points.size()];
        for (int i = 0; i < sorted.length; i++) {
            sorted[i] = points.get(i)[axis];
        }
        Arrays.sort(sorted);
        return sorted;
    }

    private void plant(Area newRoot, IntArrayList slots) {
        root = newRoot;
        all = districtsOf(root);
        slots.forEach(this::add);
    }

    /** It runs on the shard's loop, for the whole shard after a bulk load, so it avoids streams. */
    private Area divide(District whole, List<float[]> points, LearningRules rules) {
        int parts = Math.ceilDiv(points.size(), usualSensors);
        int axis = widestAxis(points);
        float[] sorted = sortedAlong(axis, points);
        float meters = sorted[(int) ((long) sorted.length * (parts / 2) / parts)];
        if (meters == sorted[0]
                && rules.boundsDistricts()
                && sorted[sorted.length - 1] - sorted[0] > WIDEST_METERS
                && !areScattered(points)) {
            meters = (sorted[0] + sorted[sorted.length - 1]) / 2;
        }
        if (meters == sorted[0]) {
            return whole.part(points);
        }
        List<float[]> below = new ArrayList<>();
        List<float[]> above = new ArrayList<>();
        for (float[] point : points) {
            (point[axis] < meters ? below : above).add(point);
        }
        return new Cut(axis, meters, divide(whole, below, rules), divide(whole, above, rules));
    }

    private static int widestAxis(List<float[]> points) {
        int widest = 0;
        double widestMeters = 0;
        for (int axis = 0; axis < AXES; axis++) {
            double least = Double.POSITIVE_INFINITY;
            double most = Double.NEGATIVE_INFINITY;
            for (float[] point : points) {
                least = Math.min(least, point[axis]);
                most = Math.max(most, point[axis]);
            }
            if (most - least > widestMeters) {
                widest = axis;
                widestMeters = most - least;
            }
        }
        return widest;
    }

    private static Area replace(Area area, District old, Area with) {
        return switch (area) {
            case District district -> district == old ? with : district;
            case Cut cut -> new Cut(cut.axis, cut.meters, replace(cut.below, old, with), replace(cut.above, old, with));
        };
    }

    private static List<District> districtsOf(Area area) {
        return switch (area) {
            case District district -> List.of(district);
            case Cut cut -> {
                List<District> both = new ArrayList<>(districtsOf(cut.below));
                both.addAll(districtsOf(cut.above));
                yield both;
            }
        };
    }

    private float[] pointOf(int slot) {
        return pointAt(table.lat(slot), table.lon(slot));
    }

    /** In metres from the middle of the Earth. */
    static float[] pointAt(double latDegrees, double lonDegrees) {
        double lat = Math.toRadians(latDegrees);
        double lon = Math.toRadians(lonDegrees);
        double fromAxis = EARTH_METERS * StrictMath.cos(lat);
        return new float[] {
            (float) (fromAxis * StrictMath.cos(lon)),
            (float) (fromAxis * StrictMath.sin(lon)),
            (float) (EARTH_METERS * StrictMath.sin(lat))
        };
    }

    int bytes() {
        return all.stream()
                .mapToInt(district -> district.bytes() + 2 + Float.BYTES)
                .sum();
    }

    void write(ByteBuffer out) {
        write(root, out);
    }

    private static void write(Area area, ByteBuffer out) {
        switch (area) {
            case District district -> district.write(out.put((byte) AXES));
            case Cut cut -> {
                write(cut.below, out.put((byte) cut.axis).putFloat(cut.meters));
                write(cut.above, out);
            }
        }
    }

    void read(ByteBuffer in) {
        IntArrayList slots = new IntArrayList();
        all.forEach(district -> slots.addAll(district.slots));
        plant(readArea(in), slots);
    }

    private static Area readArea(ByteBuffer in) {
        int axis = in.get();
        return axis == AXES ? District.read(in) : new Cut(axis, in.getFloat(), readArea(in), readArea(in));
    }
}

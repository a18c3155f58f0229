package org.harbinger.core.forecast.neighbours;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.harbinger.core.forecast.model.Maths;
import org.harbinger.core.forecast.model.Track;

/**
 * Which sensors have confirmed the turns of a {@link ChangepointHypothesis} by readings of their own, and where they stand. A turn is
 * confirmed at a place once {@link #ENOUGH} different sensors near it have made that turn or a later one. Immutable, and it never
 * changes what a hypothesis learns.
 */
final class Corroboration {
    static final Corroboration NONE = new Corroboration(new Voucher[0]);

    /** Sensors that are this near to each other are in one town. */
    static final float TOWN_METERS = 10_000;

    private static final int ENOUGH = 3;
    /** A town needs only {@link #ENOUGH}, so only a wide district has this many. */
    private static final int MOST = 96;
    /** Sensors that are this near to each other confirm a turn for much the same places. */
    private static final float SAME_PLACE_METERS = TOWN_METERS / 4;

    private static final Comparator<Voucher> FURTHEST_FIRST = Comparator.comparingLong(Voucher::throughMillis)
            .thenComparingLong(Voucher::readMillis)
            .reversed();

    private static final float METERS_PER_DEGREE = (float) Math.toRadians(Districts.EARTH_METERS);

    /** @param eastShrink a degree of longitude over one of latitude, about here */
    record Place(float lat, float lon, float eastShrink) {
        private boolean isWithin(float meters, Voucher other) {
            return isWithin(meters, other.lat, other.lon);
        }

        boolean isWithin(float meters, float otherLat, float otherLon) {
            float around = Math.abs(lon - otherLon);
            float east = eastShrink * Math.min(around, 360 - around);
            return Maths.square(lat - otherLat) + east * east <= Maths.square(meters / METERS_PER_DEGREE);
        }
    }

    /**
     * A sensor that has made the turns up to {@code throughMillis}, as its reading at {@code readMillis} showed.
     *
     * @param sensor the hash of its id, since replicas give it different slots
     */
    record Voucher(int sensor, float lat, float lon, long throughMillis, long readMillis) {
        private static final int BYTES = Integer.BYTES + 2 * Float.BYTES + 2 * Long.BYTES;
        private static final Voucher NOBODY = new Voucher(0, 0, 0, Track.NEVER, Track.NEVER);

        private Voucher atMost(long millis) {
            return throughMillis <= millis ? this : new Voucher(sensor, lat, lon, millis, readMillis);
        }
    }

    /** Those that have gone along furthest come first. */
    private final Voucher[] vouchers;

    private Corroboration(Voucher[] vouchers) {
        this.vouchers = vouchers;
    }

    /** For turns that are known to be confirmed at a place, but not by which sensors. */
    static Corroboration assumed(Place place, long throughMillis, long readMillis) {
        return new Corroboration(IntStream.range(0, ENOUGH)
                .mapToObj(sensor -> new Voucher(sensor, place.lat, place.lon, throughMillis, readMillis))
                .toArray(Voucher[]::new));
    }

    /** The last of the sensors that are needed within some distance of a place. It says how much is confirmed there. */
    Voucher at(Place place, float meters) {
        int near = 0;
        for (Voucher voucher : vouchers) {
            if (place.isWithin(meters, voucher) && ++near == ENOUGH) {
                return voucher;
            }
        }
        return Voucher.NOBODY;
    }

    boolean hasEnoughAnywhere(long turnMillis) {
        return vouchers.length >= ENOUGH && vouchers[ENOUGH - 1].throughMillis >= turnMillis;
    }

    /** Whether it would add anything that a sensor at a place has just been seen to make one of a hypothesis's turns. */
    boolean lacks(Place place, ChangepointHypothesis hypothesis, long turnMillis) {
        Voucher known = at(place, SAME_PLACE_METERS);
        return turnMillis != Track.NEVER
                && (known.throughMillis < turnMillis || hypothesis.slopesAfter(known.readMillis));
    }

    /** Adds a sensor that has made a turn, in the place of one beside it that is no longer needed. */
    Corroboration with(int sensor, Place place, long turnMillis, long readMillis) {
        List<Voucher> all = new ArrayList<>(Arrays.asList(vouchers));
        all.addFirst(new Voucher(sensor, place.lat, place.lon, turnMillis, readMillis));
        all.sort(FURTHEST_FIRST);
        int near = 0;
        int same = 0;
        int spare = all.size() > MOST ? MOST : -1;
        for (int i = 0; i < all.size() && same < 2; i++) {
            same += all.get(i).sensor == sensor ? 1 : 0;
            spare = same == 2 || (place.isWithin(SAME_PLACE_METERS, all.get(i)) && ++near > ENOUGH) ? i : spare;
        }
        if (spare >= 0) {
            all.remove(spare);
        }
        return new Corroboration(all.toArray(Voucher[]::new));
    }

    /** What is left for a hypothesis that gives a new account of the time from a moment on. */
    Corroboration before(long millis) {
        return vouchers.length == 0 || vouchers[0].throughMillis < millis
                ? this
                : new Corroboration(Arrays.stream(vouchers)
                        .map(voucher -> voucher.atMost(millis - 1))
                        .sorted(FURTHEST_FIRST)
                        .toArray(Voucher[]::new));
    }

    int bytes() {
        return 1 + vouchers.length * Voucher.BYTES;
    }

    void write(ByteBuffer out) {
        out.put((byte) vouchers.length);
        for (Voucher voucher : vouchers) {
            out.putInt(voucher.sensor)
                    .putFloat(voucher.lat)
                    .putFloat(voucher.lon)
                    .putLong(voucher.throughMillis)
                    .putLong(voucher.readMillis);
        }
    }

    static Corroboration read(ByteBuffer in) {
        Voucher[] vouchers = new Voucher[in.get()];
        Arrays.setAll(
                vouchers, _ -> new Voucher(in.getInt(), in.getFloat(), in.getFloat(), in.getLong(), in.getLong()));
        return new Corroboration(vouchers);
    }
}

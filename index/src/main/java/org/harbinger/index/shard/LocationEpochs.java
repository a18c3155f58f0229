package org.harbinger.index.shard;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import org.harbinger.api.Area;
import org.harbinger.core.geo.Shape;
import org.harbinger.core.search.EvidenceAge;
import org.harbinger.index.shard.wire.Carried;
import org.harbinger.index.shard.wire.LocationEpoch;
import org.harbinger.index.shard.wire.Point;

/**
 * The {@link LocationEpoch} of each slot whose sensor has ever moved. It is kept apart from the reading, so it outlasts whatever makes
 * a shard forget that. For one thread.
 */
public final class LocationEpochs {
    /** A place that changes by less was only measured again. */
    private static final double SAME_PLACE_METERS = 10;

    /** After this many places with no reading, the next counts as a move. */
    private static final int MOST_VISITED = 16;

    private static final long STAY_BYTES = 130;
    private static final long POINT_BYTES = 48;
    private static final LocationEpoch NEVER_MOVED = LocationEpoch.getDefaultInstance();

    private final Int2ObjectMap<LocationEpoch> bySlot;
    private long visitedPoints;

    LocationEpochs() {
        this(new Int2ObjectOpenHashMap<>());
    }

    private LocationEpochs(Int2ObjectMap<LocationEpoch> bySlot) {
        this.bySlot = bySlot;
    }

    /** The time up to which a sensor's samples are no evidence, or 0. */
    public static long sinceMillis(Carried carried) {
        return Math.max(carried.getStay().getSinceMs(), carried.getMovedAtMs());
    }

    /** The stay as it is held, with any date of a move that is kept beside it. */
    public static LocationEpoch stayOf(Carried carried) {
        return carried.getStay().toBuilder().setSinceMs(sinceMillis(carried)).build();
    }

    /**
     * Starts a tombstone, with what tells whether the id's next life is somewhere else, which readings are older than its last, and
     * whether its device may hold an arm.
     */
    public static Carried.Builder leftBy(Carried carried) {
        Carried.Builder left = Carried.newBuilder().setKind(carried.getKind()).setReadCap(carried.getReadCap());
        if (carried.hasReporting()) {
            left.setReporting(carried.getReporting().toBuilder().clearArm());
        }
        if (carried.hasPlace()) {
            left.setPlace(carried.getPlace());
        }
        // A history is deleted with its sensor. Its end stays only in place of what the sensor itself said before.
        if (carried.hasNewest()
                && NewestObservation.of(carried.getNewest()).source() != Observation.Source.ONLY_HISTORY) {
            left.setNewest(carried.getNewest());
            if (carried.getPushed().getLastMs() != 0) {
                left.getPushedBuilder()
                        .setLastMs(carried.getPushed().getLastMs())
                        .setAsOfMs(carried.getPushed().getAsOfMs())
                        .addAllLatest(carried.getPushed().getLatestList())
                        .setUntilMs(carried.getPushed().getUntilMs())
                        .setSecondTaken(carried.getPushed().getSecondTaken());
            }
        }
        if (!left.hasPushed() && Restatements.isStated(carried.getPushed().getAsOfMs())) {
            left.getPushedBuilder().setAsOfMs(-Math.abs(carried.getPushed().getAsOfMs()));
        }
        LocationEpoch stay = current(carried);
        return stay.equals(NEVER_MOVED) ? left : left.setStay(stay);
    }

    /** Whether what a sensor has said still holds at {@code place}. */
    public static boolean isSamePlace(Carried carried, Point place) {
        return isNear(carried.getPlace(), place) && !strays(carried, place);
    }

    static boolean isNear(Point one, Point other) {
        return samePlaceAs(one.getLat(), one.getLon()).contains(other.getLat(), other.getLon());
    }

    /** Whether small moves, with one more to {@code place}, add up to a large one. A sample may be from any place on the way. */
    static boolean strays(Carried carried, Point place) {
        LocationEpoch stay = current(carried);
        boolean tooMany = stay.getVisitedCount() >= MOST_VISITED && !place.equals(carried.getPlace());
        return (stay.hasStart() && !isNear(stay.getStart(), place))
                || tooMany
                || stay.getVisitedList().stream().anyMatch(visited -> !isNear(visited, place));
    }

    /** A reading from after the last small move was taken at the present place, so the next are measured from there. */
    private static LocationEpoch current(Carried carried) {
        LocationEpoch stay = carried.getStay();
        return stay.hasStart() && carried.getReading().getTakenAtMs() > stay.getNudgedAtMs()
                ? since(stay.getNudgedAtMs())
                : stay.toBuilder().setSinceMs(sinceMillis(carried)).build();
    }

    public static LocationEpoch since(long millis) {
        return LocationEpoch.newBuilder().setSinceMs(millis).build();
    }

    /** Notes that a sensor was put at {@code place}, which may still count as the {@code same} as the one that it carried. */
    void placed(int slot, Carried carried, Point place, boolean same, long atMillis, boolean saferRules) {
        if (!same) {
            set(slot, since(atMillis));
        } else if (!place.equals(carried.getPlace())) {
            LocationEpoch stay = current(carried);
            Point start = stay.hasStart() ? stay.getStart() : carried.getPlace();
            LocationEpoch.Builder next = stay.toBuilder().setStart(start).setNudgedAtMs(atMillis);
            if (saferRules
                    && !start.equals(carried.getPlace())
                    && !stay.getVisitedList().contains(carried.getPlace())) {
                next.addVisited(carried.getPlace());
            }
            set(slot, next.build());
        }
    }

    /** A move that is dated in the future, by a clock that has since been set back, was no later than now. */
    public void correct(int slot, long nowMillis) {
        LocationEpoch stay = get(slot);
        if (Math.max(stay.getSinceMs(), stay.getNudgedAtMs()) > nowMillis + EvidenceAge.SKEW_MILLIS) {
            set(
                    slot,
                    stay.toBuilder()
                            .setSinceMs(Math.min(stay.getSinceMs(), nowMillis))
                            .setNudgedAtMs(Math.min(stay.getNudgedAtMs(), nowMillis))
                            .build());
        }
    }

    LocationEpoch get(int slot) {
        return bySlot.getOrDefault(slot, NEVER_MOVED);
    }

    boolean has(int slot) {
        return bySlot.containsKey(slot);
    }

    /** Whether a sample of that date is from before the sensor came to its place. */
    public boolean rulesOut(int slot, long takenMillis) {
        return has(slot) && takenMillis <= get(slot).getSinceMs();
    }

    void set(int slot, LocationEpoch stay) {
        if (stay.equals(NEVER_MOVED)) {
            forget(slot);
        } else {
            visitedPoints += stay.getVisitedCount() - get(slot).getVisitedCount();
            bySlot.put(slot, stay);
        }
    }

    void forget(int slot) {
        visitedPoints -= get(slot).getVisitedCount();
        bySlot.remove(slot);
    }

    /** A copy that later changes to this do not touch. */
    LocationEpochs copy() {
        return new LocationEpochs(new Int2ObjectOpenHashMap<>(bySlot));
    }

    long heapBytes() {
        return bySlot.size() * STAY_BYTES + visitedPoints * POINT_BYTES;
    }

    /** Where a reading that was taken at a place is evidence. */
    public static Shape samePlaceAs(double lat, double lon) {
        return Shape.of(new Area.Circle(lat, lon, SAME_PLACE_METERS));
    }
}

package org.harbinger.core.forecast;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A shift in one district, suspected or confirmed: a front brings it, and a later one may take it away again.
 *
 * @param direction {@link Profile#UP} or {@link Profile#DOWN}
 */
record Storm(int direction, Front arrival, Front departure) {
    static final int BYTES = 1 + 2 * Front.BYTES;

    /** This storm taken as the new normal, with no departure. */
    Storm lasting() {
        return new Storm(direction, arrival, Front.NONE);
    }

    /** Whether two readings lie on either side of the arrival, with no sign yet of a departure. */
    boolean arrivedBetween(long earlierMillis, long laterMillis) {
        return arrival.chance() > 0.9f && earlierMillis < arrival.earliestMillis() && isOn(laterMillis);
    }

    /** Whether a moment is surely after the arrival and surely before the departure. */
    boolean isOn(long timeMillis) {
        return timeMillis > arrival.latestMillis()
                && (departure.chance() < 0.1f || timeMillis < departure.earliestMillis());
    }

    /** Whether a moment is surely after the departure. */
    boolean isGone(long timeMillis) {
        return departure.chance() > 0.9f && timeMillis > departure.latestMillis();
    }

    static void write(ByteBuffer out, @Nullable Storm storm) {
        out.put((byte) (storm == null ? -1 : storm.direction));
        if (storm != null) {
            storm.arrival.write(out);
            storm.departure.write(out);
        }
    }

    static @Nullable Storm read(ByteBuffer in) {
        int direction = in.get();
        return direction < 0 ? null : new Storm(direction, Front.read(in), Front.read(in));
    }
}

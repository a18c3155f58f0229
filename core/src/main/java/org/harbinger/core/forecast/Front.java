package org.harbinger.core.forecast;

import java.nio.ByteBuffer;

/**
 * What is believed about the moment at which a district's values shifted together.
 *
 * @param chance that it has happened at all
 * @param middleMillis if so it was about then, give or take {@code slackMillis}
 * @param confirmed whether it is near certain, and on the district's own evidence rather than its neighbours' alone
 */
record Front(float chance, long middleMillis, int slackMillis, boolean confirmed) {
    static final Front NONE = new Front(0, 0, 0, false);
    static final int BYTES = Float.BYTES + Long.BYTES + Integer.BYTES + 1;

    long earliestMillis() {
        return middleMillis - slackMillis;
    }

    long latestMillis() {
        return middleMillis + slackMillis;
    }

    /** This front, at the time of another estimate. */
    Front timedAs(Front other) {
        return new Front(chance, other.middleMillis, other.slackMillis, confirmed);
    }

    void write(ByteBuffer out) {
        out.putFloat(chance).putLong(middleMillis).putInt(slackMillis).put((byte) (confirmed ? 1 : 0));
    }

    static Front read(ByteBuffer in) {
        return new Front(in.getFloat(), in.getLong(), in.getInt(), in.get() != 0);
    }
}

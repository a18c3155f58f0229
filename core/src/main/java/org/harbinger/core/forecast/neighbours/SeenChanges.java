package org.harbinger.core.forecast.neighbours;

import java.nio.ByteBuffer;
import org.harbinger.core.forecast.neighbours.Corroboration.Place;

/**
 * The sensors of a district that have most lately been seen to rise with it, and to fall, and between which of their readings. Any
 * reading can revise a hypothesis, also one from another town, but none revises this. Immutable, and not for two states. It keeps
 * the moment at which each change began where a {@link Corroboration} otherwise keeps a turn.
 */
record SeenChanges(boolean recorded, Corroboration rises, Corroboration falls) {
    /** For a district that has had no reading by rules that record this. It says nothing either way. */
    static final SeenChanges UNRECORDED = new SeenChanges(false, Corroboration.NONE, Corroboration.NONE);

    static final SeenChanges NONE = new SeenChanges(true, Corroboration.NONE, Corroboration.NONE);

    /** Adds a sensor that has gone one way between two of its readings. */
    SeenChanges with(int sensor, Place place, boolean up, long fromMillis, long toMillis) {
        Corroboration added = (up ? rises : falls).with(sensor, place, fromMillis, toMillis);
        return up ? new SeenChanges(true, added, falls) : new SeenChanges(true, rises, added);
    }

    /** Whether enough sensors near a place have gone one way, each from a reading that was no earlier than a moment. */
    boolean haveGoneSince(long millis, boolean up, Place place, float meters) {
        return (up ? rises : falls).at(place, meters).throughMillis() >= millis;
    }

    /** The same, for changes that may have begun earlier but were seen only after the moment. */
    boolean wereSeenAfter(long millis, boolean up, Place place, float meters) {
        return (up ? rises : falls).at(place, meters).readMillis() > millis;
    }

    int bytes() {
        return 1 + rises.bytes() + falls.bytes();
    }

    void write(ByteBuffer out) {
        rises.write(out.put((byte) (recorded ? 1 : 0)));
        falls.write(out);
    }

    static SeenChanges read(ByteBuffer in) {
        return new SeenChanges(in.get() != 0, Corroboration.read(in), Corroboration.read(in));
    }
}

package org.harbinger.gateway.mqtt;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives each LoRaWAN uplink its place among its device's, by its frame count and its times. Thread-safe.
 *
 * <p>If a radio gateway's time is far before the network server's, that gateway's clock is slow, or it has held the uplink back. The two
 * look alike, so the later time cannot be used. But an uplink is no older than the one that its device sent before it, and no newer than
 * the one after.
 */
final class Uplinks {
    private static final Logger LOG = LoggerFactory.getLogger(Uplinks.class);

    /** About 40 MB. */
    private static final int MOST_DEVICES = 200_000;

    private static final long USUAL_DELAY_MILLIS = 5_000;

    /** A device listens for this long after each uplink. */
    private static final long SHORTEST_FRAME_MILLIS = 2_000;

    /** A lower count that comes later than this may as well be from a device that has restarted with a count that it had saved. */
    private static final long LONGEST_OVERTAKING_MILLIS = 60_000;

    /** Devices begin with 0 or with 1. */
    private static final long HIGHEST_FIRST_FRAME = 1;

    /**
     * @param heardMillis the earliest of its times
     * @param receivedMillis the network server's time, or 0 if the message has only one
     * @param frame the device's count of its uplinks since it joined at {@code address}, or 0
     */
    record Uplink(long heardMillis, long receivedMillis, String address, long frame) {
        private long arrivedMillis() {
            return Math.max(heardMillis, receivedMillis);
        }

        private boolean continues(Uplink last) {
            return address.equals(last.address) && frame >= last.frame;
        }

        private boolean mayHaveBegunAgainAfter(Uplink last) {
            return frame <= (arrivedMillis() - last.heardMillis) / SHORTEST_FRAME_MILLIS;
        }
    }

    enum Order {
        /** Nothing shows that the device has sent a later one. */
        MAY_BE_NEWEST,
        /** Its time is before the newest one's, as its count is. */
        OVERTAKEN,
        /** Its count is surely an old one, and its time is not. So nothing says where among the older ones it belongs. */
        UNDATED,
        /** Its time says that it is the newest, and its count says that it is not. */
        UNSURE
    }

    /**
     * @param dateMillis the earliest time at which it can have been sent
     * @param missedBefore how many of the device's uplinks just before it have not come
     */
    record Place(long dateMillis, Order order, long missedBefore) {}

    /** After an uplink with an unsure place, those up to the highest count before it may be from the same backlog until that time. */
    private record Device(Uplink newest, long highestFrame, long unsureUntilMillis) {}

    private final SequencedMap<String, Device> devices = new LinkedHashMap<>();
    private final FrameLoss loss = new FrameLoss();
    private long late;

    /** Call it for every uplink, whether or not it has a measurement. */
    synchronized Place place(String device, Uplink uplink) {
        if (uplink.arrivedMillis() - uplink.heardMillis > USUAL_DELAY_MILLIS && Long.bitCount(++late) == 1) {
            LOG.warn(
                    "{} uplinks so far have a radio gateway's time long before the network server's, the last by {} s; check the radio gateways' clocks",
                    late,
                    (uplink.arrivedMillis() - uplink.heardMillis) / 1000);
        }
        Device known = devices.get(device);
        Uplink last = known == null ? null : known.newest;
        Place place = placeAfter(last, uplink);
        long highestFrame = uplink.frame;
        long unsureUntilMillis = 0;
        if (known != null && uplink.frame <= known.highestFrame && uplink.arrivedMillis() <= known.unsureUntilMillis) {
            place = place.dateMillis > known.newest.heardMillis ? new Place(place.dateMillis, Order.UNSURE, 0) : place;
            highestFrame = known.highestFrame;
            unsureUntilMillis = known.unsureUntilMillis;
        } else if (known != null && place.order == Order.UNSURE) {
            highestFrame = known.newest.frame;
            unsureUntilMillis = uplink.arrivedMillis() + LONGEST_OVERTAKING_MILLIS;
        }
        if (place.order != Order.UNDATED && (last == null || place.dateMillis > last.heardMillis)) {
            Uplink dated = new Uplink(place.dateMillis, uplink.arrivedMillis(), uplink.address, uplink.frame);
            devices.putLast(device, new Device(dated, highestFrame, unsureUntilMillis));
            if (last != null && uplink.continues(last) && uplink.frame > last.frame) {
                loss.note(place.missedBefore);
            }
        }
        if (devices.size() > MOST_DEVICES) {
            devices.pollFirstEntry();
        }
        return place;
    }

    synchronized double lostShare() {
        return loss.share();
    }

    private static Place placeAfter(@Nullable Uplink last, Uplink uplink) {
        if (last == null) {
            return new Place(uplink.heardMillis, Order.MAY_BE_NEWEST, 0);
        }
        if (uplink.continues(last)) {
            // Without a higher count, one that the network server had no later is a repeat, or an earlier one.
            long floorMillis = uplink.frame > last.frame || uplink.arrivedMillis() > last.arrivedMillis()
                    ? last.heardMillis + 1
                    : uplink.arrivedMillis() == last.arrivedMillis() ? last.heardMillis : 0;
            long missed = Math.max(0, uplink.frame - last.frame - 1);
            boolean isReplayed = uplink.arrivedMillis() < last.arrivedMillis() - LONGEST_OVERTAKING_MILLIS;
            return isReplayed
                    ? new Place(uplink.heardMillis, Order.OVERTAKEN, 0)
                    : new Place(Math.max(uplink.heardMillis, floorMillis), Order.MAY_BE_NEWEST, missed);
        }
        boolean mayHaveBegunAgain = uplink.mayHaveBegunAgainAfter(last);
        if (uplink.heardMillis <= last.heardMillis) {
            return new Place(uplink.heardMillis, mayHaveBegunAgain ? Order.MAY_BE_NEWEST : Order.OVERTAKEN, 0);
        }
        boolean hasJoined = !uplink.address.equals(last.address);
        boolean isPrompt = uplink.arrivedMillis() - last.arrivedMillis() <= LONGEST_OVERTAKING_MILLIS;
        boolean isFirst = uplink.frame <= HIGHEST_FIRST_FRAME;
        if (hasJoined ? isFirst || mayHaveBegunAgain : isFirst && (!isPrompt || last.frame > uplink.frame + 2)) {
            return new Place(uplink.heardMillis, Order.MAY_BE_NEWEST, isFirst ? 0 : uplink.frame - HIGHEST_FIRST_FRAME);
        }
        return new Place(uplink.heardMillis, isPrompt && !mayHaveBegunAgain ? Order.UNDATED : Order.UNSURE, 0);
    }
}

package org.harbinger.gateway;

/**
 * Judges whether the time in one device's reply shows that it measured on request. Thread-safe.
 *
 * <p>If its clock is ahead, a stored sample of just that age has a time between the request and the reply. A device that
 * measures on request always has, so one such time after a stray one is taken for chance.
 */
final class DeviceClock {
    private static final long AHEAD_MILLIS = 1_000;
    private static final long BEHIND_MILLIS = 5_000;

    private boolean strayed;

    /** Takes in what the device says that the time is now. Call it before {@link #showsRequest} for the same reply. */
    synchronized void noteDate(long dateMillis, long receivedMillis) {
        strayed |= dateMillis > receivedMillis;
    }

    synchronized boolean showsRequest(long takenMillis, long sentMillis, long receivedMillis) {
        if (takenMillis < sentMillis || takenMillis > receivedMillis) {
            strayed |= takenMillis < sentMillis - BEHIND_MILLIS || takenMillis > receivedMillis + AHEAD_MILLIS;
            return false;
        }
        boolean byChance = strayed;
        strayed = false;
        return !byChance;
    }
}

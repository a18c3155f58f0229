package org.harbinger.core.forecast;

/**
 * When a {@link Sketch} applies. Its times lie 0, 1, 2, 4 and so on steps after its start, and a chance runs straight between them.
 *
 * @param stepSeconds at most 255
 * @param lifeSeconds for how long after its start it may be used; at most 255
 */
record Timing(long startMillis, int stepSeconds, int lifeSeconds) {
    long millisAt(int time) {
        return startMillis + 1000L * stepSeconds * ((1 << time) >> 1);
    }

    boolean covers(long nowMillis) {
        return nowMillis >= startMillis && nowMillis < startMillis + 1000L * lifeSeconds;
    }

    Timing endingWithin(int seconds, long nowMillis) {
        return lasting((int) Math.min(lifeSeconds, (nowMillis - startMillis) / 1000 + seconds));
    }

    Timing lasting(int seconds) {
        return new Timing(startMillis, stepSeconds, seconds);
    }
}

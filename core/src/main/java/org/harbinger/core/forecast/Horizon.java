package org.harbinger.core.forecast;

import java.util.List;
import org.harbinger.core.search.ForecastTime;

/** The leads, from one up to another, that one {@link ChanceCache} serves. A cached line spans them all, for as long as it lives. */
record Horizon(int fromSeconds, int toSeconds) {
    static final Horizon PRESENT = new Horizon(0, 0);

    /** A forecast bends less the further ahead it is, so each is twice as wide as the last. */
    static final List<Horizon> LATER = List.of(
            new Horizon(0, 120),
            new Horizon(120, 240),
            new Horizon(240, 480),
            new Horizon(480, 960),
            new Horizon(960, 1920),
            new Horizon(1920, 3840));

    boolean isPresent() {
        return toSeconds == 0;
    }

    int widthSeconds() {
        return toSeconds - fromSeconds;
    }

    boolean reaches(ForecastTime time) {
        return time.atMillis() - time.nowMillis() <= 1000L * toSeconds;
    }

    /** How many seconds along a line that was made this second the time asked about lies. */
    int offsetSeconds(ForecastTime time) {
        long leadSeconds = Math.floorDiv(time.atMillis(), 1000) - Math.floorDiv(time.nowMillis(), 1000);
        return isPresent() ? 0 : (int) leadSeconds - fromSeconds;
    }
}

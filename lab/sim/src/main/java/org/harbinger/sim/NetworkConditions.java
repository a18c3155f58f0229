package org.harbinger.sim;

import java.time.Duration;

/**
 * How the network treats the frames that a machine sends.
 *
 * @param delay the least time in flight
 * @param jitter the most that is added to it at random
 * @param loss the share of frames lost
 * @param duplication the share of frames that arrive twice
 * @param reordering the share of frames held back while later ones pass
 * @param holdBack the longest that a duplicate or a reordered frame is held back
 */
public record NetworkConditions(
        Duration delay, Duration jitter, double loss, double duplication, double reordering, Duration holdBack) {
    /** One data centre on a good day. */
    public static final NetworkConditions CALM =
            new NetworkConditions(Duration.ofNanos(100_000), Duration.ofNanos(100_000), 0, 0, 0, Duration.ZERO);
}

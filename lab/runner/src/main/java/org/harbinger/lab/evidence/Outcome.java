package org.harbinger.lab.evidence;

/**
 * How one request fared, without its rows. There is one for every request, sampled or not.
 *
 * @param latencyMicros from the planned send to the last byte; for several pages, the slowest of them
 * @param large whether more than 5,000 sensors were in scope
 * @param complete whether every page that came called itself complete
 */
public record Outcome(
        long plannedMillis,
        long endedMillis,
        int waitMillis,
        int latencyMicros,
        boolean large,
        boolean failed,
        boolean complete) {
    public static final int LARGE_SCOPE = 5000;

    public boolean isWhole() {
        return !failed && complete;
    }
}

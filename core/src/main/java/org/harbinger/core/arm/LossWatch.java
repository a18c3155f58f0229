package org.harbinger.core.arm;

import java.util.HashMap;
import java.util.Map;

/**
 * Notices when a gateway's sensors have lost their arms together, as after a power cut. Writer thread only.
 *
 * <p>A lone loss shows only in a read, and finding it would cost the reads that arms save. A shared one shows in the reads
 * that are made anyway: they keep finding crossings that nobody reported. This is a cumulative sum of their evidence.
 */
public final class LossWatch {
    /** A log likelihood ratio of about ten million to one, since a false alarm has every sensor read. */
    private static final double ALARM = 16;

    private record Suspicion(double evidence, long sinceMillis) {}

    private final Map<String, Suspicion> byGateway = new HashMap<>();

    /** {@code evidence} is the log of how much likelier a reading was with its sensor's arm lost than with it held. */
    public void note(String gateway, double evidence, long atMillis) {
        byGateway.compute(gateway, (_, old) -> {
            double sum = evidence + (old == null ? 0 : old.evidence);
            return sum > 0 ? new Suspicion(sum, old == null ? atMillis : old.sinceMillis) : null;
        });
    }

    /** A time by which the arms behind a gateway had been lost, or 0. */
    public long lostByMillis(String gateway) {
        Suspicion suspicion = byGateway.get(gateway);
        return suspicion != null && suspicion.evidence >= ALARM ? suspicion.sinceMillis : 0;
    }

    public void forget(String gateway) {
        byGateway.remove(gateway);
    }
}

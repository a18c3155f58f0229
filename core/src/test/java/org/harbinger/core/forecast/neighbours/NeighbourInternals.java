package org.harbinger.core.forecast.neighbours;

/** What the tests of other packages need, and the product's do not. */
public final class NeighbourInternals {
    private NeighbourInternals() {}

    /** What {@link Neighbours#writeEvidence} writes for one calm district. */
    public static int calmEvidenceBytes() {
        return SizeEffect.BYTES + new District().evidenceBytes();
    }
}

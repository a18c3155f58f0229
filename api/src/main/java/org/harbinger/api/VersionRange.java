package org.harbinger.api;

/** The numbers of the {@link ClusterVersion}s that some build speaks, both ends included. */
public record VersionRange(int oldest, int newest) {
    public boolean contains(int version) {
        return oldest <= version && version <= newest;
    }

    /** For example "7" or "7-8". */
    @Override
    public String toString() {
        return oldest == newest ? Integer.toString(oldest) : oldest + "-" + newest;
    }
}

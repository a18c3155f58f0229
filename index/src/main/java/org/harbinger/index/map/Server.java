package org.harbinger.index.map;

/**
 * An index server, as the map knows it.
 *
 * @param address the {@code host:port} at which other servers reach it
 * @param zone what it may fail together with; empty if the operator named none
 * @param url where apps reach it; empty if they cannot
 * @param draining whether its replicas are being moved away for good
 * @param down whether it has been silent for {@link Settings#deadAfterSeconds}
 */
public record Server(String name, String address, String zone, String url, boolean draining, boolean down) {
    /** Whether it may be given replicas. */
    public boolean isAvailable() {
        return !draining && !down;
    }
}

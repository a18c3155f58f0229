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

    public Server withDraining(boolean isDraining) {
        return new Server(name, address, zone, url, isDraining, down);
    }

    public Server withDown(boolean isDown) {
        return new Server(name, address, zone, url, draining, isDown);
    }
}

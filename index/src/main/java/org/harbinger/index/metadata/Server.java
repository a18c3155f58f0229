package org.harbinger.index.metadata;

import org.harbinger.cluster.Holder;

/**
 * An index server, as the metadata knows it.
 *
 * @param address the {@code host:port} at which other servers reach it
 * @param zone what it may fail together with; empty if the operator named none
 * @param url where apps reach it; empty if they cannot
 * @param draining whether its replicas are being moved away for good
 * @param down whether it has been silent for {@link Settings#deadAfterSeconds}
 * @param folder as in {@link Holder}, like {@code tenure}
 */
public record Server(
        String name,
        String address,
        String zone,
        String url,
        boolean draining,
        boolean down,
        long folder,
        long tenure) {
    /** One whose data folder is not known. */
    public Server(String name, String address, String zone, String url, boolean draining, boolean down) {
        this(name, address, zone, url, draining, down, 0, 0);
    }

    /** Whether it may be given replicas. */
    public boolean isAvailable() {
        return !draining && !down;
    }

    public Holder holder() {
        return new Holder(name, address, folder, tenure);
    }

    public Server withDraining(boolean isDraining) {
        return new Server(name, address, zone, url, isDraining, down, folder, tenure);
    }

    public Server withDown(boolean isDown) {
        return new Server(name, address, zone, url, draining, isDown, folder, tenure);
    }

    public Server heldBy(Holder holder) {
        return new Server(name, address, zone, url, draining, down, holder.folder(), holder.tenure());
    }
}

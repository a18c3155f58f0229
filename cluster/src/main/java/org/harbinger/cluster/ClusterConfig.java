package org.harbinger.cluster;

import org.harbinger.api.ClusterVersion;
import org.harbinger.api.VersionRange;

/**
 * Who a server is, and how it sizes its storage.
 *
 * @param clusterId the same on every server; a data folder or a frame with another is refused
 * @param server this server's name, which stays with its data folder
 * @param address the {@code host:port} to listen on, at which the other servers reach this one
 * @param tailBytes how much log a group keeps on the heap, in the long run, before it takes a snapshot
 * @param segmentBytes the size at which the shared log starts a new file
 * @param copyBytesPerSecond the limit on the snapshots that this server fetches
 * @param versions what it speaks. Only a test gives other than this build's.
 * @param allStopped the operator's word that no server of an older release runs, so that a folder of a version which it does not speak
 *     may go on with the oldest that it does
 */
public record ClusterConfig(
        String clusterId,
        String server,
        String address,
        int tailBytes,
        int segmentBytes,
        long copyBytesPerSecond,
        VersionRange versions,
        boolean allStopped) {
    public ClusterConfig(
            String clusterId, String server, String address, int tailBytes, int segmentBytes, long copyBytesPerSecond) {
        this(clusterId, server, address, tailBytes, segmentBytes, copyBytesPerSecond, ClusterVersion.SPOKEN, false);
    }

    public ClusterConfig speaking(VersionRange other) {
        return new ClusterConfig(
                clusterId, server, address, tailBytes, segmentBytes, copyBytesPerSecond, other, allStopped);
    }

    public ClusterConfig withAllStopped(boolean stopped) {
        return new ClusterConfig(
                clusterId, server, address, tailBytes, segmentBytes, copyBytesPerSecond, versions, stopped);
    }

    /** The default sizes. */
    public static ClusterConfig of(String clusterId, String server, String address) {
        return new ClusterConfig(clusterId, server, address, 768 << 10, 32 << 20, 64L << 20);
    }
}

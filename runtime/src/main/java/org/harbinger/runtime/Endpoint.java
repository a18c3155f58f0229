package org.harbinger.runtime;

import org.jspecify.annotations.Nullable;

/** One party on the {@link Network}. Any thread may use it. */
public interface Endpoint extends AutoCloseable {
    /** Where this endpoint listens, with the port that it really got; empty if it only dials. */
    String address();

    /**
     * Sends without blocking, connecting if need be. Drops the frame if too much is waiting for that address, or if whoever
     * answers there has no certificate to act as {@code to}. Null stands for any server or gateway of the cluster.
     */
    void send(String hostPort, @Nullable Identity to, byte[] frame);

    /** Sends a frame that any server or gateway of the cluster may read. */
    default void send(String hostPort, byte[] frame) {
        send(hostPort, null, frame);
    }

    @Override
    void close();
}

package org.harbinger.runtime;

/** One party on the {@link Network}. Any thread may use it. */
public interface Endpoint extends AutoCloseable {
    /** Where this endpoint listens, with the port that it really got; empty if it only dials. */
    String address();

    /** Sends without blocking, connecting if need be. Drops the frame if too much is waiting for that address. */
    void send(String hostPort, byte[] frame);

    @Override
    void close();
}

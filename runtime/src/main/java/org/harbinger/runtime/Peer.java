package org.harbinger.runtime;

/** The sender of a frame. It may be kept, and any thread may use it. */
public interface Peer {
    /** The role that the sender's certificate proves. */
    Role role();

    /** Whether the sender's certificate lets it speak as the server or gateway called {@code name}. */
    default boolean mayBe(String name) {
        return true;
    }

    /** Sends back over the connection that the frame came by; the frame is lost if that has closed. */
    void send(byte[] frame);
}

package org.harbinger.runtime;

/**
 * Carries frames between the processes of one cluster. A frame arrives intact or not at all; it may be lost, delayed,
 * repeated or overtaken. Neither sender nor receiver may change a frame's bytes.
 */
public interface Network {
    int MAX_FRAME_BYTES = 64 << 20;

    /** A larger frame from a gateway ends its connection. */
    int MAX_GATEWAY_FRAME_BYTES = 1 << 20;

    /**
     * Accepts connections at {@code hostPort}, such as {@code 127.0.0.1:7400}. Port 0 picks a free one.
     *
     * @throws java.io.UncheckedIOException with a message for the operator, if the address cannot be used
     */
    Endpoint listen(String hostPort, Receiver receiver);

    /** An endpoint that accepts no connections, and hears only from those that it sends to. */
    Endpoint dial(Receiver receiver);

    /** Refuses a frame that no network carries, which is a bug in its sender. */
    static void checkSize(byte[] frame) {
        if (frame.length > MAX_FRAME_BYTES) {
            throw new IllegalArgumentException("a frame of " + frame.length + " bytes is over " + MAX_FRAME_BYTES);
        }
    }
}

package org.harbinger.runtime;

/**
 * Takes an endpoint's incoming frames. Calls come on any of the host's loops, several at a time, and must not block.
 * An exception that escapes halts the process, so catch what a malformed frame can cause.
 */
@FunctionalInterface
public interface Receiver {
    void receive(Peer from, byte[] frame);

    /**
     * A hint that a connection to {@code hostPort} was refused or broke, as when its process is dead. Frames sent
     * there may or may not have arrived. A silent partition gives no prompt hint.
     */
    default void unreachable(String hostPort) {}
}

package org.harbinger.runtime;

/** A server's way out to the network, as seen by work that can be put off or refused. Thread-safe. */
public interface Uplink {
    /** One that is never full. */
    Uplink ENDLESS = new Uplink() {
        @Override
        public long queuedBytes() {
            return 0;
        }

        @Override
        public void count(long bytes) {}
    };

    /** The counted bytes that seem to be stuck in the network's queues; 0 while the network keeps up. */
    long queuedBytes();

    /** Notes bytes that are about to be sent. */
    void count(long bytes);
}

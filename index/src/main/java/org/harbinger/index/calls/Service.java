package org.harbinger.index.calls;

import org.harbinger.cluster.Rpc;

/** The control plane's calls between servers. The order is part of the wire format: add at the end, up to 16. */
public enum Service {
    READ_MAP,
    READ_DIRECTORY,
    READ_SHARD,
    WATCH_MAP,
    HEARTBEAT,
    REPORT,
    SPLIT_BUSIEST;

    public int number() {
        return Rpc.FIRST_FREE_SERVICE + ordinal();
    }
}

package org.harbinger.api;

/** Why a sensor is unchecked. The order is part of the binary format. */
public enum Reason {
    BUDGET,
    GATEWAY_BUSY,
    NO_REPLY,
    NOT_WAITED,
    NOT_WORTH_A_READ,
    NO_MODEL,
    SHARD_UNAVAILABLE,
    ASLEEP
}

package org.harbinger.index.shard.old;

/** How a sensor allows for an arm that was sent in a history which the cluster has lost. It is stored by ordinal. */
public enum UnseenArm {
    /** No part of the sensor's history was lost. */
    NONE,
    /** It is not known ever to have reported, and no gateway has shown since that it could be armed. */
    POSSIBLE,
    /** It could be armed, so its reads leave room for one report within the 30 contacts that any device may have. */
    RESERVED,
    /** It has reported, so the arm is counted among its abandoned ones, or will be at its next probe. */
    COUNTED,
    /** As {@link #COUNTED}, where a gateway's boot may yet vouch for the recorded arm. The next probe abandons one all the same. */
    DUE;

    public boolean isCounted() {
        return this == COUNTED || this == DUE;
    }

    public boolean isUncounted() {
        return this == POSSIBLE || this == RESERVED;
    }
}

package org.harbinger.api;

/**
 * The versions of what servers send each other and store, oldest first. A cluster uses one at a time, and moves on when its
 * operator finalizes an upgrade. This build speaks all that are listed.
 *
 * <p>Add one for any change that the last release could not read, or would apply differently, and keep the change behind it.
 * docs/internals/versions.md says how.
 */
public enum ClusterVersion {
    /** What a finalized 0.4.0 uses. An older cluster starts with it once all its servers have been stopped and upgraded. */
    SAFER_RULES(9, "the corrected rules of Harbinger 0.4"),

    /** Also every format and rule that 0.5.0 adds or changes. */
    RELEASE_0_5(10, "the formats and rules of Harbinger 0.5"),

    /** Also every format and rule that 0.6.0 adds or changes. */
    RELEASE_0_6(11, "the formats and rules of Harbinger 0.6");

    public static final ClusterVersion NEWEST = values()[values().length - 1];

    public static final VersionRange SPOKEN = new VersionRange(values()[0].number, NEWEST.number);

    private final int number;
    private final String feature;

    ClusterVersion(int number, String feature) {
        this.number = number;
        this.feature = feature;
    }

    public int number() {
        return number;
    }

    /** What it brings, as a message to a user would name that. */
    public String feature() {
        return feature;
    }
}

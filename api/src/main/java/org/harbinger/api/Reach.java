package org.harbinger.api;

/** When a sensor can be read. */
public enum Reach {
    ALWAYS,
    /** Only just after its gateway has heard it wake. */
    ON_WAKE
}

package org.harbinger.api;

/** The shape of a kind's readings, which picks its model. The order is stored, so add at the end. */
public enum Family {
    /** 0 or 1. */
    TWO_STATE,
    /** Whole numbers from 0 to the sensor's capacity. */
    COUNT,
    CONTINUOUS
}

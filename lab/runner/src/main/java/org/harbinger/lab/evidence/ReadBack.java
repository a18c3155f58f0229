package org.harbinger.lab.evidence;

import org.harbinger.api.Sensor;
import org.jspecify.annotations.Nullable;

/**
 * What the cluster acknowledged for one sensor, and what it held when asked after the run.
 *
 * @param acknowledged null if its last acknowledged write removed it
 * @param found null if the cluster does not have it
 * @param modelsAcknowledged its uploads since it was last registered; each raises the model's version
 */
public record ReadBack(
        String id, @Nullable Sensor acknowledged, @Nullable Sensor found, long modelsAcknowledged, long modelVersion) {}

package org.harbinger.index.directory;

import org.harbinger.core.forecast.Forecaster;

/** Tells a kind's trained model from one that a shard has learnt, in what {@link Registry#kindModel} gives. Empty is none. */
public final class SavedKindModels {
    private SavedKindModels() {}

    /** The same, or empty if it was only learnt. */
    public static byte[] ifTrained(byte[] model) {
        return Forecaster.isLearnt(model) ? new byte[0] : model;
    }

    /** Whether a restore uploads a backup's model of a kind, given the cluster's own. */
    public static boolean isWorthRestoring(byte[] saved, byte[] present) {
        return saved.length > 0
                && (present.length == 0 || (Forecaster.isLearnt(present) && !Forecaster.isLearnt(saved)));
    }
}

package org.harbinger.index.directory;

import java.util.Arrays;
import org.harbinger.core.forecast.Forecaster;

/** Tells a kind's trained model from one that a shard has learnt, in what {@link Registry#kindModel} gives. Empty is none. */
public final class SavedKindModels {
    private SavedKindModels() {}

    /** The trained model as it was uploaded, or empty if it was only learnt. */
    public static byte[] ifTrained(byte[] model) {
        return Forecaster.isLearnt(model) ? new byte[0] : Forecaster.uncorrected(model);
    }

    /** Whether a restore uploads a backup's model of a kind, given the cluster's own. */
    public static boolean isWorthRestoring(byte[] saved, byte[] present) {
        if (saved.length == 0 || Arrays.equals(saved, present)) {
            return false;
        }
        // A history that was imported first has trained the same model, which then lacks only what was learnt since.
        return present.length == 0
                || (Forecaster.isLearnt(present) && !Forecaster.isLearnt(saved))
                || Arrays.equals(present, Forecaster.uncorrected(saved));
    }
}

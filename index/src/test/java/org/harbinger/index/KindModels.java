package org.harbinger.index;

import com.google.protobuf.ByteString;
import java.util.List;
import org.harbinger.api.Kind;
import org.harbinger.core.forecast.model.Fitter;
import org.harbinger.core.forecast.model.History;

/** Valid models for bike docks, which differ with the seed. */
public final class KindModels {
    private KindModels() {}

    public static Fitter fitter(long seed) {
        History history = new History(new long[] {0, 3_600_000}, new double[] {3, 9}, 600_000, 7_200_000);
        return Fitter.train(Kind.BIKE_DOCK, List.of(history), Fitter.Effort.QUICK, seed);
    }

    public static ByteString of(long seed) {
        return ByteString.copyFrom(fitter(seed).kindModel());
    }
}

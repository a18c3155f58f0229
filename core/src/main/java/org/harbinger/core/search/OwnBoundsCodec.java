package org.harbinger.core.search;

import org.harbinger.api.OwnBounds;
import org.harbinger.core.geo.wire.BoundsSpec;

/** Carries a query's {@link OwnBounds} between servers. */
public final class OwnBoundsCodec {
    private OwnBoundsCodec() {}

    public static BoundsSpec encode(OwnBounds bounds) {
        BoundsSpec.Builder spec = BoundsSpec.newBuilder();
        if (bounds.lower() instanceof OwnBounds.End(String key, boolean included)) {
            spec.setLowerKey(key).setLowerIncluded(included);
        }
        if (bounds.upper() instanceof OwnBounds.End(String key, boolean included)) {
            spec.setUpperKey(key).setUpperIncluded(included);
        }
        return spec.build();
    }

    public static OwnBounds decode(BoundsSpec spec) {
        return new OwnBounds(
                spec.hasLowerKey() ? new OwnBounds.End(spec.getLowerKey(), spec.getLowerIncluded()) : null,
                spec.hasUpperKey() ? new OwnBounds.End(spec.getUpperKey(), spec.getUpperIncluded()) : null);
    }
}

package org.harbinger.index.shard;

import org.harbinger.api.Family;
import org.harbinger.api.Kind;
import org.harbinger.index.shard.wire.KindSpec;

/** A kind as its shards keep it, so that every replica judges a value alike. */
public final class KindSpecs {
    private KindSpecs() {}

    public static KindSpec of(Kind kind, long metadataVersion) {
        return KindSpec.newBuilder()
                .setName(kind.name())
                .setUnit(kind.unit())
                .setFamily(kind.family().ordinal())
                .setMin(kind.min())
                .setMax(kind.max())
                .setHasFaultCodes(true)
                .setJudgesModels(true)
                .addAllFaultCodes(kind.faultCodes())
                .setVersion(metadataVersion)
                .build();
    }

    /** Whether a shard that holds {@code held} takes {@code offered}. An upgrade need not raise the metadata's version. */
    static boolean replaces(KindSpec offered, KindSpec held) {
        return offered.getVersion() > held.getVersion()
                || (offered.getVersion() == held.getVersion() && offered.getJudgesModels() && !held.getJudgesModels());
    }

    static Kind kind(KindSpec spec) {
        return new Kind(
                spec.getName(),
                spec.getUnit(),
                Family.values()[spec.getFamily()],
                spec.getMin(),
                spec.getMax(),
                null,
                spec.getHasFaultCodes() ? spec.getFaultCodesList() : null);
    }
}

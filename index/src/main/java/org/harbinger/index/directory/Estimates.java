package org.harbinger.index.directory;

import java.math.BigDecimal;
import java.math.MathContext;
import java.time.Instant;
import org.harbinger.api.Kind;
import org.harbinger.api.LaterTime;
import org.harbinger.api.Range;
import org.harbinger.api.SensorEstimate;
import org.harbinger.api.SensorEstimate.Doubt;
import org.harbinger.api.ValueEstimate;
import org.harbinger.core.forecast.Estimate;
import org.harbinger.core.search.EvidenceAge;
import org.harbinger.core.search.ForecastTime;
import org.harbinger.core.table.SensorTable;
import org.harbinger.index.directory.wire.AskEstimate;
import org.harbinger.index.directory.wire.EstimateReply;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.shard.Contents;
import org.jspecify.annotations.Nullable;

/** One sensor's estimate: as a replica makes it, and as an app gets it. */
final class Estimates {
    private static final Range ANY = new Range(Double.NEGATIVE_INFINITY, Double.POSITIVE_INFINITY);
    private static final MathContext PROBABILITY_DIGITS = new MathContext(6);

    private Estimates() {}

    static AskEstimate ask(
            String id, @Nullable Range range, @Nullable LaterTime later, long nowMillis, Kind kind, Topology metadata) {
        Range asked = range == null ? ANY : range;
        AskEstimate.Builder ask = AskEstimate.newBuilder()
                .setId(id)
                .setAtMs(nowMillis)
                .setMaxAgeS(metadata.maxAgeSeconds(kind.name()))
                .setMetadataVersion(metadata.version())
                .setMin(asked.min())
                .setMax(asked.max());
        return (later == null ? ask : ask.setForecastForMs(later.resolve(nowMillis))).build();
    }

    /** Whether it may have missed an acknowledged change of its kind. A shard turns it away then, as it would a search. */
    static boolean isOutdated(AskEstimate ask, long leastMetadataVersion) {
        return ask.hasMetadataVersion() && ask.getMetadataVersion() < leastMetadataVersion;
    }

    static EstimateReply make(Contents shard, int slot, AskEstimate ask) {
        Range range = new Range(ask.getMin(), ask.getMax());
        EvidenceAge evidence = shard.search().evidence();
        long ageMillis = evidence.ageMillis(slot, ask.getAtMs());
        ForecastTime time = ask.hasForecastForMs()
                ? ForecastTime.later(ask.getAtMs(), ask.getForecastForMs())
                : ForecastTime.now(ask.getAtMs());
        Estimate estimate = shard.forecaster().estimate(slot, time);
        SensorTable table = shard.table();
        boolean old = !evidence.silenceCounts(slot, ask.getAtMs())
                && ageMillis > (ask.hasMetadataVersion() ? ask.getMaxAgeS() * 1000L : evidence.maxAgeMillis());
        EstimateReply.Builder reply = EstimateReply.newBuilder();
        float probability = shard.search().probability(slot, range, time);
        if (estimate != null
                && !table.has(slot, SensorTable.OUTDATED)
                && !Float.isNaN(probability)
                && estimate.evidenceMillis() <= ask.getAtMs() + EvidenceAge.SKEW_MILLIS) {
            ValueEstimate values = shard.silence()
                    .givenSilence(slot, time, new ValueEstimate(estimate.expected(), estimate.low(), estimate.high()));
            reply.setAgeMs(Math.max(0, ask.getAtMs() - estimate.evidenceMillis()))
                    .setExpected(values.expected())
                    .setLow(values.low())
                    .setHigh(values.high())
                    .setProbability(probability);
        }
        if (table.has(slot, SensorTable.MARKED_OUT) || (table.has(slot, SensorTable.ANSWERED_OUT) && !old)) {
            reply.setDoubt(Doubt.OUT_OF_SERVICE.ordinal());
        } else if (!reply.hasAgeMs()) {
            reply.setDoubt(Doubt.NO_EVIDENCE.ordinal());
        } else if (EvidenceAge.isSilent(table, slot)) {
            reply.setDoubt(Doubt.SILENT.ordinal());
        } else if (evidence.isStuck(slot)) {
            reply.setDoubt(Doubt.STUCK.ordinal());
        } else if (old) {
            reply.setDoubt(Doubt.OLD_EVIDENCE.ordinal());
        }
        if (table.heartbeatSeconds(slot) > 0) {
            reply.setSilence(shard.silence().silence(slot, ask.getAtMs()).ordinal())
                    .setMessageLoss(shard.silence().loss(slot));
        }
        return reply.build();
    }

    static SensorEstimate read(AskEstimate ask, Kind kind, boolean withProbability, EstimateReply reply) {
        boolean known = reply.hasAgeMs();
        return new SensorEstimate(
                ask.getId(),
                kind.name(),
                kind.unit(),
                known ? finite(reply.getExpected()) : null,
                known ? finite(reply.getLow()) : null,
                known ? finite(reply.getHigh()) : null,
                ValueEstimate.COVERAGE,
                known ? reply.getAgeMs() / 1000 : null,
                known && withProbability ? shown(reply.getProbability()) : null,
                reply.hasDoubt() ? Doubt.values()[reply.getDoubt()] : null,
                ask.hasForecastForMs() ? Instant.ofEpochMilli(ask.getForecastForMs()) : null,
                reply.hasSilence() ? SensorEstimate.Silence.values()[reply.getSilence()] : null,
                reply.hasSilence() ? Double.valueOf(Math.round(reply.getMessageLoss() * 1e3) / 1e3) : null);
    }

    private static @Nullable Double finite(double value) {
        return Double.isFinite(value) ? value : null;
    }

    private static @Nullable Double shown(double probability) {
        return Double.isFinite(probability) ? new BigDecimal(probability, PROBABILITY_DIGITS).doubleValue() : null;
    }
}

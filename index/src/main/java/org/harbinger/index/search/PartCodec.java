package org.harbinger.index.search;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Objects;
import org.harbinger.api.Attributes;
import org.harbinger.api.Choices;
import org.harbinger.api.Counts;
import org.harbinger.api.LaterTime;
import org.harbinger.api.Mode;
import org.harbinger.api.Projection;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.core.geo.AreaCodec;
import org.harbinger.core.search.ChoicesCodec;
import org.harbinger.core.search.OwnBoundsCodec;
import org.harbinger.index.search.wire.AskPart;
import org.harbinger.index.search.wire.PartReply;
import org.harbinger.index.search.wire.QuerySpec;
import org.harbinger.index.search.wire.Totals;
import org.jspecify.annotations.Nullable;

/** Carries a {@link PartRequest} and its {@link ShardPart} between servers. */
final class PartCodec {
    private PartCodec() {}

    static AskPart encode(PartRequest request) {
        AskPart.Builder ask = AskPart.newBuilder()
                .setQuery(encode(request.query()))
                .setGroup(request.group())
                .setFromCell(request.fromCell())
                .setToCell(request.toCell())
                .setRowLimit(request.rowLimit())
                .setAsOfChange(request.asOfChange())
                .setWaitLeftMs(request.waitLeftMillis())
                .setDemandShare(request.demandShare())
                .setApp(request.app())
                .setAsker(request.asker())
                .setMetadataVersion(request.metadataVersion())
                .setFieldBits(request.query().projection().fieldBits())
                .setSinceEntry(request.sinceEntry())
                .addAllOnlyIds(request.onlyIds())
                .addAllOnlyCells(request.onlyCells());
        return (request.after() == null ? ask : ask.setAfter(request.after())).build();
    }

    static PartRequest decode(AskPart ask) {
        return new PartRequest(
                decode(ask.getQuery(), new Projection(ask.getFieldBits(), true)),
                ask.getGroup(),
                ask.getFromCell(),
                ask.getToCell(),
                ask.getRowLimit(),
                ask.getAsOfChange(),
                ask.hasAfter() ? ask.getAfter() : null,
                ask.getWaitLeftMs(),
                ask.getDemandShare(),
                ask.getApp(),
                ask.getAsker(),
                ask.getMetadataVersion(),
                ask.getOnlyIdsList(),
                ask.getOnlyCellsList(),
                ask.getSinceEntry());
    }

    static QuerySpec encode(Query query) {
        QuerySpec.Builder spec = QuerySpec.newBuilder();
        LaterTime later = query.later();
        if (later != null) {
            spec = later.isRelative() ? spec.setLeadMs((int) later.millis()) : spec.setAtMs(later.millis());
        }
        if (!query.ownBounds().isEmpty()) {
            spec.setOwnBounds(OwnBoundsCodec.encode(query.ownBounds()));
        }
        if (query.groupBy() != null) {
            spec.setGroupBy(query.groupBy());
        }
        return spec.setAtLeast(query.atLeast())
                .setKind(query.kind())
                .setArea(AreaCodec.encode(query.area()))
                .setMin(query.range().min())
                .setMax(query.range().max())
                .setMode(query.mode().ordinal())
                .setWaitMs(query.waitMillis())
                .setConfidence(query.confidence())
                .setRejectBelow(query.rejectBelow())
                .setLimit(query.limit())
                .setNoDemand(!query.makesDemand())
                .addAllWhereIn(ChoicesCodec.encode(query.whereIn()))
                .setSlackM(query.slackMeters())
                .setWhere(ByteString.copyFrom(query.where().packed()))
                .setMaxAgeS(Objects.requireNonNullElse(query.maxAgeSeconds(), 0))
                .build();
    }

    static Query decode(QuerySpec spec, Projection projection) {

        return new Query(
                spec.getKind(),
                AreaCodec.decode(spec.getArea()),
                new Range(spec.getMin(), spec.getMax()),
                Mode.values()[spec.getMode()],
                spec.getWaitMs(),
                spec.getConfidence(),
                spec.getRejectBelow(),
                spec.getLimit(),
                null,
                spec.getMaxAgeS() == 0 ? null : spec.getMaxAgeS(),
                projection,
                Attributes.ofPacked(spec.getWhere().toByteArray()),
                spec.getSlackM(),
                later(spec),
                Choices.of(ChoicesCodec.decode(spec.getWhereInList())),
                !spec.getNoDemand(),
                spec.hasGroupBy() ? spec.getGroupBy() : null,
                spec.getAtLeast(),
                OwnBoundsCodec.decode(spec.getOwnBounds()),
                List.of());
    }

    private static @Nullable LaterTime later(QuerySpec spec) {
        if (spec.hasLeadMs()) {
            return new LaterTime(true, spec.getLeadMs());
        }
        return spec.hasAtMs() ? new LaterTime(false, spec.getAtMs()) : null;
    }

    /** A verified row travels with the life that it has left at {@code nowNanos}. */
    static PartReply encode(ShardPart part, RowCodec.Rejected rejected, long nowNanos) {
        PartReply.Builder reply = PartReply.newBuilder();
        if (part.trail().getGroup() != 0) {
            reply.setTrail(part.trail());
        }
        if (part.remarks().getSerializedSize() > 0) {
            reply.setRemarks(part.remarks());
        }
        return reply.setStanding(part.standing().ordinal())
                .setFromCell(part.fromCell())
                .setToCell(part.toCell())
                .setChange(part.change())
                .setTotals(totals(part.counts(), part.expectedMatches()))
                .setRows(RowCodec.encode(part.rows(), rejected, nowNanos))
                .setRowsLeft(part.rowsLeft())
                .addAllMovers(part.movers())
                .addAllSuccessors(part.successors())
                .setWants(part.wants())
                .setLeader(part.leader())
                .setEntry(part.entry())
                .build();
    }

    /** That life counts from {@code askedAtNanos}, so the whole round trip is added to each reading's age. */
    static ShardPart decode(PartReply reply, long askedAtNanos) {
        return new ShardPart(
                ShardPart.Standing.values()[reply.getStanding()],
                reply.getFromCell(),
                reply.getToCell(),
                reply.getChange(),
                counts(reply.getTotals()),
                reply.getTotals().getExpectedMatches(),
                RowCodec.decode(reply.getRows(), askedAtNanos),
                reply.getRowsLeft(),
                reply.getMoversList(),
                reply.getSuccessorsList(),
                reply.getWants(),
                reply.getLeader(),
                reply.getEntry(),
                reply.getTrail(),
                reply.getRemarks());
    }

    static Totals totals(Counts counts, double expectedMatches) {
        return Totals.newBuilder()
                .setVerifiedMatch(counts.verifiedMatch())
                .setPredictedMatch(counts.predictedMatch())
                .setUnchecked(counts.unchecked())
                .setRejected(counts.rejected())
                .setExpectedMatches(expectedMatches)
                .build();
    }

    static Counts counts(Totals totals) {
        return new Counts(
                totals.getVerifiedMatch(), totals.getPredictedMatch(), totals.getUnchecked(), totals.getRejected());
    }
}

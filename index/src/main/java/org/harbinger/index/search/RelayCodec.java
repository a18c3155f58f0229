package org.harbinger.index.search;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.harbinger.api.Answer;
import org.harbinger.api.Area;
import org.harbinger.api.Extras;
import org.harbinger.api.Mode;
import org.harbinger.api.Projection;
import org.harbinger.api.Query;
import org.harbinger.api.Refusal;
import org.harbinger.api.SensorGroup;
import org.harbinger.api.TileGrid;
import org.harbinger.index.search.wire.AskQuery;
import org.harbinger.index.search.wire.GroupReply;
import org.harbinger.index.search.wire.QueryRefusal;
import org.harbinger.index.search.wire.QueryReply;

/** Carries a whole query and its outcome between servers. */
final class RelayCodec {
    private RelayCodec() {}

    static AskQuery encode(long number, Query query, String app) {
        AskQuery.Builder ask = AskQuery.newBuilder()
                .setNumber(number)
                .setQuery(PartCodec.encode(query))
                .setFieldBits(query.projection().fieldBits())
                .setListsRejected(query.projection().listsRejected())
                .setApp(app);
        return (query.cursor() == null ? ask : ask.setCursor(query.cursor())).build();
    }

    static Query decode(AskQuery ask) {
        return PartCodec.decode(ask.getQuery(), new Projection(ask.getFieldBits(), ask.getListsRejected()))
                .withCursor(ask.hasCursor() ? ask.getCursor() : null);
    }

    static QueryReply encode(Answer answer, Query query, long arrivedNanos) {
        RowCodec.Rejected rejected = query.mode() == Mode.GROUPS
                ? RowCodec.Rejected.WHOLE
                : query.projection().placesRejected()
                        ? RowCodec.Rejected.PLACED
                        : query.projection().listsRejected() ? RowCodec.Rejected.LISTED : RowCodec.Rejected.LEFT_OUT;
        QueryReply.Builder reply = QueryReply.newBuilder()
                .setTotals(PartCodec.totals(answer.counts(), answer.expectedMatches()))
                .setRows(RowCodec.encode(answer.rows(), rejected, arrivedNanos))
                .setComplete(answer.complete())
                .addAllWarnings(answer.extras().warnings())
                .setKindMaxAgeS(answer.kindMaxAgeSeconds());
        answer.countedUntilNanos().ifPresent(until -> reply.setCountedForNs(until - arrivedNanos));
        answer.forecastForMillis().ifPresent(reply::setForecastForMs);
        Optional.ofNullable(answer.extras().probability()).ifPresent(reply::setProbability);
        answer.extras().groups().forEach(group -> reply.addGroups(encode(group)));
        TileGrid grid = answer.extras().grid();
        if (grid != null) {
            reply.setGrid(ByteString.copyFrom(grid.packed()));
        }
        for (Area.Box box : answer.missing()) {
            reply.addAllMissing(List.of(box.west(), box.south(), box.east(), box.north()));
        }
        return (answer.nextCursor() == null ? reply : reply.setNextCursor(answer.nextCursor())).build();
    }

    /** {@code askedNanos} must be no later than the query's arrival at the other server. */
    static Answer decode(QueryReply reply, long askedNanos, long nowMillis) {
        List<Area.Box> missing = new ArrayList<>(0);
        for (int i = 0; i < reply.getMissingCount(); i += 4) {
            missing.add(new Area.Box(
                    reply.getMissing(i), reply.getMissing(i + 1), reply.getMissing(i + 2), reply.getMissing(i + 3)));
        }
        return new Answer(
                PartCodec.counts(reply.getTotals()),
                reply.getTotals().getExpectedMatches(),
                RowCodec.decode(reply.getRows(), askedNanos),
                reply.getComplete(),
                missing,
                reply.hasNextCursor() ? reply.getNextCursor() : null,
                nowMillis,
                reply.hasCountedForNs() ? OptionalLong.of(askedNanos + reply.getCountedForNs()) : OptionalLong.empty(),
                reply.getKindMaxAgeS(),
                reply.hasForecastForMs() ? OptionalLong.of(reply.getForecastForMs()) : OptionalLong.empty(),
                extras(reply));
    }

    private static GroupReply encode(SensorGroup group) {
        GroupReply.Builder reply = GroupReply.newBuilder()
                .setProbability(group.probability())
                .setTotals(PartCodec.totals(group.counts(), group.expectedMatches()))
                .setLat(group.lat())
                .setLon(group.lon())
                .setDistanceM(group.distanceMeters());
        return (group.key() == null ? reply : reply.setKey(group.key())).build();
    }

    private static Extras extras(QueryReply reply) {
        List<SensorGroup> groups = new ArrayList<>(reply.getGroupsCount());
        for (GroupReply group : reply.getGroupsList()) {
            groups.add(new SensorGroup(
                    group.hasKey() ? group.getKey() : null,
                    group.getProbability(),
                    group.getTotals().getExpectedMatches(),
                    PartCodec.counts(group.getTotals()),
                    group.getLat(),
                    group.getLon(),
                    group.getDistanceM(),
                    groups.size()));
        }
        return Extras.NONE
                .withWarnings(reply.getWarningsList())
                .withProbability(reply.hasProbability() ? reply.getProbability() : null)
                .withGroups(groups);
    }

    static QueryReply encode(Refusal refusal) {
        QueryRefusal.Builder refused = QueryRefusal.newBuilder()
                .setCode(refusal.code().ordinal())
                .setMessage(String.valueOf(refusal.getMessage()));
        return QueryReply.newBuilder()
                .setRefusal(refusal.parameter() == null ? refused : refused.setParameter(refusal.parameter()))
                .build();
    }

    static Refusal decode(QueryRefusal refused) {
        return new Refusal(
                Refusal.Code.values()[refused.getCode()],
                refused.hasParameter() ? refused.getParameter() : null,
                refused.getMessage());
    }
}

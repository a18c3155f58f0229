package org.harbinger.index.search;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import org.harbinger.api.Area;
import org.harbinger.api.Attributes;
import org.harbinger.api.Counts;
import org.harbinger.api.Field;
import org.harbinger.api.Label;
import org.harbinger.api.Mode;
import org.harbinger.api.Projection;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Reason;
import org.harbinger.api.Rows;
import org.harbinger.index.search.wire.AskPart;
import org.harbinger.index.search.wire.PartReply;
import org.harbinger.index.search.wire.QuerySpec;
import org.harbinger.index.search.wire.Totals;

/** Carries a {@link PartRequest} and its {@link Part} between servers. */
final class PartCodec {
    private static final Label[] LABELS = Label.values();
    private static final Reason[] REASONS = Reason.values();
    private static final int MOST_ROW_BYTES_WITHOUT_ID = 1 + 2 + 4 + 3 * 8 + 3 * 8 + 4 + 8 + 2 * 2;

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
                .setMapVersion(request.mapVersion())
                .setTexts(request.query().projection().hasTexts())
                .addAllOnlyIds(request.onlyIds());
        return (request.after() == null ? ask : ask.setAfter(request.after())).build();
    }

    static PartRequest decode(AskPart ask) {
        return new PartRequest(
                decode(ask.getQuery(), ask.getTexts()),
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
                ask.getMapVersion(),
                ask.getOnlyIdsList());
    }

    static QuerySpec encode(Query query) {
        List<Double> area = switch (query.area()) {
            case Area.Circle(double lat, double lon, double radiusMeters) -> List.of(lat, lon, radiusMeters);
            case Area.Box(double west, double south, double east, double north) -> List.of(west, south, east, north);
            case Area.Everywhere _ -> List.of();
        };
        return QuerySpec.newBuilder()
                .setKind(query.kind())
                .addAllArea(area)
                .setMin(query.range().min())
                .setMax(query.range().max())
                .setMode(query.mode().ordinal())
                .setWaitMs(query.waitMillis())
                .setConfidence(query.confidence())
                .setRejectBelow(query.rejectBelow())
                .setLimit(query.limit())
                .setWhere(ByteString.copyFrom(query.where().packed()))
                .setMaxAgeS(Objects.requireNonNullElse(query.maxAgeSeconds(), 0))
                .build();
    }

    private static Query decode(QuerySpec spec, boolean texts) {
        Area area = switch (spec.getAreaCount()) {
            case 3 -> new Area.Circle(spec.getArea(0), spec.getArea(1), spec.getArea(2));
            case 4 -> new Area.Box(spec.getArea(0), spec.getArea(1), spec.getArea(2), spec.getArea(3));
            default -> Area.EVERYWHERE;
        };
        return new Query(
                spec.getKind(),
                area,
                new Range(spec.getMin(), spec.getMax()),
                Mode.values()[spec.getMode()],
                spec.getWaitMs(),
                spec.getConfidence(),
                spec.getRejectBelow(),
                spec.getLimit(),
                null,
                spec.getMaxAgeS() == 0 ? null : spec.getMaxAgeS(),
                texts ? Projection.USUAL.withFields(Field.values()) : Projection.USUAL,
                Attributes.ofPacked(spec.getWhere().toByteArray()));
    }

    /** A verified row travels with the life that it has left at {@code nowNanos}. */
    static PartReply encode(Part part, long nowNanos) {
        return PartReply.newBuilder()
                .setStanding(part.standing().ordinal())
                .setFromCell(part.fromCell())
                .setToCell(part.toCell())
                .setChange(part.change())
                .setTotals(totals(part.counts(), part.expectedMatches()))
                .setRows(encode(part.rows(), nowNanos))
                .setRowsLeft(part.rowsLeft())
                .addAllMovers(part.movers())
                .addAllSuccessors(part.successors())
                .setWants(part.wants())
                .setLeader(part.leader())
                .build();
    }

    /** That life counts from {@code askedAtNanos}, so the whole round trip is added to each reading's age. */
    static Part decode(PartReply reply, long askedAtNanos) {
        return new Part(
                Part.Standing.values()[reply.getStanding()],
                reply.getFromCell(),
                reply.getToCell(),
                reply.getChange(),
                counts(reply.getTotals()),
                reply.getTotals().getExpectedMatches(),
                decode(reply.getRows().asReadOnlyByteBuffer(), askedAtNanos),
                reply.getRowsLeft(),
                reply.getMoversList(),
                reply.getSuccessorsList(),
                reply.getWants(),
                reply.getLeader());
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

    private static ByteString encode(Rows rows, long nowNanos) {
        int bytes = Integer.BYTES;
        for (int row = 0; row < rows.size(); row++) {
            bytes += MOST_ROW_BYTES_WITHOUT_ID + rows.idEnd(row) - rows.idStart(row);
            bytes += rows.nameUtf8(row).length + rows.attributes(row).packed().length;
        }
        ByteBuffer out = ByteBuffer.allocate(bytes).putInt(rows.size());
        for (int row = 0; row < rows.size(); row++) {
            Label label = rows.label(row);
            int idBytes = rows.idEnd(row) - rows.idStart(row);
            out.put((byte) idBytes).put(rows.idText(), rows.idStart(row), idBytes);
            out.put((byte) label.ordinal()).putFloat(rows.probability(row)).put((byte)
                    rows.reason(row).ordinal());
            out.putDouble(rows.lat(row)).putDouble(rows.lon(row)).putDouble(rows.distanceMeters(row));
            if (label != Label.REJECTED) {
                out.putDouble(rows.value(row)).putLong(rows.seq(row)).putLong(rows.takenAtMillis(row));
                out.putInt(rows.ageSeconds(row));
                putText(out, rows.nameUtf8(row));
                putText(out, rows.attributes(row).packed());
            }
            if (label == Label.VERIFIED_MATCH) {
                out.putLong(rows.verifiedUntilNanos(row) - nowNanos);
            }
        }
        return UnsafeByteOperations.unsafeWrap(out.array(), 0, out.position());
    }

    private static void putText(ByteBuffer out, byte[] text) {
        out.putChar((char) text.length).put(text);
    }

    private static byte[] getText(ByteBuffer in) {
        byte[] text = new byte[in.getChar()];
        in.get(text);
        return text;
    }

    private static Rows decode(ByteBuffer in, long askedAtNanos) {
        int size = in.getInt();
        Rows rows = new Rows(size);
        for (int row = 0; row < size; row++) {
            byte[] id = new byte[in.get() & 0xFF];
            in.get(id);
            Label label = LABELS[in.get()];
            rows.add(id, label, in.getFloat());
            rows.setReason(row, REASONS[in.get()]);
            rows.setPlace(row, in.getDouble(), in.getDouble(), in.getDouble());
            if (label != Label.REJECTED) {
                rows.setReading(row, in.getDouble(), in.getLong(), in.getLong());
                rows.setAgeSeconds(row, in.getInt());
                byte[] name = getText(in);
                byte[] attributes = getText(in);
                if (name.length + attributes.length > 0) {
                    rows.setTexts(row, name, Attributes.ofPacked(attributes));
                }
            }
            if (label == Label.VERIFIED_MATCH) {
                rows.setVerifiedUntilNanos(row, askedAtNanos + in.getLong());
            }
        }
        return rows;
    }
}

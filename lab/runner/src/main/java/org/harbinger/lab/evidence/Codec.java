package org.harbinger.lab.evidence;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import org.harbinger.api.Answer;
import org.harbinger.api.Area;
import org.harbinger.api.AskedSensor;
import org.harbinger.api.Attributes;
import org.harbinger.api.Counts;
import org.harbinger.api.Extras;
import org.harbinger.api.Label;
import org.harbinger.api.LaterTime;
import org.harbinger.api.Mode;
import org.harbinger.api.OwnBounds;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.Reach;
import org.harbinger.api.Rows;
import org.harbinger.api.Sensor;
import org.harbinger.api.SensorGroup;
import org.harbinger.core.geo.AreaCodec;
import org.harbinger.core.geo.wire.AreaSpec;
import org.jspecify.annotations.Nullable;

/** The stored form of each piece of evidence. Of a row it keeps only what is checked or scored. */
final class Codec {
    private static final Label[] LABELS = Label.values();

    private Codec() {}

    static void write(DataOutput out, Outcome outcome) throws IOException {
        out.writeLong(outcome.plannedMillis());
        out.writeInt((int) (outcome.endedMillis() - outcome.plannedMillis()));
        out.writeShort(outcome.waitMillis());
        out.writeInt(outcome.latencyMicros());
        out.writeBoolean(outcome.large());
        out.writeBoolean(outcome.failed());
        out.writeBoolean(outcome.complete());
    }

    static Outcome readOutcome(DataInput in) throws IOException {
        long plannedMillis = in.readLong();
        return new Outcome(
                plannedMillis,
                plannedMillis + in.readInt(),
                in.readShort(),
                in.readInt(),
                in.readBoolean(),
                in.readBoolean(),
                in.readBoolean());
    }

    static void write(DataOutput out, Write write) throws IOException {
        out.writeByte(write.action().ordinal());
        out.writeInt(write.sensor());
        writeDoubles(out, write.lat(), write.lon());
        out.writeInt(write.gateway());
        out.writeLong(write.beganMillis());
        out.writeLong(write.acknowledgedMillis());
    }

    static Write readWrite(DataInput in) throws IOException {
        Write.Action action = Write.Action.values()[in.readByte()];
        return new Write(
                action, in.readInt(), in.readDouble(), in.readDouble(), in.readInt(), in.readLong(), in.readLong());
    }

    static void write(DataOutput out, ReadBack readBack) throws IOException {
        out.writeUTF(readBack.id());
        writeSensor(out, readBack.acknowledged());
        writeSensor(out, readBack.found());
        out.writeLong(readBack.modelsAcknowledged());
        out.writeLong(readBack.modelVersion());
    }

    static ReadBack readReadBack(DataInput in) throws IOException {
        String id = in.readUTF();
        return new ReadBack(id, readSensor(in, id), readSensor(in, id), in.readLong(), in.readLong());
    }

    static void write(DataOutput out, QueryRecord exchange) throws IOException {
        PlannedQuery request = exchange.request();
        out.writeLong(request.atNanos());
        out.writeInt(request.client());
        writeQuery(out, request.query());
        out.writeByte(request.origin().ordinal());
        out.writeBoolean(request.leastAsked());
        out.writeBoolean(request.sampled());
        out.writeLong(exchange.plannedMillis());
        out.writeLong(exchange.endedMillis());
        out.writeInt(exchange.pages().size());
        for (ReceivedPage page : exchange.pages()) {
            writeAnswer(out, page.answer());
            out.writeLong(page.askedMillis());
            out.writeLong(page.receivedMillis());
            out.writeLong(page.receivedNanos());
        }
        out.writeBoolean(exchange.failed());
    }

    static QueryRecord readExchange(DataInput in) throws IOException {
        PlannedQuery request = new PlannedQuery(
                in.readLong(),
                in.readInt(),
                readQuery(in),
                PlannedQuery.Origin.values()[in.readByte()],
                in.readBoolean(),
                in.readBoolean());
        long plannedMillis = in.readLong();
        long endedMillis = in.readLong();
        List<ReceivedPage> pages = new ArrayList<>();
        for (int left = in.readInt(); left > 0; left--) {
            pages.add(new ReceivedPage(readAnswer(in), in.readLong(), in.readLong(), in.readLong()));
        }
        return new QueryRecord(request, plannedMillis, endedMillis, pages, in.readBoolean());
    }

    private static void writeSensor(DataOutput out, @Nullable Sensor sensor) throws IOException {
        out.writeBoolean(sensor != null);
        if (sensor != null) {
            out.writeUTF(sensor.kind());
            out.writeUTF(sensor.gateway());
            writeDoubles(out, sensor.lat(), sensor.lon());
            out.writeUTF(sensor.name());
            out.writeInt(sensor.capacity());
            out.writeByte(sensor.readsPerHour());
            out.writeBoolean(sensor.paused());
            out.writeBoolean(sensor.outOfService());
            out.writeBoolean(sensor.reports());
            byte[] attributes = Attributes.of(sensor.attributes()).packed();
            out.writeInt(attributes.length);
            out.write(attributes);
            out.writeInt(sensor.heartbeatSeconds());
            out.writeByte(sensor.reach().ordinal());
            out.writeInt(sensor.readsPerDay());
        }
    }

    private static @Nullable Sensor readSensor(DataInput in, String id) throws IOException {
        if (!in.readBoolean()) {
            return null;
        }
        return new Sensor(
                id,
                in.readUTF(),
                in.readUTF(),
                in.readDouble(),
                in.readDouble(),
                in.readUTF(),
                in.readInt(),
                in.readByte(),
                in.readBoolean(),
                in.readBoolean(),
                in.readBoolean(),
                readAttributes(in),
                "",
                in.readInt(),
                Reach.values()[in.readByte()],
                in.readInt());
    }

    private static Attributes readAttributes(DataInput in) throws IOException {
        byte[] packed = new byte[in.readInt()];
        in.readFully(packed);
        return Attributes.ofPacked(packed);
    }

    private static void writeQuery(DataOutput out, Query query) throws IOException {
        out.writeUTF(query.kind());
        writeArea(out, query.area());
        writeDoubles(out, query.range().min(), query.range().max());
        out.writeByte(query.mode().ordinal());
        out.writeInt(query.waitMillis());
        writeDoubles(out, query.confidence(), query.rejectBelow());
        out.writeInt(query.limit());
        out.writeInt(Objects.requireNonNullElse(query.maxAgeSeconds(), 0));
        LaterTime later = query.later();
        writeOptional(out, later == null ? OptionalLong.empty() : OptionalLong.of(later.millis()));
        out.writeBoolean(later != null && later.isRelative());
        out.writeDouble(query.slackMeters());
        out.writeBoolean(query.ownBounds().isEmpty());
        writeTexts(out, query.sensors().stream().map(AskedSensor::id).toList());
    }

    private static Query readQuery(DataInput in) throws IOException {
        Query query = new Query(
                in.readUTF(),
                readArea(in),
                new Range(in.readDouble(), in.readDouble()),
                Mode.values()[in.readByte()],
                in.readInt(),
                in.readDouble(),
                in.readDouble(),
                in.readInt(),
                null);
        int maxAgeSeconds = in.readInt();
        OptionalLong laterMillis = readOptional(in);
        boolean isRelative = in.readBoolean();
        query = query.withSlackMeters(in.readDouble())
                .withOwnBounds(in.readBoolean() ? OwnBounds.NONE : OwnBounds.atLeast(Levels.KEY));
        Range range = query.range();
        List<AskedSensor> sensors =
                readTexts(in).stream().map(id -> AskedSensor.of(id, range)).toList();
        query = sensors.isEmpty() ? query : query.withSensors(sensors);
        return (query.mode() == Mode.GROUPS ? query.withGroupBy(Blocks.KEY) : query)
                .withMaxAgeSeconds(maxAgeSeconds == 0 ? null : maxAgeSeconds)
                .withLater(laterMillis.isEmpty() ? null : new LaterTime(isRelative, laterMillis.getAsLong()));
    }

    private static void writeTexts(DataOutput out, List<String> texts) throws IOException {
        out.writeInt(texts.size());
        for (String text : texts) {
            out.writeUTF(text);
        }
    }

    private static List<String> readTexts(DataInput in) throws IOException {
        List<String> texts = new ArrayList<>();
        for (int left = in.readInt(); left > 0; left--) {
            texts.add(in.readUTF());
        }
        return texts;
    }

    private static void writeOptional(DataOutput out, OptionalLong number) throws IOException {
        out.writeBoolean(number.isPresent());
        if (number.isPresent()) {
            out.writeLong(number.getAsLong());
        }
    }

    private static OptionalLong readOptional(DataInput in) throws IOException {
        return in.readBoolean() ? OptionalLong.of(in.readLong()) : OptionalLong.empty();
    }

    private static void writeArea(DataOutput out, Area area) throws IOException {
        byte[] spec = AreaCodec.encode(area).toByteArray();
        out.writeInt(spec.length);
        out.write(spec);
    }

    private static Area readArea(DataInput in) throws IOException {
        byte[] spec = new byte[in.readInt()];
        in.readFully(spec);
        return AreaCodec.decode(AreaSpec.parseFrom(spec));
    }

    private static void writeAnswer(DataOutput out, Answer answer) throws IOException {
        Counts counts = answer.counts();
        for (int count :
                new int[] {counts.verifiedMatch(), counts.predictedMatch(), counts.unchecked(), counts.rejected()}) {
            out.writeInt(count);
        }
        out.writeDouble(answer.expectedMatches());
        writeRows(out, answer.rows());
        out.writeBoolean(answer.complete());
        out.writeInt(answer.missing().size());
        for (Area.Box box : answer.missing()) {
            writeArea(out, box);
        }
        out.writeUTF(Objects.requireNonNullElse(answer.nextCursor(), ""));
        out.writeLong(answer.sentAtMillis());
        writeOptional(out, answer.forecastForMillis());
        out.writeInt(answer.extras().groups().size());
        for (SensorGroup group : answer.extras().groups()) {
            out.writeUTF(Objects.requireNonNullElse(group.key(), ""));
            out.writeFloat(group.probability());
            out.writeDouble(group.expectedMatches());
            for (Label label : LABELS) {
                out.writeInt(group.counts().of(label));
            }
            writeDoubles(out, group.lat(), group.lon(), group.distanceMeters());
            out.writeInt(group.best());
        }
        writeTexts(out, Objects.requireNonNullElse(answer.extras().unknown(), List.of()));
    }

    private static Extras readExtras(DataInput in) throws IOException {
        List<SensorGroup> groups = new ArrayList<>();
        for (int left = in.readInt(); left > 0; left--) {
            String key = in.readUTF();
            groups.add(new SensorGroup(
                    key.isEmpty() ? null : key,
                    in.readFloat(),
                    in.readDouble(),
                    new Counts(in.readInt(), in.readInt(), in.readInt(), in.readInt()),
                    in.readDouble(),
                    in.readDouble(),
                    in.readDouble(),
                    in.readInt()));
        }
        List<String> unknown = readTexts(in);
        return Extras.NONE.withGroups(groups).withUnknown(unknown.isEmpty() ? null : unknown);
    }

    private static Answer readAnswer(DataInput in) throws IOException {
        Counts counts = new Counts(in.readInt(), in.readInt(), in.readInt(), in.readInt());
        double expectedMatches = in.readDouble();
        Rows rows = readRows(in);
        boolean complete = in.readBoolean();
        List<Area.Box> missing = new ArrayList<>();
        for (int left = in.readInt(); left > 0; left--) {
            missing.add((Area.Box) readArea(in));
        }
        String cursor = in.readUTF();
        return new Answer(
                        counts,
                        expectedMatches,
                        rows,
                        complete,
                        missing,
                        cursor.isEmpty() ? null : cursor,
                        in.readLong())
                .withForecastFor(readOptional(in))
                .withExtras(readExtras(in));
    }

    private static void writeRows(DataOutput out, Rows rows) throws IOException {
        out.writeInt(rows.size());
        for (int row = 0; row < rows.size(); row++) {
            out.writeByte(rows.idUtf8(row).length);
            out.write(rows.idUtf8(row));
            out.writeByte(rows.label(row).ordinal());
            out.writeFloat(rows.probability(row));
            out.writeInt(rows.ageSeconds(row));
            out.writeBoolean(rows.hasReading(row));
            if (rows.hasReading(row)) {
                out.writeDouble(rows.value(row));
                out.writeLong(rows.seq(row));
            }
            if (rows.label(row) == Label.VERIFIED_MATCH) {
                out.writeLong(rows.verifiedUntilNanos(row));
            }
        }
    }

    private static Rows readRows(DataInput in) throws IOException {
        int size = in.readInt();
        Rows rows = new Rows(size);
        for (int row = 0; row < size; row++) {
            byte[] id = new byte[in.readUnsignedByte()];
            in.readFully(id);
            rows.add(id, LABELS[in.readByte()], in.readFloat());
            rows.setAgeSeconds(row, in.readInt());
            if (in.readBoolean()) {
                rows.setReading(row, in.readDouble(), in.readLong(), 0);
            }
            if (rows.label(row) == Label.VERIFIED_MATCH) {
                rows.setVerifiedUntilNanos(row, in.readLong());
            }
        }
        return rows;
    }

    private static void writeDoubles(DataOutput out, double... numbers) throws IOException {
        for (double number : numbers) {
            out.writeDouble(number);
        }
    }
}

package org.harbinger.wire;

import static org.harbinger.wire.JsonText.ascii;
import static org.harbinger.wire.JsonText.character;

import java.util.Arrays;
import org.harbinger.api.Attributes;
import org.harbinger.api.Field;
import org.harbinger.api.Label;
import org.harbinger.api.Names;
import org.harbinger.api.Prefetch;
import org.harbinger.api.Projection;
import org.harbinger.api.Reason;
import org.harbinger.api.RowTile;
import org.harbinger.api.Rows;
import org.harbinger.api.WireNames;

/**
 * Writes one answer's rows as JSON objects or GeoJSON features, each with a comma after it. It copies runs of {@link TileText}, and
 * writes what depends on the query between them. It works in batches, so that it waits for memory once for many rows.
 */
final class JsonRows {
    private static final int MAX_ROW_BYTES = 768 + 2 * TileText.MOST_ID_BYTES;
    private static final int MAX_TEXTS_BYTES =
            512 + (Names.MAX_TEXT_BYTES + Attributes.MAX_BYTES) * JsonText.MAX_ESCAPE_BYTES;

    private static final Literal FEATURE = Literal.of("{\"type\":\"Feature\",\"id\":\"");
    private static final byte[] GEOMETRY = ascii(",\"geometry\":{\"type\":\"Point\",\"coordinates\":[");
    private static final Literal PROPERTIES = Literal.of("]},\"properties\":");
    private static final Literal ID = Literal.of("{\"id\":\"");
    private static final Literal NULL = Literal.of("null");
    private static final Literal END = Literal.of("},");
    private static final Literal[] LABELS = members("label", Label.values());
    private static final Literal PREDICTED = LABELS[Label.PREDICTED_MATCH.ordinal()];
    private static final Literal[] REASONS = members("reason", Reason.values());
    private static final Literal VERIFIED_FOR = Literal.of(",\"verified_for_ms\":");
    private static final Literal PROBABILITY = Literal.of(",\"probability\":");
    private static final Literal AGE = Literal.of(",\"age_s\":");
    private static final Literal DISTANCE = Literal.of(",\"distance_m\":");
    private static final Literal NAME = Literal.of(",\"name\":");
    private static final Literal ATTRIBUTES = Literal.of(",\"attributes\":{");

    private static final int PREDICTED_ORDINAL = Label.PREDICTED_MATCH.ordinal();

    private static final int LABEL_BIT = Field.LABEL.bit();
    private static final int REASON_BIT = Field.REASON.bit();
    private static final int PROBABILITY_BIT = Field.PROBABILITY.bit();
    private static final int AGE_S_BIT = Field.AGE_S.bit();
    private static final int LAT_BIT = Field.LAT.bit();
    private static final int LON_BIT = Field.LON.bit();
    private static final int DISTANCE_M_BIT = Field.DISTANCE_M.bit();
    private static final int READING_BIT = Field.READING.bit();
    private static final int NAME_BIT = Field.NAME.bit();
    private static final int ATTRIBUTES_BIT = Field.ATTRIBUTES.bit();

    private final boolean geo;
    private final int fieldBits;
    private final int mostRowBytes;
    private final TileText speller = new TileText();

    // For each row of the batch, the text that has its runs, and where they are.
    private final byte[][] texts;
    private final long[] layouts;

    JsonRows(boolean geo, Projection shown, Rows rows) {
        this.geo = geo;
        this.fieldBits = shown.fieldBits() & ~(geo ? LAT_BIT | LON_BIT : 0);
        this.mostRowBytes = MAX_ROW_BYTES + (shown.hasTexts() ? MAX_TEXTS_BYTES : 0);
        this.texts = new byte[Math.min(rows.size(), TileText.MOST_ROWS)][];
        this.layouts = new long[texts.length];
        TileText.prefetchIds(rows.sharedTiles());
    }

    private boolean shows(int fieldBit) {
        return (fieldBits & fieldBit) != 0;
    }

    private static Literal[] members(String name, Enum<?>[] values) {
        return Arrays.stream(values)
                .map(value -> Literal.of(",\"" + name + "\":\"" + WireNames.of(value) + "\""))
                .toArray(Literal[]::new);
    }

    /** Finds the text of each row of a batch. A row that is in no shared tile is spelt now, as far as it is needed. */
    private void findTexts(Rows rows, int[] order, int from, int count, boolean onlyIds) {
        byte[] scratch = TileText.scratch();
        int spelt = 0;
        for (int n = findKept(rows, order, from, 0, count); n < count; n = findKept(rows, order, from, n, count)) {
            RowTile tile = rows.tile(order[from + n]);
            if (tile.isShared()) {
                tile.keepText(speller.spell(tile));
                continue;
            }
            int index = rows.indexInTile(order[from + n]);
            long layout = TileText.spellId(tile, index, scratch, spelt);
            spelt = TileText.idEnd(layout);
            if (!onlyIds) {
                layout |= speller.spellPlaceAndReading(tile, index, scratch, spelt);
                spelt = TileText.readingEnd(layout);
            }
            texts[n] = scratch;
            layouts[n++] = layout;
        }
    }

    /** Does that, from the batch's row {@code first} on, while tiles have their text. Returns the row at which it stopped. */
    private int findKept(Rows rows, int[] order, int from, int first, int count) {
        for (int n = first; n < count; n++) {
            int row = order[from + n];
            byte[] text = rows.tile(row).text();
            if (text == null) {
                return n;
            }
            texts[n] = text;
            layouts[n] = TileText.layout(text, rows.indexInTile(row));
        }
        return count;
    }

    /** See {@link AnswerSyntax#rejected}. */
    int rejected(Bytes out, Rows rows, int[] order, int from, int to, int untilBytes) {
        int count = Math.min(to - from, texts.length);
        findTexts(rows, order, from, count, true);
        out.reserve(count * (TileText.MOST_ID_BYTES + 32) + TileText.SPARE_BYTES);
        byte[] json = out.array();
        int at = out.size();
        int n = 0;
        for (; n < count && at < untilBytes; n++) {
            at = TileText.copyId(texts[n], layouts[n], json, ID.write(json, at));
            at = END.write(json, probability(json, at, rows.probability(order[from + n])));
        }
        out.resize(at);
        return from + n;
    }

    /** See {@link AnswerSyntax#candidates}. */
    int candidates(Bytes out, Rows rows, int[] order, int from, int to, int untilBytes, long arrivedNanos) {
        int count = Math.min(to - from, texts.length);
        findTexts(rows, order, from, count, false);
        long loaded = 0;
        for (int n = 0; n < count; n++) {
            loaded += TileText.prefetchPlaceAndReading(texts[n], layouts[n]);
        }
        Prefetch.use(loaded);
        int n = 0;
        for (; n < count && out.size() < untilBytes; n++) {
            out.reserve(mostRowBytes);
            out.resize(candidate(out.array(), out.size(), rows, order[from + n], texts[n], layouts[n], arrivedNanos));
        }
        return from + n;
    }

    private int candidate(byte[] json, int start, Rows rows, int row, byte[] text, long layout, long arrivedNanos) {
        int at = geo ? feature(json, start, text, layout) : start;
        at = TileText.copyId(text, layout, json, ID.write(json, at));
        at = label(json, at, rows, row, arrivedNanos);
        at = probability(json, at, rows.probability(row));
        if (shows(AGE_S_BIT) && rows.ageSeconds(row) != Rows.NO_AGE) {
            at = JsonText.integer(json, AGE.write(json, at), rows.ageSeconds(row));
        }
        at = TileText.copyPlace(text, layout, shows(LAT_BIT), shows(LON_BIT), json, at);
        double distanceMeters = rows.distanceMeters(row);
        if (shows(DISTANCE_M_BIT) && !Double.isNaN(distanceMeters)) {
            at = JsonText.twoPlaces(json, DISTANCE.write(json, at), (long) (distanceMeters * 100));
        }
        at = shows(READING_BIT) ? TileText.copyReading(text, layout, json, at) : at;
        at = shows(NAME_BIT | ATTRIBUTES_BIT) ? nameAndAttributes(json, at, rows, row) : at;
        return END.write(json, geo ? character(json, at, '}') : at);
    }

    /** A feature, up to its properties. */
    private static int feature(byte[] json, int start, byte[] text, long layout) {
        int at = TileText.copyId(text, layout, json, FEATURE.write(json, start));
        at = TileText.copyCoordinates(text, layout, json, JsonText.raw(json, at, GEOMETRY));
        return PROPERTIES.write(json, at);
    }

    private int label(byte[] json, int start, Rows rows, int row, long arrivedNanos) {
        boolean labelled = shows(LABEL_BIT);
        if (rows.labelOrdinal(row) == PREDICTED_ORDINAL) {
            return labelled ? PREDICTED.write(json, start) : start;
        }
        Label label = rows.label(row);
        int at = labelled ? LABELS[label.ordinal()].write(json, start) : start;
        if (label == Label.UNCHECKED && shows(REASON_BIT)) {
            return REASONS[rows.reason(row).ordinal()].write(json, at);
        }
        if (label == Label.VERIFIED_MATCH && labelled) {
            long verifiedForMillis = (rows.verifiedUntilNanos(row) - arrivedNanos) / 1_000_000;
            return JsonText.integer(json, VERIFIED_FOR.write(json, at), verifiedForMillis);
        }
        return at;
    }

    private int probability(byte[] json, int start, float probability) {
        if (!shows(PROBABILITY_BIT)) {
            return start;
        }
        int at = PROBABILITY.write(json, start);
        return Float.isNaN(probability)
                ? NULL.write(json, at)
                : JsonText.chance(json, at, AnswerSyntax.tenThousandths(probability));
    }

    private int nameAndAttributes(byte[] json, int start, Rows rows, int row) {
        int at = start;
        if (shows(NAME_BIT)) {
            at = quoted(json, NAME.write(json, at), rows.nameUtf8(row), 0, rows.nameUtf8(row).length);
        }
        if (shows(ATTRIBUTES_BIT)) {
            at = ATTRIBUTES.write(json, at);
            byte[] packed = rows.attributes(row).packed();
            for (int from = 0, written = 0; from < packed.length; written++) {
                int to = from + 1 + Byte.toUnsignedInt(packed[from]);
                at = written == 0 ? at : character(json, at, written % 2 == 0 ? ',' : ':');
                at = quoted(json, at, packed, from + 1, to);
                from = to;
            }
            at = character(json, at, '}');
        }
        return at;
    }

    private static int quoted(byte[] json, int at, byte[] utf8, int from, int to) {
        return character(json, JsonText.escaped(json, character(json, at, '"'), utf8, from, to), '"');
    }
}

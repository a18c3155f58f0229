package org.harbinger.wire;

import static org.harbinger.wire.JsonMembers.AGE;
import static org.harbinger.wire.JsonMembers.ALONG;
import static org.harbinger.wire.JsonMembers.COORDINATES;
import static org.harbinger.wire.JsonMembers.DISTANCE;
import static org.harbinger.wire.JsonMembers.END;
import static org.harbinger.wire.JsonMembers.FEATURE;
import static org.harbinger.wire.JsonMembers.GEOMETRY;
import static org.harbinger.wire.JsonMembers.ID;
import static org.harbinger.wire.JsonMembers.LABELS;
import static org.harbinger.wire.JsonMembers.LAT;
import static org.harbinger.wire.JsonMembers.LON;
import static org.harbinger.wire.JsonMembers.PREDICTED;
import static org.harbinger.wire.JsonMembers.PROBABILITY;
import static org.harbinger.wire.JsonMembers.PROPERTIES;
import static org.harbinger.wire.JsonMembers.REASONS;
import static org.harbinger.wire.JsonMembers.SEQ;
import static org.harbinger.wire.JsonMembers.TAKEN_AT;
import static org.harbinger.wire.JsonMembers.VALUE;
import static org.harbinger.wire.JsonText.character;

import org.harbinger.api.Field;
import org.harbinger.api.Label;
import org.harbinger.api.Names;
import org.harbinger.api.Probabilities;
import org.harbinger.api.RowCells;
import org.harbinger.api.Rows;

/**
 * Writes what {@link JsonRows} would for a run of <em>usual</em> rows, whose ids need no escapes and whose numbers fit their
 * {@link RowDigits}. Its loops call nothing that is not inlined. {@link RowDeflater} follows the order of their members.
 */
final class UsualRows {
    /** With the bytes that may be overwritten after it. */
    static final int MOST_ROW_BYTES = 448 + 2 * Names.MAX_ID_BYTES;

    private static final int LABEL_BIT = Field.LABEL.bit();
    private static final int REASON_BIT = Field.REASON.bit();
    static final int PROBABILITY_BIT = Field.PROBABILITY.bit();
    static final int AGE_S_BIT = Field.AGE_S.bit();
    static final int LAT_BIT = Field.LAT.bit();
    static final int LON_BIT = Field.LON.bit();
    static final int DISTANCE_M_BIT = Field.DISTANCE_M.bit();
    private static final int PREDICTED_ORDINAL = Label.PREDICTED_MATCH.ordinal();
    private static final int UNCHECKED_ORDINAL = Label.UNCHECKED.ordinal();

    private final boolean geo;
    private final boolean along;
    private final int fieldBits;

    UsualRows(boolean geo, boolean along, int fieldBits) {
        this.geo = geo;
        this.along = along;
        this.fieldBits = geo ? fieldBits & ~(LAT_BIT | LON_BIT) : fieldBits;
    }

    /** Writes rejected rows with an id and a probability, up to one that is not usual, and gives its index. It notes where each starts. */
    static int rejected(Bytes out, Rows rows, int[] order, int from, int to, int[] starts) {
        byte[] json = out.array();
        long[] cells = rows.cells();
        byte[] ids = rows.idText();
        int at = out.size();
        int next = from;
        for (; next < to; next++) {
            int row = order[next];
            float probability = RowCells.probability(cells, row);
            if (!RowDigits.isUsual(probability)) {
                break;
            }
            starts[next - from] = at;
            int idStart = RowCells.idStart(cells, row);
            at = id(json, ID.write(json, at), ids, idStart, RowCells.idEnd(cells, row) - idStart);
            long digits = (long) JsonText.fourDigits(Probabilities.tenThousandths(probability)) << Short.SIZE;
            at = END.write(json, JsonText.fraction(json, PROBABILITY.write(json, at), digits, JsonText.CHANCE));
        }
        out.resize(at);
        return next;
    }

    /** Writes some rows of a batch, and notes where each starts. It leaves out readings that do not fit, estimates and texts. */
    int candidates(byte[] json, int start, RowDigits digits, byte[] ids, int from, int to) {
        long[] words = digits.words;
        int[] starts = digits.starts;
        Degrees lats = digits.lats;
        Degrees lons = digits.lons;
        JsonText.Day day = digits.day;
        int shown = shownOf(digits);
        int reading = digits.readingFrom(from);
        int at = start;
        for (int n = from; n < to; n++) {
            int first = n * RowDigits.WORDS;
            long head = RowDigits.head(words, n);
            starts[n] = at;
            at = geo ? feature(json, at, digits, ids, n) : at;
            at = id(json, ID.write(json, at), ids, RowDigits.idStart(head), RowDigits.idBytes(head));
            at = label(json, at, RowDigits.verdict(head));
            if ((shown & PROBABILITY_BIT) != 0) {
                at = PROBABILITY.write(json, at);
                at = JsonText.fraction(json, at, words[first + RowDigits.PROBABILITY], JsonText.CHANCE);
            }
            if ((shown & AGE_S_BIT) != 0) {
                at = JsonText.whole(json, AGE.write(json, at), words[first + RowDigits.AGE]);
            }
            if ((shown & LAT_BIT) != 0) {
                at = lats.write(json, LAT.write(json, at), words[first + RowDigits.LAT]);
            }
            if ((shown & LON_BIT) != 0) {
                at = lons.write(json, LON.write(json, at), words[first + RowDigits.LON]);
            }
            if ((shown & DISTANCE_M_BIT) != 0) {
                at = along ? ALONG.write(json, at) : DISTANCE.write(json, at);
                at = JsonText.decimal(json, at, words[first + RowDigits.DISTANCE], JsonText.TWO_PLACES);
            }
            if ((digits.readings >>> n & 1) != 0) {
                long millis = words[reading + RowDigits.MILLIS];
                at = VALUE.write(json, at);
                at = JsonText.decimal(json, at, words[reading + RowDigits.VALUE], JsonText.FOUR_PLACES);
                at = JsonText.whole(json, SEQ.write(json, at), words[reading + RowDigits.SEQ]);
                at = day.write(json, TAKEN_AT.write(json, at), words[reading + RowDigits.CLOCK], millis);
                at = character(json, at, '}');
                reading += RowDigits.READING_WORDS;
            }
            at = END.write(json, geo ? character(json, at, '}') : at);
        }
        return at;
    }

    /** The {@link Field#bit}s of the members that a batch's rows have. */
    int shownOf(RowDigits digits) {
        return digits.hasDistances ? fieldBits : fieldBits & ~DISTANCE_M_BIT;
    }

    int distanceNameBytes() {
        return (along ? ALONG : DISTANCE).length();
    }

    private static int id(byte[] json, int at, byte[] ids, int start, int bytes) {
        return character(json, JsonText.words(json, at, ids, start, bytes), '"');
    }

    private static int feature(byte[] json, int start, RowDigits digits, byte[] ids, int n) {
        long head = RowDigits.head(digits.words, n);
        int at = id(json, FEATURE.write(json, start), ids, RowDigits.idStart(head), RowDigits.idBytes(head));
        at = COORDINATES.write(json, GEOMETRY.write(json, at));
        at = character(json, digits.lons.write(json, at, digits.words[n * RowDigits.WORDS + RowDigits.LON]), ',');
        return PROPERTIES.write(json, digits.lats.write(json, at, digits.words[n * RowDigits.WORDS + RowDigits.LAT]));
    }

    /** Writes the label and the reason. A verified row needs more. */
    int label(byte[] json, int start, int verdict) {
        int label = Rows.labelIn(verdict);
        boolean labelled = (fieldBits & LABEL_BIT) != 0;
        if (label == PREDICTED_ORDINAL) {
            return labelled ? PREDICTED.write(json, start) : start;
        }
        int at = labelled ? LABELS[label].write(json, start) : start;
        return hasReason(label) ? REASONS[Rows.reasonIn(verdict)].write(json, at) : at;
    }

    /** How much that writes. */
    int labelBytes(int verdict) {
        int label = Rows.labelIn(verdict);
        return ((fieldBits & LABEL_BIT) != 0 ? LABELS[label].length() : 0)
                + (hasReason(label) ? REASONS[Rows.reasonIn(verdict)].length() : 0);
    }

    private boolean hasReason(int label) {
        return label == UNCHECKED_ORDINAL && (fieldBits & REASON_BIT) != 0;
    }
}

package org.harbinger.wire;

import java.nio.charset.StandardCharsets;
import java.util.List;
import org.harbinger.api.Label;
import org.harbinger.api.Projection;
import org.harbinger.api.Rows;
import org.harbinger.api.SensorGroup;

/**
 * Upper bounds on what the parts of an answer take once they are encoded, so that their memory can be charged before it is taken. They
 * are those of JSON, since the binary forms are shorter.
 */
public final class EncodedSizes {
    /** Every usual member of a row with its longest value, but for the id's text. */
    private static final int ROW_BYTES = 344;

    private static final int FEATURE_BYTES = 64;
    private static final int ESTIMATE_BYTES = 112;
    private static final int TEXT_NAMES_BYTES = 32;
    /** A group as a feature, without its key's text and its best row. */
    private static final int GROUP_BYTES = 448;

    private EncodedSizes() {}

    /** Of all of some rows. */
    public static long ofRows(Format format, Projection shown, Rows rows) {
        if (rows.size() == 0) {
            return 0;
        }
        long bytes =
                (long) rows.size() * fixedBytes(format, shown) + (long) idTimes(format) * rows.idEnd(rows.size() - 1);
        for (int row = 0; shown.hasTexts() && row < rows.size(); row++) {
            bytes += textBytes(format, rows, row);
        }
        return bytes;
    }

    static int ofRow(Format format, Projection shown, Rows rows, int row) {
        return fixedBytes(format, shown)
                + idTimes(format) * (rows.idEnd(row) - rows.idStart(row))
                + (shown.hasTexts() ? textBytes(format, rows, row) : 0);
    }

    /** With its best row, of which the binary forms repeat only the id, unless it is rejected. Then they have it as JSON. */
    static int ofGroup(Format format, Projection shown, Rows rows, SensorGroup group) {
        int best = group.best();
        int bestBytes = isBinary(format) && rows.label(best) != Label.REJECTED
                ? ofText(rows.id(best))
                : ofRow(isBinary(format) ? Format.JSON : format, shown, rows, best);
        return GROUP_BYTES + (group.key() == null ? 0 : ofText(group.key())) + bestBytes;
    }

    /** Of a list of strings. */
    public static long ofTexts(List<String> texts) {
        long bytes = 0;
        for (int i = 0; i < texts.size(); i++) {
            bytes += ofText(texts.get(i));
        }
        return bytes;
    }

    /** With its quotes and a comma. Jackson may write a letter of four bytes as two escapes. */
    public static int ofText(String text) {
        byte[] utf8 = text.getBytes(StandardCharsets.UTF_8);
        int pairs = text.length() - text.codePointCount(0, text.length());
        return 3 + JsonText.escapedBytes(utf8, 0, utf8.length) + 8 * pairs;
    }

    private static boolean isBinary(Format format) {
        return format == Format.BINARY || format == Format.PACKED;
    }

    private static int fixedBytes(Format format, Projection shown) {
        return ROW_BYTES
                + (format == Format.GEOJSON ? FEATURE_BYTES : 0)
                + (shown.hasEstimates() ? ESTIMATE_BYTES : 0)
                + (shown.hasTexts() ? TEXT_NAMES_BYTES : 0);
    }

    /** An id has no control characters, so escapes at most double it. A feature has it twice. */
    private static int idTimes(Format format) {
        return format == Format.GEOJSON ? 4 : 2;
    }

    private static int textBytes(Format format, Rows rows, int row) {
        byte[] name = rows.nameUtf8(row);
        byte[] packed = rows.attributes(row).packed();
        if (isBinary(format)) {
            return name.length + packed.length;
        }
        int bytes = JsonText.escapedBytes(name, 0, name.length);
        for (int from = 0; from < packed.length; ) {
            int to = from + 1 + Byte.toUnsignedInt(packed[from]);
            bytes += 3 + JsonText.escapedBytes(packed, from + 1, to);
            from = to;
        }
        return bytes;
    }
}

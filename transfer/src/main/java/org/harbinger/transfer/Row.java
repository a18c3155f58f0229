package org.harbinger.transfer;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.harbinger.api.Refusal;
import org.jspecify.annotations.Nullable;

/**
 * One record of a file, in any format, as text by meaning.
 *
 * @param line where it starts, from 1
 * @param cells without the columns that the file lacks
 * @param others the text of {@link Layout#others}
 * @param pointMayGroup whether the file comes from a locale that writes a thousand as 1.000
 * @param open whether the file ends in the last cell, so that more of it may be missing
 * @param flaw why the record as a whole cannot be used, if so.
 */
record Row(
        long line,
        Map<Column, String> cells,
        Layout layout,
        List<String> others,
        boolean pointMayGroup,
        boolean open,
        @Nullable Refusal flaw) {

    /** Takes a file's records in order. */
    interface Sink {
        void accept(Row row);

        /** Stands for a record that is no row, or that the operator's filter leaves out. */
        void skip(Skipped.Why why, long line);

        /** Takes the text of a line that is no row, such as a title. */
        void remark(long line, String text);
    }

    Row(long line, Map<Column, String> cells, boolean pointMayGroup, @Nullable Refusal flaw) {
        this(line, cells, Layout.NONE, List.of(), pointMayGroup, false, flaw);
    }

    /** Empty if the cell is blank or absent. */
    String text(Column column) {
        return cells.getOrDefault(column, "");
    }

    /** A missing id stays missing. */
    Row withIdPrefix(String prefix) {
        if (text(Column.ID).isEmpty()) {
            return this;
        }
        Map<Column, String> prefixed = new EnumMap<>(cells);
        prefixed.put(Column.ID, prefix + text(Column.ID));
        return new Row(line, prefixed, layout, others, pointMayGroup, open, flaw);
    }

    /** The place in the layout of an open row's last cell. */
    int lastPosition() {
        return CsvShape.width(layout.names().stream().map(ColumnName::text).toList()) - 1;
    }

    void requireSound() {
        if (flaw != null) {
            throw flaw;
        }
    }
}

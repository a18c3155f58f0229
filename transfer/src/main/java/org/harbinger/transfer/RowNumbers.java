package org.harbinger.transfer;

/** Notices a history whose ids merely count its rows, while its sensors are in a column with a name that is not known. */
final class RowNumbers {
    private static final int FEWEST_ROWS = 3;

    private long rows;
    private long next;
    private boolean counting = true;

    void add(Row row, int prefixChars) {
        String id = row.text(Column.ID);
        if (counting && id.length() > prefixChars) {
            String number = id.substring(prefixChars);
            ColumnName column = row.layout().nameOf(Column.ID);
            counting = column != null
                    && Column.ID.isOwn(column.plain())
                    && number.matches("\\d{1,18}")
                    && (rows++ == 0 || Long.parseLong(number) == next);
            next = counting ? Long.parseLong(number) + 1 : 0;
        }
    }

    void requireNone(Source.Contents file) {
        if (counting && rows >= FEWEST_ROWS && !file.others().isEmpty()) {
            throw new BadFile("the ids count the rows, so the sensor may be in one of " + file.others()
                    + "; say which column has it with --id-column NAME");
        }
    }
}

package org.harbinger.transfer;

import java.util.function.BooleanSupplier;

/**
 * Keeps a JSON file to one source of ids. A feature's own id, or a station's other than {@code station_id}, is often a
 * row number. So it stands in only where no record of the whole file has a proper one.
 */
final class JsonIds {
    private final BooleanSupplier anyInFile;
    private boolean seenProper;
    private boolean asked;

    /** {@code anyInFile} looks through the whole file for a proper id. It is called once at most. */
    JsonIds(BooleanSupplier anyInFile) {
        this.anyInFile = anyInFile;
    }

    void noteProper() {
        seenProper = true;
    }

    boolean seenProper() {
        return seenProper;
    }

    boolean allowStandIn() {
        if (!seenProper && !asked) {
            asked = true;
            seenProper = anyInFile.getAsBoolean();
        }
        return !seenProper;
    }
}

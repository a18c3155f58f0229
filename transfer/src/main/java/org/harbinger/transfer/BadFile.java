package org.harbinger.transfer;

/** A file that cannot be read without guessing. It is raised before anything is changed, and names the cure. */
public final class BadFile extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    BadFile(String message) {
        super(CellText.printable(message, 600));
    }

    BadFile(long line, String message) {
        this("line " + line + ": " + message);
    }
}

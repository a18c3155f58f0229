package org.harbinger.transfer;

/** Hears how far a transfer has come. */
public interface Progress {
    /** {@code total} is 0 while it is unknown. */
    void at(String stage, long done, long total);
}

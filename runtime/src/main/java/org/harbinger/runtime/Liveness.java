package org.harbinger.runtime;

/**
 * Decides when a connection is dead. After a silent partition TCP may take minutes to notice, or to retransmit once it
 * has healed; a fresh connection takes a round trip.
 *
 * <p>Whoever has received data answers within a tick, with a receipt if it has nothing else to say. So silence after
 * sending is a fault, while an unused connection carries nothing. Time is counted in ticks, so a process that was
 * paused does not blame its peers. For the connection's thread only.
 */
final class Liveness {
    static final long TICK_MILLIS = 500;
    static final int MAX_SILENT_TICKS = 8;

    enum Verdict {
        FINE,
        SEND_RECEIPT,
        SILENT,
        UNUSED
    }

    private final int maxUnusedTicks;
    private boolean owesAnswer;
    private boolean awaitsAnswer;
    private int silentTicks;
    private int unusedTicks;

    Liveness(int maxUnusedTicks) {
        this.maxUnusedTicks = maxUnusedTicks;
    }

    void sentData() {
        owesAnswer = false;
        awaitsAnswer = true;
        unusedTicks = 0;
    }

    void receivedData() {
        receivedReceipt();
        owesAnswer = true;
        unusedTicks = 0;
    }

    void receivedReceipt() {
        awaitsAnswer = false;
        silentTicks = 0;
    }

    Verdict tick() {
        if (awaitsAnswer && ++silentTicks > MAX_SILENT_TICKS) {
            return Verdict.SILENT;
        }
        if (owesAnswer) {
            owesAnswer = false;
            return Verdict.SEND_RECEIPT;
        }
        return ++unusedTicks > maxUnusedTicks ? Verdict.UNUSED : Verdict.FINE;
    }
}

package org.harbinger.index.calls;

import org.harbinger.api.Refusal;
import org.harbinger.index.metadata.wire.WriteStamp;

/**
 * A write's place among all writes. Every write, even one that changes nothing, leaves its ticket on what it is for, and
 * commits only while the ticket that it read there has not changed. So it cannot undo a write with a higher ticket,
 * wherever it is delayed.
 *
 * @param epoch the forced recovery after which the ticket was issued
 * @param mark see {@link RequestArrival.Terms}
 * @param mayFollow the highest ticket whose write this one may replace. A client's ticket follows just the lower ones.
 *     A request without one follows those that were surely issued before it had been here for {@link
 *     #SIMULTANEOUS_MILLIS}, which may be more or fewer.
 * @param carried whether the request came with the ticket
 */
public record WriteOrder(long epoch, long ticket, int mark, long mayFollow, boolean carried) {
    /** Writes without tickets that arrive within this of one another are both saved, in either order. */
    public static final long SIMULTANEOUS_MILLIS = 40;

    public static WriteOrder of(Ticket ticket, int mark) {
        return new WriteOrder(ticket.epoch(), ticket.number(), mark, ticket.number() - 1, true);
    }

    public WriteStamp stamp() {
        return WriteStamp.newBuilder().setTicket(ticket).setMark(mark).build();
    }

    /** Whether {@code last} was left by an earlier try of this write, whose precondition therefore held. */
    public boolean repeats(WriteStamp last) {
        return last.getMark() == mark && (carried ? last.getTicket() == ticket : last.getTicket() >= ticket);
    }

    /** Whether {@code last} is of a write that this one must not undo. */
    public boolean isOvertakenBy(WriteStamp last) {
        boolean sameConnection = !carried && last.getMark() == mark;
        return last.getTicket() > mayFollow && !sameConnection && !repeats(last);
    }

    /**
     * Whether this write must leave the number in {@code last}, and change only its mark. Otherwise a run of simultaneous
     * writes could lead back to a much earlier one.
     */
    public boolean keepsTicketOf(WriteStamp last) {
        return last.getTicket() > ticket;
    }

    /** The failure of a write that has to give way. Repeating one without a ticket makes a new write, which comes last. */
    public Refusal overtaken(String thing, WriteStamp last) {
        if (!carried) {
            return new Refusal(
                    Refusal.Code.UNAVAILABLE,
                    "a write to " + thing + " that arrived later was saved first, as far as this server can tell;"
                            + " repeat this one if it is still wanted");
        }
        return new Refusal(
                Refusal.Code.CONFLICT,
                Ticket.HEADER,
                last.getTicket() == ticket
                        ? "a different write to " + thing + " was saved under this ticket; take one for each request"
                        : "a write to " + thing + " with a later ticket was saved first;"
                                + " make this one again, with a new ticket, if it is still wanted");
    }
}

package org.harbinger.index.calls;

import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.regex.Pattern;
import org.harbinger.api.Refusal;
import org.harbinger.runtime.Checksum;

/**
 * A place in the order of one cluster's writes. Clients see it as opaque text.
 *
 * <p>The text ends in a checksum that covers the cluster's id, so any server can tell a ticket that is made up, damaged
 * or another cluster's without asking its issuer. It need not stop a forger, who would need the operator's token as well.
 *
 * @param epoch the forced recovery after which it was issued
 */
public record Ticket(long epoch, long number) {
    public static final String HEADER = "Harbinger-Ticket";

    private static final Pattern TEXT = Pattern.compile("[0-9a-f]{40}");

    public String text(long clusterId) {
        byte[] checked = ByteBuffer.allocate(3 * Long.BYTES)
                .putLong(clusterId)
                .putLong(epoch)
                .putLong(number)
                .array();
        HexFormat hex = HexFormat.of();
        return hex.toHexDigits(epoch) + hex.toHexDigits(number) + hex.toHexDigits(Checksum.crc32c(checked));
    }

    /** Refuses any text that the cluster with this id did not make. */
    public static Ticket parse(String text, long clusterId) {
        if (TEXT.matcher(text).matches()) {
            Ticket ticket =
                    new Ticket(HexFormat.fromHexDigitsToLong(text, 0, 16), HexFormat.fromHexDigitsToLong(text, 16, 32));
            if (ticket.text(clusterId).equals(text)) {
                return ticket;
            }
        }
        throw neverIssued();
    }

    public static Refusal neverIssued() {
        return Refusal.invalid(HEADER, "was not issued by this cluster; take one with POST /v1/tickets");
    }
}

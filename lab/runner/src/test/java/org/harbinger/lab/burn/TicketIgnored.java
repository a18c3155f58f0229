package org.harbinger.lab.burn;

import org.harbinger.index.calls.WriteOrder;
import org.harbinger.index.metadata.wire.WriteStamp;
import org.harbinger.lab.burn.BuggyBuild.Replaces;

/** A planted bug, like those in {@link Bugs}: a write to a sensor is saved though one with a later ticket was saved first. */
public final class TicketIgnored {
    @Replaces(call = "WriteOrder.isOvertakenBy", in = "index.directory.SensorWriter")
    public static boolean isOvertakenBy(WriteOrder order, WriteStamp last) {
        return !order.carried() && order.isOvertakenBy(last);
    }

    private TicketIgnored() {}
}

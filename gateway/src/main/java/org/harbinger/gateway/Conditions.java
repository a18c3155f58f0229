package org.harbinger.gateway;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import org.harbinger.protocol.Radio.Hold;
import org.harbinger.protocol.wire.Arm;
import org.harbinger.protocol.wire.Arming;

/** An arm in the query parameters of draft-ietf-core-conditional-attributes. */
final class Conditions {
    /** They name two edges, and {@code c.pmin} is a bucket that holds one report and starts empty. */
    static final Hold HOLD = new Hold(Arming.ARMING_ARMED, 2, 1);

    /** What a device's float can tell apart. */
    private static final int DIGITS = 7;

    private Conditions() {}

    /**
     * Either limit is crossed in both directions. Notifications are confirmable, so a lost one is repeated, and a device
     * whose gateway has gone drops its arm (RFC 7641, 4.5). No parameter hastens a leap, so that waits for the period too.
     */
    static List<String> of(Arm arm) {
        List<String> query = new ArrayList<>();
        // A boolean resource takes no limits, and reports each change anyway.
        if (!arm.getTwoState()) {
            List<Double> limits =
                    arm.getEdgesList().stream().limit(HOLD.edges()).sorted().toList();
            query.add("c.lt=" + decimal(limits.getFirst(), RoundingMode.CEILING));
            if (limits.size() > 1) {
                query.add("c.gt=" + decimal(Math.nextDown(limits.getLast()), RoundingMode.FLOOR));
            }
        }
        query.add("c.pmin=" + gapMillis(arm) / 1000);
        if (arm.getPeriodMs() > 0) {
            // The second must be greater, and without it the device may wait for as long as it likes.
            long seconds = Math.ceilDiv(arm.getPeriodMs(), 1000);
            query.add("c.epmin=" + seconds);
            query.add("c.epmax=" + (seconds + 1));
        }
        query.add("c.con=1");
        return query;
    }

    /** 0 if the arm's share of the budget is too small for a report and its repeats. */
    static int gapMillis(Arm arm) {
        return Hold.singleGapMillis(arm.getGapMs(), arm.getBurst());
    }

    /** An edge next to zero is tiny, and is rounded to a number of decimals that a device can read. */
    private static String decimal(double limit, RoundingMode rounding) {
        return BigDecimal.valueOf(limit)
                .round(new MathContext(DIGITS, rounding))
                .setScale(2 * DIGITS, rounding)
                .stripTrailingZeros()
                .toPlainString();
    }
}

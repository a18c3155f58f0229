package org.harbinger.core.plan;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.harbinger.api.Reason;
import org.harbinger.core.ledger.Ledger;
import org.harbinger.core.ledger.Reads;
import org.harbinger.core.plan.wire.Verified;
import org.harbinger.core.table.SensorTable;
import org.jspecify.annotations.Nullable;

/**
 * Rations the reads that apps ask for with {@code confidence=1} or a strict {@code max_age_s}, which pay no price. Writer thread only.
 *
 * <p>Apps share no allowance, so none can use up another's. An app may have each sensor read three times an hour, a
 * tenth of the legal budget, and all of a shard's at that pace. A read beyond a sensor's three is a <em>repeat</em>,
 * and comes from a small allowance that does not grow with the shard: an app can watch a few sensors closely, but not a
 * district. What apps do share, they leave for each other: a repeat does not take a sensor's last read while another
 * app is verifying here, and an app that asks for much gives way at a busy gateway.
 *
 * <p>Each allowance is a bucket, kept as the moment up to which its refill has been spent.
 */
final class Verification {
    private static final long HOUR_MILLIS = 3_600_000;
    private static final long SENSOR_REFILL_MILLIS = HOUR_MILLIS / 3;
    private static final long SENSOR_SAVINGS_MILLIS = (Ledger.BURST - 1) * SENSOR_REFILL_MILLIS;
    private static final double REPEAT_REFILL_MILLIS = 500;
    private static final long SAVINGS_MILLIS = 120_000;
    private static final double MODEST_READS = SAVINGS_MILLIS / REPEAT_REFILL_MILLIS;
    private static final double BUSY_GATEWAY_LOAD = 0.7;

    /** One app's buckets. A sensor's is kept only until it is full again, which bounds them by an hour's reads. */
    private static final class Allowance {
        final Int2LongOpenHashMap sensorPaidMillis = new Int2LongOpenHashMap();
        double readsPaidMillis;
        double repeatsPaidMillis;
        long askedMillis;
    }

    private final SensorTable table;
    private final Map<String, Allowance> byApp = new TreeMap<>();
    private long tidiedMillis;
    private long lastMillis;
    private long steppedBackMillis;

    Verification(SensorTable table) {
        this.table = table;
    }

    static int leastPeriodSeconds(int sensors) {
        return (int) Math.ceil(Math.min(sensors * REPEAT_REFILL_MILLIS, SENSOR_REFILL_MILLIS) / 1000);
    }

    /** Charges a read to the app that is asking. Returns null if it could pay, and otherwise why not. */
    @Nullable
    Reason pay(int slot, long wallMillis, Reads reads) {
        steppedBackMillis += Math.max(0, lastMillis - wallMillis);
        lastMillis = wallMillis;
        long nowMillis = wallMillis + steppedBackMillis;
        tidy(nowMillis);
        Allowance app = byApp.computeIfAbsent(reads.askingApp(), _ -> new Allowance());
        app.askedMillis = nowMillis;
        double refillMillis = Math.min(REPEAT_REFILL_MILLIS, (double) SENSOR_REFILL_MILLIS / table.size());
        double fullMillis = (double) (nowMillis - SAVINGS_MILLIS);
        // Only another leader's clock can have put these further ahead.
        app.readsPaidMillis = Math.min(app.readsPaidMillis, nowMillis + REPEAT_REFILL_MILLIS);
        app.repeatsPaidMillis = Math.min(app.repeatsPaidMillis, nowMillis + REPEAT_REFILL_MILLIS);
        double readsPaidMillis = Math.max(app.readsPaidMillis, fullMillis);
        if (readsPaidMillis > nowMillis) {
            return Reason.BUDGET;
        }
        double recentReads = (readsPaidMillis - fullMillis) / refillMillis;
        if (recentReads > MODEST_READS && reads.gatewayLoad(slot) > BUSY_GATEWAY_LOAD) {
            return Reason.GATEWAY_BUSY;
        }
        long sensorPaidMillis = Math.max(app.sensorPaidMillis.get(slot), nowMillis - SENSOR_SAVINGS_MILLIS);
        double repeatsPaidMillis = Math.max(app.repeatsPaidMillis, fullMillis);
        if (sensorPaidMillis <= nowMillis) {
            app.sensorPaidMillis.put(slot, sensorPaidMillis + SENSOR_REFILL_MILLIS);
        } else if (repeatsPaidMillis > nowMillis || (byApp.size() > 1 && reads.available(slot) < 2)) {
            return Reason.BUDGET;
        } else {
            app.repeatsPaidMillis = repeatsPaidMillis + REPEAT_REFILL_MILLIS;
        }
        app.readsPaidMillis = readsPaidMillis + refillMillis;
        return null;
    }

    /** The allowances that are not full, for a later leader or a rebuilt shard. Slots differ there, so sensors' own are left out. */
    List<Verified> spent() {
        return byApp.entrySet().stream()
                .filter(app -> app.getValue().readsPaidMillis > lastMillis + steppedBackMillis - SAVINGS_MILLIS
                        || app.getValue().repeatsPaidMillis > lastMillis + steppedBackMillis - SAVINGS_MILLIS)
                .map(app -> Verified.newBuilder()
                        .setApp(app.getKey())
                        .setReadsPaidMs((long) app.getValue().readsPaidMillis - steppedBackMillis)
                        .setRepeatsPaidMs((long) app.getValue().repeatsPaidMillis - steppedBackMillis)
                        .build())
                .toList();
    }

    void adopt(List<Verified> spent) {
        byApp.keySet().retainAll(spent.stream().map(Verified::getApp).collect(Collectors.toSet()));
        for (Verified verified : spent) {
            Allowance app = byApp.computeIfAbsent(verified.getApp(), _ -> new Allowance());
            app.readsPaidMillis = (double) (verified.getReadsPaidMs() + steppedBackMillis);
            app.repeatsPaidMillis = (double) (verified.getRepeatsPaidMs() + steppedBackMillis);
            app.askedMillis = (long) Math.max(app.readsPaidMillis, app.repeatsPaidMillis);
        }
    }

    private void tidy(long nowMillis) {
        if (nowMillis - tidiedMillis < SAVINGS_MILLIS) {
            return;
        }
        tidiedMillis = nowMillis;
        byApp.values().removeIf(app -> nowMillis - app.askedMillis > HOUR_MILLIS);
        for (Allowance app : byApp.values()) {
            app.sensorPaidMillis.values().removeIf((long paid) -> paid < nowMillis - SENSOR_SAVINGS_MILLIS);
            app.sensorPaidMillis.trim();
        }
    }
}

package org.harbinger.index.probe;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import org.harbinger.index.shard.wire.GatewayClock;

/**
 * Measures an error that all servers share, by gateways' wall clocks. It takes most of the gateways that give a time, wrong alike, so
 * one wrong clock is outvoted. The result only ever casts doubt. For the group's loop. See journal/gateways-as-witnesses.md.
 */
final class WallWitnesses {
    /** Clocks under NTP differ by less. */
    private static final long NOISE_MILLIS = 20;

    /** Gateways that show one error of the servers' differ by less. */
    private static final long ALIKE_MILLIS = 2_000;

    /** An idle gateway is asked three times in this long. */
    private static final long KEPT_MILLIS = 35_000;

    /** No push is older. It keeps sums of leads from overflowing. */
    private static final long MOST_LEAD_MILLIS = 366 * 86_400_000L;

    /** Far beyond any date, and safe to add to. */
    private static final long LATEST_MILLIS = 1L << 52;

    /** How far a gateway's wall clock is ahead of the leader's time. */
    private record Lead(long millis, long heardMillis) {}

    private final Map<String, Lead> leads = new HashMap<>();

    /**
     * Says whether the gateway's lead is new. A lead is the least that the report's journey allows. A slow report allows any, so it
     * neither makes one nor ends one.
     */
    boolean hear(GatewayClock reading, long itsWallMillis, long nowMillis) {
        if (itsWallMillis <= 0 || itsWallMillis >= LATEST_MILLIS) {
            return leads.remove(reading.getGateway()) != null;
        }
        long leastMillis = itsWallMillis - Math.max(reading.getHeardMs(), reading.getWallMs());
        long mostMillis = itsWallMillis - reading.getWallMs();
        Lead last = leads.get(reading.getGateway());
        boolean holds = last != null && leastMillis <= last.millis && last.millis <= mostMillis;
        long leadMillis = last != null && holds ? last.millis : Math.clamp(0, leastMillis, mostMillis);
        leads.put(reading.getGateway(), new Lead(leadMillis, nowMillis));
        return last == null || Math.abs(leadMillis - last.millis) > NOISE_MILLIS;
    }

    /** The leader's clock has leapt. */
    void forget() {
        leads.clear();
    }

    /** Whether the gateways that have been heard would overrule a lone server. */
    boolean dissent(long nowMillis) {
        return aheadMillis(false, nowMillis).orElse(0) != 0;
    }

    /**
     * How far most gateways are ahead of the leader's time, or behind if negative. Empty if none has said.
     *
     * @param upheld whether other servers keep the leader's time, and so outvote a single gateway
     */
    OptionalLong aheadMillis(boolean upheld, long nowMillis) {
        leads.values().removeIf(lead -> nowMillis - lead.heardMillis > KEPT_MILLIS);
        long[] all = leads.values().stream().mapToLong(Lead::millis).sorted().toArray();
        if (all.length == 0) {
            return OptionalLong.empty();
        }
        long middleMillis = Math.clamp(0, all[(all.length - 1) / 2], all[all.length / 2]);
        long alike = Arrays.stream(all)
                .filter(lead -> Math.abs(lead - middleMillis) < ALIKE_MILLIS)
                .count();
        boolean counts = Math.abs(middleMillis) > NOISE_MILLIS && 2 * alike > all.length && (alike > 1 || !upheld);
        return OptionalLong.of(counts ? Math.clamp(middleMillis, -MOST_LEAD_MILLIS, MOST_LEAD_MILLIS) : 0);
    }
}

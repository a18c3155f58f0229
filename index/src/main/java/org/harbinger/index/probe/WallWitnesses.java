package org.harbinger.index.probe;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.harbinger.core.search.EvidenceAge;
import org.harbinger.index.shard.wire.GatewayClock;

/**
 * Measures an error that all servers share, by gateways' wall clocks. It takes most of the gateways, and at least two, wrong alike. The
 * result only ever casts doubt. For the group's loop. See journal/gateways-as-witnesses.md.
 */
final class WallWitnesses {
    /** Clocks under NTP differ by less. */
    private static final long NOISE_MILLIS = 20;

    /** Clocks that keep one time differ by less. */
    private static final long ALIKE_MILLIS = 2_000;

    /** An idle gateway is asked three times in this long. */
    private static final long KEPT_MILLIS = 35_000;

    /** A greater lead is more likely from gateways that started together with no time. */
    private static final long MOST_LEAD_MILLIS = 600_000;

    /** Far beyond any date, and safe to add to. */
    private static final long LATEST_MILLIS = 1L << 52;

    /** How far a gateway's wall clock is ahead of the leader's time. One that gives no time sides with the leader. */
    private record Lead(long millis, long heardMillis, boolean given) {}

    private final Map<String, Lead> leads = new HashMap<>();
    private final Set<String> agreedBefore;

    WallWitnesses(List<GatewayClock> logged) {
        agreedBefore = logged.stream()
                .filter(GatewayClock::getWallAgreed)
                .map(GatewayClock::getGateway)
                .collect(Collectors.toSet());
    }

    /**
     * Says whether the gateway's lead is new. A lead is the least that the report's journey allows. A slow report allows any, so it
     * neither makes one nor ends one.
     */
    boolean hear(GatewayClock reading, long itsWallMillis, long nowMillis) {
        boolean given = 0 < itsWallMillis && itsWallMillis < LATEST_MILLIS;
        Lead last = leads.get(reading.getGateway());
        long lastMillis = last == null ? 0 : last.millis;
        long leadMillis = 0;
        if (given) {
            long leastMillis = itsWallMillis - Math.max(reading.getHeardMs(), reading.getWallMs());
            long mostMillis = itsWallMillis - reading.getWallMs();
            boolean holds = leastMillis <= lastMillis && lastMillis <= mostMillis;
            leadMillis = holds ? lastMillis : Math.clamp(0, leastMillis, mostMillis);
        }
        leads.put(reading.getGateway(), new Lead(leadMillis, nowMillis, given));
        return last == null || Math.abs(leadMillis - lastMillis) > NOISE_MILLIS;
    }

    boolean agrees(String gateway) {
        Lead lead = leads.get(gateway);
        return lead != null && lead.given && Math.abs(lead.millis) < ALIKE_MILLIS;
    }

    /** The leader's clock has leapt. */
    void forget() {
        leads.clear();
    }

    /** Forgets those that have fallen silent, and says whether any is left. */
    boolean hasAny(long nowMillis) {
        leads.values().removeIf(lead -> nowMillis - lead.heardMillis > KEPT_MILLIS);
        return !leads.isEmpty();
    }

    /** Whether most of those that have been heard disagree with the leader, be it only one. */
    boolean dissent() {
        return sharedLeadMillis(1) != 0;
    }

    /** How far most gateways are ahead of the leader's time, or behind if negative. */
    long aheadMillis() {
        long leadMillis = sharedLeadMillis(2);
        return Math.abs(leadMillis) <= MOST_LEAD_MILLIS ? leadMillis : 0;
    }

    /** Whether most are far ahead, and one of those agreed with an earlier leader. A gateway that loses its time falls behind. */
    boolean haveGained() {
        return sharedLeadMillis(1) > EvidenceAge.SKEW_MILLIS
                && agreedBefore.stream()
                        .map(leads::get)
                        .anyMatch(lead -> lead != null && lead.millis > EvidenceAge.SKEW_MILLIS);
    }

    private long sharedLeadMillis(int leastGateways) {
        long[] all = leads.values().stream().mapToLong(Lead::millis).sorted().toArray();
        if (all.length < leastGateways) {
            return 0;
        }
        long middleMillis = Math.clamp(0, all[(all.length - 1) / 2], all[all.length / 2]);
        long alike = Arrays.stream(all)
                .filter(lead -> Math.abs(lead - middleMillis) < ALIKE_MILLIS)
                .count();
        return Math.abs(middleMillis) > NOISE_MILLIS && 2 * alike > all.length ? middleMillis : 0;
    }
}

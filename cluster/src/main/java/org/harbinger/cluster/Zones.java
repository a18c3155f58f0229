package org.harbinger.cluster;

import java.util.Collections;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * How a group's voters lie over zones.
 *
 * @param zoneOf gives a server's zone, or the empty string for one that has none, and so shares its fate with no other
 */
public record Zones(UnaryOperator<String> zoneOf) {
    public static final Zones NONE = new Zones(_ -> "");

    /** How many zones hold so many of {@code voters} that the rest are no majority. */
    public long blocking(List<String> voters) {
        List<String> zones = voters.stream().map(zoneOf).toList();
        return zones.stream()
                .distinct()
                .filter(zone -> !zone.isEmpty() && 2 * Collections.frequency(zones, zone) >= voters.size())
                .count();
    }

    /** How many others of {@code servers} are in the zone of {@code server}. */
    public int beside(String server, List<String> servers) {
        String zone = zoneOf.apply(server);
        int mates = 0;
        for (String other : servers) {
            if (!zone.isEmpty() && !other.equals(server) && zoneOf.apply(other).equals(zone)) {
                mates++;
            }
        }
        return mates;
    }
}

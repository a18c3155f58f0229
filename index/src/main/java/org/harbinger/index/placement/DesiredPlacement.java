package org.harbinger.index.placement;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.harbinger.index.metadata.Settings;
import org.harbinger.index.metadata.wire.Entry;
import org.harbinger.index.metadata.wire.GroupEntry;

/**
 * Where groups should end up, once they have all their copies, lie on their {@link Crews} and burden the servers evenly. That is worked out
 * in a draft with no limit on transfers, in which a replica may change places many times for free. The metadata then gets only the
 * difference, a few copies at a time, so each replica is copied once, straight to its last place.
 *
 * <p>Each round goes on from the result of the last. None of it is stored, since a new leader of the metadata can work it out again.
 * For one thread at a time.
 */
final class DesiredPlacement {
    /** A group that has moved while queries came is not moved for its load again this soon, unless a new server joins. In a large cluster some server is always failing or returning, so that does not end the rest. */
    static final long REST_NANOS = 300_000_000_000L;

    private static final int MOST_GROWN_IN_A_ROUND = 1_000;

    /** The servers that a group should end up on. It holds only while the metadata still wants the group on {@code from}. */
    private record Goal(Set<String> from, List<String> to) {}

    /** Why a group moves, the most urgent first. */
    private enum Purpose {
        SURVIVAL,
        MORE_COPIES,
        BALANCE
    }

    private final Map<Long, Goal> goals = new LinkedHashMap<>();
    private final Map<Long, Long> movedNanos = new HashMap<>();
    private final Set<String> everAvailable = new HashSet<>();
    private Set<String> servers = Set.of();
    private Settings settings = Settings.DEFAULT;

    /** Improves the goals. Without {@code evenOut} it only adds missing copies, and mends {@linkplain Survival exposed} groups. */
    void refine(PlacementDraft actual, Crews crews, boolean evenOut, long nowNanos) {
        forgetWhatIsOutOfDate(actual, nowNanos);
        Predicate<GroupEntry> movable = group -> actual.isMovable(actual.group(group.getId()));
        Predicate<GroupEntry> mendable = group -> actual.isMendable(actual.group(group.getId()));
        Resizing resizing = new Resizing(actual);
        if (!evenOut
                && actual.groups().stream()
                        .filter(group -> resizing.mayGrow(group) || actual.isExposed(group))
                        .filter(mendable)
                        .allMatch(group -> hasSafeGoal(actual, group))) {
            return;
        }
        PlacementDraft desired = actual.withoutTransferLimit();
        goals.forEach((id, goal) -> desired.want(desired.group(id), goal.to));
        if (grow(desired, mendable)) {
            if (evenOut) {
                Set<Long> onTeams = new Moves(
                                desired, crews, movable.and(group -> !movedNanos.containsKey(group.getId())))
                        .evenOut();
                // That includes the metadata, which otherwise stays put, since every server would have to connect to
                // its new leader.
                desired.groups().stream()
                        .filter(group -> !onTeams.contains(group.getId()))
                        .forEach(group -> spreadOverZones(desired, group, movable));
            }
            desired.groups().stream()
                    .filter(desired::isExposed)
                    .forEach(group -> spreadOverZones(desired, group, mendable));
        }
        for (Entry change : desired.changes()) {
            setGoal(actual.group(change.getGroup().getId()), change.getGroup().getWantedList());
        }
    }

    private boolean hasSafeGoal(PlacementDraft actual, GroupEntry group) {
        Goal goal = goals.get(group.getId());
        return goal != null && !actual.survival().isExposed(group, goal.to);
    }

    /** Begins as many of the moves as may be under way at once, the most urgent first. Those for balance need {@code evenOut}. */
    void pursue(PlacementDraft actual, boolean evenOut, long nowNanos) {
        for (Purpose purpose : Purpose.values()) {
            new LinkedHashMap<>(goals).forEach((id, goal) -> {
                GroupEntry group = actual.group(id);
                if (purposeOf(actual, group, goal) == purpose
                        && (purpose == Purpose.BALANCE
                                ? evenOut && actual.isMovable(group)
                                : actual.isMendable(group))) {
                    step(actual, group, goal.to, nowNanos);
                }
            });
        }
    }

    private static Purpose purposeOf(PlacementDraft actual, GroupEntry group, Goal goal) {
        if (actual.isExposed(group)) {
            return Purpose.SURVIVAL;
        }
        return goal.to.size() > goal.from.size() ? Purpose.MORE_COPIES : Purpose.BALANCE;
    }

    boolean hasGoals() {
        return !goals.isEmpty();
    }

    boolean isToMove(GroupEntry group) {
        return goals.containsKey(group.getId());
    }

    private void forgetWhatIsOutOfDate(PlacementDraft actual, long nowNanos) {
        boolean newSettings = !settings.equals(actual.topology().settings());
        if (everAvailable.addAll(actual.available()) || newSettings) {
            movedNanos.clear();
        }
        if (!servers.equals(actual.available()) || newSettings) {
            servers = actual.available();
            settings = actual.topology().settings();
            goals.clear();
        }
        movedNanos.values().removeIf(atNanos -> nowNanos - atNanos >= REST_NANOS);
        goals.entrySet()
                .removeIf(goal -> !goal.getValue()
                        .from
                        .equals(Set.copyOf(actual.group(goal.getKey()).getWantedList())));
    }

    private void setGoal(GroupEntry group, List<String> to) {
        Set<String> from = Set.copyOf(group.getWantedList());
        if (from.containsAll(to)) {
            goals.remove(group.getId());
        } else {
            goals.put(group.getId(), new Goal(from, to));
        }
    }

    /** A group first grows to its size, with newcomers from the zones that it lacks, and only then gives up any server. */
    private void step(PlacementDraft actual, GroupEntry group, List<String> to, long nowNanos) {
        boolean growing = to.size() > group.getWantedCount();
        List<String> next = new ArrayList<>(growing ? group.getWantedList() : to);
        while (next.size() < to.size()) {
            next.add(to.stream()
                    .filter(server -> !next.contains(server))
                    .min(Comparator.<String>comparingLong(server -> actual.zoneMates(server, next))
                            .thenComparing(server -> !actual.hasRoom(server)))
                    .orElseThrow());
        }
        List<String> newcomers = new ArrayList<>(next);
        newcomers.removeAll(group.getWantedList());
        boolean mendsZones = actual.zoneSharing(next) < actual.zoneSharing(group.getWantedList());
        if (!newcomers.stream().allMatch(server -> stillFits(actual.headroom(), group, server, mendsZones))) {
            goals.remove(group.getId());
        } else if (mayBegin(actual, group, newcomers)) {
            actual.want(group, next);
            setGoal(actual.group(group.getId()), to);
            if (!growing && actual.hasQueries()) {
                movedNanos.put(group.getId(), nowNanos);
            }
        }
    }

    /** Servers that have kept their replicas need not wait for their turn, as they do not after a shorter absence. An exposed group waits for no slow start. */
    private static boolean mayBegin(PlacementDraft actual, GroupEntry group, List<String> newcomers) {
        List<String> empty = newcomers.stream()
                .filter(server -> !actual.headroom().holds(group, server))
                .toList();
        return empty.isEmpty()
                || (actual.canCopy(group, empty)
                        && (actual.isExposed(group) || empty.stream().noneMatch(actual::isInSlowStart)));
    }

    /** A heap may have filled since the goal was set. */
    private static boolean stillFits(Headroom headroom, GroupEntry group, String server, boolean mendsZones) {
        return mendsZones
                ? !headroom.isBookedUp(server)
                : headroom.staysRoomy(group, server) || headroom.fitsWithRoomToSpare(group, server);
    }

    /** Goes by range, so that neighbours get the same newcomers. Gives false if some are left for the next round. */
    private static boolean grow(PlacementDraft desired, Predicate<GroupEntry> movable) {
        Resizing resizing = new Resizing(desired);
        Iterator<GroupEntry> lacking = desired.groups().stream()
                .filter(group -> resizing.mayGrow(group) && movable.test(group))
                .sorted(Comparator.<GroupEntry, String>comparing(
                                group -> group.getShard().getKind())
                        .thenComparingLong(group -> group.getShard().getFromCell()))
                .iterator();
        for (int grown = 0; grown < MOST_GROWN_IN_A_ROUND && lacking.hasNext(); ) {
            grown += resizing.grow(lacking.next()) ? 1 : 0;
        }
        return !lacking.hasNext();
    }

    private static void spreadOverZones(PlacementDraft desired, GroupEntry group, Predicate<GroupEntry> movable) {
        List<String> now = group.getWantedList();
        if (desired.zoneSharing(now) <= desired.leastZoneSharing(now.size()) || !movable.test(group)) {
            return;
        }
        List<String> servers = new ArrayList<>(now);
        servers.remove(Collections.max(
                now,
                Comparator.<String>comparingLong(server -> desired.zoneMates(server, now))
                        .thenComparingDouble(desired.burdens()::of)));
        new ServerChoice(desired).bestAddition(group, servers).ifPresent(servers::add);
        if (servers.size() == now.size() && desired.zoneSharing(servers) < desired.zoneSharing(now)) {
            desired.want(group, servers);
        }
    }
}

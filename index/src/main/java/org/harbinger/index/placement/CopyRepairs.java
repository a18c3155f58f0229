package org.harbinger.index.placement;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.harbinger.cluster.Replicas;
import org.harbinger.index.metadata.wire.GroupEntry;

/** Plans the changes that cannot wait: it replaces the servers of a group that are down, draining or unable to store. */
final class CopyRepairs {
    private final PlacementDraft layout;
    private final DarkZones darkZones;
    private boolean urgentCopyWaits;

    CopyRepairs(PlacementDraft layout, DarkZones darkZones) {
        this.darkZones = darkZones;
        this.layout = layout;
    }

    void repairAll() {
        layout.groups().forEach(this::planFoundersAgain);
        layout.groups().forEach(this::restoreCopies);
    }

    /** Whether {@link #repairAll} had to put off a group's second or third copy, because of the limit on transfers. */
    boolean urgentCopyWaits() {
        return urgentCopyWaits;
    }

    /** Creating a group needs every one of its servers. One that has waited while a server returned should have that one too. */
    private void planFoundersAgain(GroupEntry group) {
        if (group.getCreated() || !layout.canCreate()) {
            return;
        }
        if (!layout.available().containsAll(group.getWantedList())) {
            layout.replace(group);
        } else if (!layout.topology().isRecovering()) {
            layout.replanIfWeak(group);
        }
    }

    /** Replaces one copy on a server that is down, draining or unable to store it, or adds a missing second or third. */
    private void restoreCopies(GroupEntry group) {
        GroupLoad load = layout.load(group);
        boolean lacksNothing = group.getWantedCount() >= Replicas.SMALLEST_SIZE
                && layout.available().containsAll(group.getWantedList());
        if (!group.getCreated() || !load.hasLeader() || lacksNothing || darkZones.spares(group, layout)) {
            return;
        }
        List<String> servers = new ArrayList<>(group.getWantedList());
        List<String> attainable = attainable(servers, load.voters(), VoterPolicy.plannedFor(group));
        if (!attainable.containsAll(servers)) {
            want(group, attainable);
            return;
        }
        Optional<String> hopeless = servers.stream()
                .filter(server -> !load.voters().contains(server) && !mayJoin(server))
                .findFirst();
        if (hopeless.isPresent() && giveUp(group, hopeless.get())) {
            return;
        }
        Optional<String> dead =
                servers.stream().filter(layout.topology()::isDown).findFirst();
        // A drain waits until a forced recovery has finished.
        Optional<String> leaving = dead.or(() -> servers.stream()
                .filter(server ->
                        !layout.isAvailable(server) && !layout.topology().isRecovering())
                .findFirst());
        if (dead.isPresent()
                || (Members.isSettled(group) && (leaving.isPresent() || servers.size() < Replicas.SMALLEST_SIZE))) {
            leaving.ifPresent(servers::remove);
            if (servers.size() >= layout.policy().votersOf(group)) {
                want(group, servers);
            } else {
                addBest(group, servers);
            }
        }
    }

    /** Goes straight to fewer than {@code servers} where a fourth or fifth would give one zone half of the votes. */
    private void want(GroupEntry group, List<String> servers) {
        layout.want(group, new Resizing(layout).atMost(servers.size(), servers, group));
    }

    /** One that is down is left to {@link #attainable}. */
    private boolean mayJoin(String server) {
        return layout.topology().isDown(server) || (layout.isAvailable(server) && !layout.hasFullDisk(server));
    }

    /** Gives the place of a server that does not vote to a voter that was to leave, or else to another. A fourth or fifth may go to none. */
    private boolean giveUp(GroupEntry group, String newcomer) {
        List<String> servers = new ArrayList<>(group.getWantedList());
        servers.remove(newcomer);
        Optional<String> substitute = layout.load(group).voters().stream()
                .filter(voter -> !servers.contains(voter) && !layout.topology().isDown(voter))
                .min(Comparator.comparingLong(voter -> layout.zoneMates(voter, servers)));
        if (substitute.isEmpty() && servers.size() < Replicas.SMALLEST_SIZE) {
            return addBest(group, servers);
        }
        substitute.ifPresent(servers::add);
        want(group, servers);
        return true;
    }

    /**
     * The nearest to {@code wanted} that needs nothing of a server that is down. It differs when a server dies during a
     * move, so that the one being relieved must stay, or when a forced recovery has gone on without one. A group that
     * has two voters keeps a dead third's place, to which it can return at once, until another server takes it.
     */
    private List<String> attainable(List<String> wanted, List<String> voters, int size) {
        Predicate<String> down = layout.topology()::isDown;
        List<String> running = wanted.stream().filter(down.negate()).toList();
        Set<String> servers = new LinkedHashSet<>(running);
        voters.stream()
                .filter(down.negate())
                .sorted(Comparator.comparingLong(voter -> layout.zoneMates(voter, running)))
                .forEach(servers::add);
        servers.addAll(voters);
        if (voters.size() == 2 && servers.size() == 2) {
            wanted.stream()
                    .filter(down)
                    .filter(server -> !voters.contains(server))
                    .findFirst()
                    .ifPresent(servers::add);
        }
        return servers.stream().limit(size).toList();
    }

    /** Has {@code group} on {@code servers} and one more, unless that would pass the limit on transfers. */
    private boolean addBest(GroupEntry group, List<String> servers) {
        boolean canSend = layout.canCopy(group, List.of());
        Optional<String> chosen = canSend ? new ServerChoice(layout).bestAddition(group, servers) : Optional.empty();
        Optional<String> best = chosen.filter(layout::hasRoom);
        urgentCopyWaits |= servers.size() < Replicas.SMALLEST_SIZE && (!canSend || !best.equals(chosen));
        best.ifPresent(server -> {
            servers.add(server);
            want(group, servers);
        });
        return best.isPresent();
    }
}

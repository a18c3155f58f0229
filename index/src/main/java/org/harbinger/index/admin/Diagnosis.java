package org.harbinger.index.admin;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.harbinger.index.admin.ClusterStatus.GroupStatus;
import org.harbinger.index.admin.ClusterStatus.Health;
import org.harbinger.index.admin.ClusterStatus.Problem;
import org.harbinger.index.admin.ClusterStatus.ServerStatus;
import org.harbinger.index.map.Server;
import org.harbinger.index.map.Topology;
import org.harbinger.index.map.wire.GroupEntry;
import org.harbinger.index.placement.GroupLoad;
import org.harbinger.index.placement.GroupRole;
import org.harbinger.index.placement.Layout;
import org.harbinger.index.placement.Reporter;
import org.harbinger.index.placement.wire.Heartbeat;
import org.harbinger.index.placement.wire.ReplicaReport;

/** Compares the map with what the servers report, and says what is wrong and what to do about it. */
final class Diagnosis {
    private static final int MOST_NAMED = 5;

    private final Topology topology;
    private final Map<String, Heartbeat> reports = new TreeMap<>();
    private final Map<Long, GroupLoad> loads;
    private final List<Problem> problems = new ArrayList<>();

    /** Asks every server. The map must be from before they answer, or a newer group would seem to have no replicas. */
    static CompletableFuture<Diagnosis> of(Topology topology, Reporter reporter) {
        return reporter.survey(topology.serverNames()).thenApply(reports -> new Diagnosis(topology, reports));
    }

    private Diagnosis(Topology topology, List<Heartbeat> reports) {
        this.topology = topology;
        reports.forEach(report -> this.reports.put(report.getServer(), report));
        this.loads = GroupLoad.byGroup(reports);
    }

    /** The created groups that no server says it leads. */
    List<GroupEntry> leaderless() {
        return groups(group -> group.getCreated() && !load(group).hasLeader());
    }

    /** The servers that answered and have a replica of {@code group}. */
    List<String> holders(GroupEntry group) {
        return reports.values().stream()
                .filter(report ->
                        report.getReplicasList().stream().anyMatch(replica -> replica.getGroup() == group.getId()))
                .map(Heartbeat::getServer)
                .toList();
    }

    /** The servers of {@code groups} that did not answer. */
    List<String> silentServersOf(List<GroupEntry> groups) {
        return topology.serverNames().stream()
                .filter(name -> !answers(name) && groups.stream().anyMatch(group -> isOn(group, name)))
                .toList();
    }

    boolean answers(String server) {
        return reports.containsKey(server);
    }

    ClusterStatus status() {
        if (topology.version() == 0) {
            note(
                    Health.IMPAIRED,
                    "This server has not joined a cluster.",
                    "Check that its seeds are running and can be reached, or create the cluster with init.");
        }
        if (topology.cluster().getRestoring()) {
            note(
                    Health.IMPAIRED,
                    "A restore has not finished, so no answer is complete.",
                    "If it has stopped, run it again, or go on without the rest with: harbinger restore --abandon");
        }
        checkLeaders();
        topology.servers().forEach(this::checkServer);
        checkCopies();
        problems.sort(Comparator.comparing(Problem::severity).reversed());
        List<GroupStatus> groups =
                topology.groups().stream().map(this::describe).toList();
        return new ClusterStatus(
                problems.isEmpty() ? Health.HEALTHY : problems.getFirst().severity(),
                groups.stream().mapToLong(GroupStatus::sensors).sum(),
                topology.servers().stream().map(this::describe).toList(),
                groups,
                List.copyOf(problems));
    }

    private void checkLeaders() {
        List<GroupEntry> leaderless = leaderless();
        if (leaderless.isEmpty()) {
            return;
        }
        List<String> silent = silentServersOf(leaderless);
        String reason = reports.values().stream()
                .flatMap(report -> report.getReplicasList().stream())
                .filter(replica -> replica.getGroup() == leaderless.getFirst().getId())
                .map(ReplicaReport::getWaiting)
                .filter(waiting -> !waiting.isEmpty())
                .findFirst()
                .map(waiting -> " One says: " + waiting)
                .orElse("");
        note(
                Health.IMPAIRED,
                name(leaderless) + " no leader, and so no writes or verified readings." + reason,
                silent.isEmpty()
                        ? "Wait a few seconds for an election. If it lasts, run: harbinger servers recover"
                        : "Start " + String.join(" and ", silent)
                                + " again. Only if that cannot be done, make sure that"
                                + " they stay stopped, and accept losing what only they held with: harbinger servers recover --lost "
                                + String.join(",", silent));
    }

    private void checkServer(Server server) {
        String name = server.name();
        Heartbeat report = reports.get(name);
        int replicas = groups(group -> isOn(group, name)).size();
        if (report != null && report.getDiskFull()) {
            note(
                    Health.DEGRADED,
                    "The disk of " + name + " is full.",
                    "Free some space there; it carries on by itself.");
        } else if (report == null && replicas > 0) {
            long others = topology.servers().stream()
                    .filter(other -> other.isAvailable() && answers(other.name()))
                    .count();
            note(
                    Health.DEGRADED,
                    "Server " + name + " does not answer, and has " + replicas + " replicas.",
                    others < Layout.COPIES
                            ? "Start it again, or start another server to take its replicas."
                            : "Start it again. After " + topology.settings().deadAfterSeconds()
                                    + " s of silence its replicas are rebuilt on the others.");
        } else if (report == null && !server.draining()) {
            note(
                    Health.DEGRADED,
                    "Server " + name + " does not answer. Its replicas are all elsewhere.",
                    "Start it again, or forget it with: harbinger servers remove " + name);
        }
    }

    private void checkCopies() {
        int expected = Math.min(Layout.COPIES, topology.servers().size());
        List<GroupEntry> thin =
                groups(group -> load(group).hasLeader() && load(group).copies().size() < expected);
        List<GroupEntry> changing = groups(group -> !group.getCreated()
                || group.getShard().getParent() != 0
                || !Set.copyOf(group.getMembersList()).equals(Set.copyOf(group.getWantedList())));
        if (!thin.isEmpty()) {
            note(
                    Health.DEGRADED,
                    name(thin) + " fewer than " + expected + " up-to-date copies.",
                    "Stop no other server until this clears, as it does by itself while " + expected + " servers run.");
        } else if (!changing.isEmpty()) {
            note(Health.DEGRADED, name(changing) + " a split or move under way.", "Nothing; it finishes by itself.");
        }
    }

    private GroupStatus describe(GroupEntry group) {
        GroupLoad load = load(group);
        return new GroupStatus(
                group.getId(),
                holds(group),
                load.leader(),
                List.copyOf(group.getMembersList()),
                load.copies().size(),
                group.getShard().getParent() == 0 ? load.sensors() : 0,
                load.queriesPerSecond());
    }

    private ServerStatus describe(Server server) {
        String name = server.name();
        List<GroupEntry> held = groups(group -> isOn(group, name));
        String state = answers(name) ? "up" : "down";
        if (server.draining() && (held.isEmpty() || answers(name))) {
            state = held.isEmpty() ? "drained" : "draining";
        }
        return new ServerStatus(
                name,
                server.url(),
                server.zone(),
                state,
                held.size(),
                (int) held.stream()
                        .filter(group -> load(group).leader().equals(name))
                        .count(),
                held.stream().mapToLong(group -> load(group).sensors()).sum());
    }

    /** For example "2 groups (map 1, bike-dock 20) have". */
    private static String name(List<GroupEntry> groups) {
        String some = groups.stream()
                .limit(MOST_NAMED)
                .map(group -> holds(group) + " " + group.getId())
                .collect(Collectors.joining(", ", "(", groups.size() > MOST_NAMED ? ", ...)" : ")"));
        return groups.size() == 1 ? "1 group " + some + " has" : groups.size() + " groups " + some + " have";
    }

    static String holds(GroupEntry group) {
        return group.hasShard()
                ? group.getShard().getKind()
                : GroupRole.of(group).name().toLowerCase(Locale.ROOT);
    }

    static boolean isOn(GroupEntry group, String server) {
        return group.getMembersList().contains(server) || group.getWantedList().contains(server);
    }

    private List<GroupEntry> groups(Predicate<GroupEntry> test) {
        return topology.groups().stream().filter(test).toList();
    }

    private GroupLoad load(GroupEntry group) {
        return loads.getOrDefault(group.getId(), GroupLoad.UNKNOWN);
    }

    private void note(Health severity, String what, String action) {
        problems.add(new Problem(severity, what, action));
    }
}

package org.harbinger.index.admin;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.harbinger.api.VersionRange;
import org.harbinger.cluster.Roster.Outsiders;
import org.harbinger.index.admin.ClusterStatus.GroupStatus;
import org.harbinger.index.admin.ClusterStatus.Health;
import org.harbinger.index.admin.ClusterStatus.Problem;
import org.harbinger.index.admin.ClusterStatus.ServerStatus;
import org.harbinger.index.metadata.ApiKey;
import org.harbinger.index.metadata.ClosedParts;
import org.harbinger.index.metadata.Server;
import org.harbinger.index.metadata.StraySensors;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.metadata.UnconfirmedKeys;
import org.harbinger.index.metadata.wire.GroupEntry;
import org.harbinger.index.metadata.wire.Repairs;
import org.harbinger.index.metadata.wire.ShardEntry;
import org.harbinger.index.placement.DarkZones;
import org.harbinger.index.placement.GroupLoad;
import org.harbinger.index.placement.HeapBudget;
import org.harbinger.index.placement.MetadataWitnesses;
import org.harbinger.index.placement.Resizing;
import org.harbinger.index.placement.Stragglers;
import org.harbinger.index.placement.Survival;
import org.harbinger.index.placement.VoterPolicy;
import org.harbinger.index.placement.wire.Heartbeat;
import org.harbinger.index.placement.wire.ReplicaReport;

/** Turns a {@link Diagnosis} into the cluster's status: what is wrong, and what the operator should do about it. */
final class StatusCheck {
    private static final int MOST_NAMED = 5;
    private static final int MOST_SENSOR_PROBLEMS = 20;
    private static final String MORE_CPU = "Raise its CPU limit, or move it to a machine with idle cores.";
    private static final String WAY_TO_ONE_HISTORY =
            "Nothing has been discarded. Decide which history to keep. Stop the servers of"
                    + " the other, move their data folders away, and start them on empty ones. Restart any gateway or app that then refuses this one.";

    private final Diagnosis found;
    private final Topology topology;
    private final Map<String, Heartbeat> reports;
    private final Outsiders outsiders;
    private final VoterPolicy policy;
    private final FeedCopies feedCopies;
    private final List<Problem> problems = new ArrayList<>();

    private StatusCheck(Diagnosis found) {
        this.found = found;
        topology = found.topology();
        reports = found.reports();
        outsiders = found.outsiders();
        policy = new VoterPolicy(topology);
        feedCopies = new FeedCopies(found, topology.serverNames());
    }

    static ClusterStatus of(Diagnosis found) {
        return new StatusCheck(found).status();
    }

    private ClusterStatus status() {
        checkOutsiders();
        if (topology.version() == 0) {
            note(
                    Health.IMPAIRED,
                    "This server has not joined a cluster.",
                    "Give it a running server of its cluster as --seed, and check that it can reach that one."
                            + " Only if there is no cluster yet, make one with: harbinger create");
        }
        checkRepairs();
        checkKeys();
        checkHeldGateways();
        if (reports.isEmpty()) {
            note(
                    Health.IMPAIRED,
                    "This server takes no part in its cluster: it is starting, another process has its name, or it has met another history.",
                    "Ask another server. This one's log says what it waits for.");
        } else {
            checkLeaders();
            topology.servers().forEach(this::checkServer);
            checkCopies();
            checkSurvival();
            problems.addAll(feedCopies.problems());
        }
        List<String> silentGateways = checkGateways();
        StoppedSources stopped = new StoppedSources(topology, replicas().toList(), found.leaderless(), silentGateways);
        problems.addAll(stopped.problems());
        checkSensorProblems();
        problems.sort(Comparator.comparing(Problem::severity).reversed());
        List<GroupStatus> groups =
                topology.groups().stream().map(this::describe).toList();
        return new ClusterStatus(
                problems.isEmpty() ? Health.HEALTHY : problems.getFirst().severity(),
                groups.stream().mapToLong(GroupStatus::sensors).sum(),
                reports.values().stream().mapToInt(Heartbeat::getVersion).max().orElse(0),
                reports.values().stream()
                        .mapToInt(Heartbeat::getNewestVersion)
                        .min()
                        .orElse(0),
                topology.servers().stream().map(this::describe).toList(),
                groups,
                List.copyOf(problems),
                silentGateways,
                stopped.gateways());
    }

    private void checkOutsiders() {
        if (!rivals().isEmpty()) {
            note(
                    reports.isEmpty() || !found.leaderless().isEmpty() ? Health.IMPAIRED : Health.DEGRADED,
                    "The cluster has two histories, after a forced recovery or a start on an old copy of a data folder. These servers"
                            + " have the other one: " + some(rivals(), rivals().size()),
                    WAY_TO_ONE_HISTORY);
        }
        if (!outsiders.mayJoin() && !outsiders.empty().isEmpty() && topology.version() > 0) {
            note(
                    Health.DEGRADED,
                    "The cluster's only server has no seeds, so these servers cannot join it: "
                            + some(
                                    List.copyOf(outsiders.empty()),
                                    outsiders.empty().size()),
                    "Start " + topology.serverNames().getFirst() + " again with them as --seed, and keep those on its"
                            + " command line. Then ask for its status again.");
        }
    }

    private List<String> rivals() {
        return outsiders.rivals().stream()
                .filter(name -> !found.answers(name) && !outsiders.empty().contains(name))
                .toList();
    }

    private void checkRepairs() {
        Repairs repairs = topology.cluster().getRepairs();
        List<String> paused = repairs.getOldCluster().getPausedGatewaysList().stream()
                .filter(id -> topology.gateway(id) != null)
                .toList();
        if (!paused.isEmpty()) {
            note(
                    Health.DEGRADED,
                    "A recovery by an earlier release paused these gateways, since the servers that it left behind may still read"
                            + " their sensors: " + some(paused, paused.size()),
                    "Make sure that those servers are stopped, and cannot start on their data folders. Then resume each gateway with:"
                            + " harbinger gateways resume ID");
        }
        if (topology.isRecovering()) {
            List<String> silent = found.silentServersOf(found.leaderless());
            note(
                    Health.IMPAIRED,
                    new ClosedParts(topology).isEverything()
                            ? "A forced recovery has not finished, so no answer is complete, and sensors cannot be changed or listed."
                            : "A forced recovery has not finished. Answers that touch its shards are incomplete, the sensors of its"
                                    + " groups cannot be changed, and nothing can be backed up.",
                    "Unless it is running, run it again: harbinger servers recover"
                            + (silent.isEmpty() ? "" : " --lost " + String.join(",", silent)));
        } else if (repairs.hasLoss()) {
            note(Health.IMPAIRED, RecoveryReport.describe(repairs.getLoss()), RecoveryReport.WAY_ON);
        } else if (topology.cluster().getRestoring()
                && found.leaderless().stream().noneMatch(group -> group.getId() == Topology.METADATA_GROUP)) {
            // Without a leader, this server's copy of the metadata may be from just before the restore ended.
            note(
                    Health.IMPAIRED,
                    "A restore has not finished, so no answer is complete.",
                    "Unless it is running, run it again, or go on without the rest with: harbinger restore --abandon");
        }
    }

    private void checkKeys() {
        List<String> off =
                UnconfirmedKeys.in(topology).stream().map(ApiKey::name).toList();
        if (!off.isEmpty()) {
            note(
                    Health.IMPAIRED,
                    "A forced recovery may have lost a revocation, so "
                            + (off.size() == 1 ? "1 key is" : off.size() + " keys are")
                            + " off. Searches and pushes with these get a 503: " + some(off, off.size()),
                    UnconfirmedKeys.WAY_ON);
        }
    }

    /** On a spare cluster they are meant to be paused, so this waits for a take-over. */
    private void checkHeldGateways() {
        List<String> held = topology.cluster().getRepairs().getHeldGatewaysList().stream()
                .filter(id -> topology.gateway(id) != null)
                .toList();
        if (!held.isEmpty() && topology.cluster().getFollowedId() != 0) {
            note(
                    Health.HEALTHY,
                    "A restore has left these gateways paused, so no sensor is read there: " + some(held, held.size()),
                    "Restart each with this cluster's credentials, and run: harbinger gateways resume ID."
                            + " If one is meant to be off, run: harbinger gateways pause ID");
        }
        List<String> left = StraySensors.awaitedGateways(topology);
        if (!left.isEmpty()) {
            note(
                    Health.HEALTHY,
                    "Sensors that have left these gateways are not read, since the cluster of a backup may still read them there: "
                            + some(left, left.size()),
                    "Restart each with this cluster's credentials, and resume it. If one is switched off for good, delete it.");
        }
    }

    private void checkLeaders() {
        List<GroupEntry> leaderless = found.leaderless();
        if (leaderless.isEmpty()) {
            return;
        }
        String reason = found.bestInformedOn(leaderless.getFirst())
                .sorted(Comparator.comparing(report -> !report.getAwaitsWitnesses()))
                .map(ReplicaReport::getWaiting)
                .filter(waiting -> !waiting.isEmpty())
                .findFirst()
                .map(waiting -> " One says: " + waiting)
                .orElse("");
        note(
                Health.IMPAIRED,
                name(leaderless) + " no leader, and so no writes or verified readings." + reason,
                wayToLeaders(leaderless));
    }

    /** Forcing can lose writes, so it is advised only where data may really be gone. */
    private String wayToLeaders(List<GroupEntry> leaderless) {
        List<String> full = found.fullDisksOf(leaderless);
        List<String> silent = found.silentServersOf(leaderless);
        if (!full.isEmpty()) {
            return "Free some space on " + String.join(" and ", full) + "."
                    + (silent.isEmpty() ? "" : " Start " + String.join(" and ", silent) + " again.");
        } else if (!rivals().isEmpty()) {
            return WAY_TO_ONE_HISTORY;
        } else if (found.isMetadataInDoubt()) {
            return MetadataWitnesses.WAY_ON;
        } else if (silent.stream().anyMatch(outsiders.empty()::contains)) {
            return wayToJoin(silent.stream().filter(outsiders.empty()::contains).toList());
        } else if (!silent.isEmpty()) {
            return "Start " + String.join(" and ", silent) + " again, or mend the network to them."
                    + (leaderless.getFirst().getId() == Topology.METADATA_GROUP
                            ? " If a recovery or a rescue has gone on from them, the servers that answer here are the old cluster: start"
                                    + " these on empty data folders, and force nothing."
                            : "")
                    + " Only if the silent ones are gone for good, make sure that they stay stopped, and accept losing what only they held with:"
                    + " harbinger servers recover --lost " + String.join(",", silent);
        } else if (leaderless.stream().anyMatch(found::hasLostData)) {
            return "Put the lost data folders back, or restore a backup, or accept losing what only they held with:"
                    + " harbinger servers recover";
        }
        return "Wait a few seconds for an election. If it lasts, check that the servers can reach each other.";
    }

    private static String wayToJoin(List<String> servers) {
        return "An empty server joins through its seeds. If that takes over a few seconds, start "
                + String.join(" and ", servers) + " again with a running server that has its data as --seed.";
    }

    private void checkServer(Server server) {
        String name = server.name();
        Heartbeat report = reports.get(name);
        if (report != null) {
            checkRoom(report);
            checkSpeed(report);
            if (server.down()) {
                note(
                        Health.DEGRADED,
                        "Server " + name + " answers, but still counts as dead, so it has yet to get its copies.",
                        "Stop no other server until this clears. If it lasts, check that the servers can reach each other.");
            }
            if (report.getDeclinesSearches()) {
                note(
                        Health.DEGRADED,
                        "The server " + report.getServer() + " is warming up, and takes few searches.",
                        "Wait before you stop another server. With four cores it takes about half a minute.");
            }
            return;
        }
        List<GroupEntry> held = found.groupsOn(name);
        String writtenOff = topology.writtenOffAt(name) == 0
                ? ""
                : " A recovery wrote it off, so it sets aside whatever it holds from before that, and joins empty.";
        if (rivals().contains(name)) {
            return;
        }
        if (outsiders.empty().contains(name)) {
            note(
                    Health.DEGRADED,
                    "Server " + name + " is running on an empty data folder, and has not joined.",
                    wayToJoin(List.of(name)));
        } else if (!held.isEmpty()) {
            note(
                    Health.DEGRADED,
                    "Server " + name + " does not answer, and has " + held.size() + " replicas." + writtenOff,
                    "Start it again. "
                            + obstacleToRepair(held)
                                    .or(() -> waitForZone(server))
                                    .orElse("After " + topology.settings().deadAfterSeconds()
                                            + " s of silence its replicas are rebuilt on the others."));
        } else if (!server.draining()) {
            note(
                    Health.DEGRADED,
                    "Server " + name + " does not answer. Its replicas are all elsewhere." + writtenOff,
                    "Start it again, or forget it with: harbinger servers remove " + name);
        }
    }

    private void checkSpeed(Heartbeat report) {
        String name = report.getServer();
        if (topology.isStarved(name)) {
            note(
                    Health.DEGRADED,
                    "Server " + name + " is slow for lack of CPU, so the others have taken its leads and searches.",
                    MORE_CPU + " It is taken back within a minute of that.");
        } else if (Stragglers.isStarved(report, reports.values())) {
            note(
                    Health.DEGRADED,
                    "Server " + name + " is slow: it waits for a CPU " + Math.round(100 * report.getStarvedShare())
                            + "% of the time.",
                    MORE_CPU + " The others take its work if they have room for it.");
        }
        if (topology.cluster().getSlowDiskServersList().contains(name)) {
            note(
                    Health.HEALTHY,
                    "The disk of " + name
                            + " has been far slower than the others', so that server leads no group. An fsync now takes "
                            + Math.round(report.getSyncMs()) + " ms.",
                    "Give it a disk like theirs. Writes do not wait for it, unless too many of the others are down.");
        }
    }

    private void checkRoom(Heartbeat report) {
        String name = report.getServer();
        if (report.getDiskFull()) {
            note(
                    Health.DEGRADED,
                    "The disk of " + name + " is full or failing.",
                    "Free some space there, and it carries on by itself. Its log says if the cause is another.");
        }
        if (HeapBudget.isLow(report)) {
            boolean full = HeapBudget.isFull(report);
            note(
                    full ? Health.IMPAIRED : Health.DEGRADED,
                    "The replicas on " + name + " take " + HeapBudget.percentOfLimit(report)
                            + "% of the heap that they may." + (full ? " New sensors are refused in its groups." : ""),
                    "Add servers, or restart it with a larger heap (JAVA_OPTS=-Xmx...).");
        }
    }

    private Stream<ReplicaReport> replicas() {
        return reports.values().stream().flatMap(report -> report.getReplicasList().stream());
    }

    private List<String> checkGateways() {
        List<String> silent = replicas()
                .flatMap(replica -> replica.getSilentGatewaysList().stream())
                .filter(id -> topology.gateway(id) != null)
                .distinct()
                .sorted()
                .toList();
        if (!silent.isEmpty()) {
            note(
                    Health.DEGRADED,
                    (silent.size() == 1 ? "1 gateway does" : silent.size() + " gateways do")
                            + " not answer, so no sensor is read there: " + some(silent, silent.size()),
                    "Check that each is running, at the address in: harbinger gateways. If one has served another cluster, restart it"
                            + " with this one's credentials. If one is meant to be off, pause it.");
        }
        return silent;
    }

    /** A few devices that are set up wrongly say nothing of the cluster's health. */
    private void checkSensorProblems() {
        Map<String, Set<String>> sensorsByCause = new TreeMap<>();
        replicas()
                .flatMap(replica -> replica.getSensorProblemsList().stream())
                .forEach(shared -> sensorsByCause
                        .computeIfAbsent(
                                "At gateway " + shared.getGateway() + ", " + shared.getProblem(), _ -> new TreeSet<>())
                        .addAll(shared.getSomeSensorsList()));
        sensorsByCause.entrySet().stream()
                .limit(MOST_SENSOR_PROBLEMS)
                .forEach(cause -> note(
                        Health.HEALTHY,
                        cause.getKey() + ". Sensors: "
                                + some(
                                        List.copyOf(cause.getValue()),
                                        cause.getValue().size()),
                        "Correct the device or the gateway's device list. `harbinger gateway` takes up a changed list by itself."
                                + " A sensor is named until a reply from it can be used."));
    }

    static String some(List<String> names, int total) {
        return names.stream()
                .limit(MOST_NAMED)
                .collect(Collectors.joining(", ", "", total > MOST_NAMED ? ", ..." : "."));
    }

    private void checkCopies() {
        List<GroupEntry> cramped = found.groups(Resizing.lacksHeap(topology, reports.values()));
        Set<GroupEntry> excused = Set.copyOf(cramped);
        List<GroupEntry> thin = found.groups(group -> found.load(group).hasLeader()
                && found.load(group).copies().size()
                        < (excused.contains(group) ? group.getWantedCount() : expectedCopies(group)));
        List<GroupEntry> changing = found.groups(group -> !group.getCreated()
                || group.getShard().getParent() != 0
                || group.getShard().hasMerge()
                || isMoving(group)
                || group.getWantedList().stream().anyMatch(this::isDraining));
        if (!thin.isEmpty()) {
            note(
                    Health.DEGRADED,
                    name(thin) + " fewer than " + mostCopies(thin) + " up-to-date copies.",
                    "Stop no other server until this clears. "
                            + obstacleToRepair(thin).orElse("It does so by itself."));
        } else if (!changing.isEmpty()) {
            note(
                    Health.DEGRADED,
                    name(changing) + " a split, merge or move under way.",
                    obstacleToRepair(changing).orElse("Nothing; it finishes by itself."));
        }
        if (!cramped.isEmpty()) {
            note(
                    Health.DEGRADED,
                    name(cramped) + " fewer than " + mostCopies(cramped) + " copies, since more would leave a server"
                            + " with under a quarter of its heap's allowance. Two failures at once can stop such a group.",
                    "Add servers, restart with larger heaps (JAVA_OPTS=-Xmx...), or accept three copies with:"
                            + " harbinger settings "
                            + (cramped.stream().anyMatch(GroupEntry::hasShard) ? "replicas=3" : "metadata_replicas=3"));
        }
        List<GroupEntry> zoned = found.groups(
                group -> Math.max(policy.votersOf(group), group.getWantedCount()) < policy.votersWithoutZonesOf(group));
        if (!zoned.isEmpty()) {
            note(
                    Health.HEALTHY,
                    name(zoned) + " three copies, since with more the loss of one zone could stop a majority.",
                    "To outlive any two failures as well, run five servers with no more than two in one zone.");
        }
    }

    /** Groups that lack copies are named already. A move within a zone passes through one more voter there, and is safe all the same. */
    private void checkSurvival() {
        Survival survival = policy.survival();
        List<GroupEntry> exposed = found.groups(group -> {
            GroupLoad load = found.load(group);
            List<String> voters = isMoving(group) ? group.getMembersList() : load.voters();
            return load.hasLeader()
                    && load.copies().size() >= Math.min(expectedCopies(group), group.getWantedCount())
                    && survival.isExposed(group, voters, isMoving(group) ? voters : load.copies());
        });
        if (!exposed.isEmpty()) {
            note(
                    Health.DEGRADED,
                    name(exposed)
                            + " copies that would not outlive the loss of some server or zone, though the servers allow that.",
                    "Stop no other server until this clears. "
                            + obstacleToRepair(exposed)
                                    .orElse(
                                            "Copies move by themselves, if the servers of the other zones have the heap and disk for them."));
        }
    }

    private boolean isDraining(String name) {
        Server server = topology.server(name);
        return server != null && server.draining();
    }

    private static boolean isMoving(GroupEntry group) {
        return !Set.copyOf(group.getMembersList()).equals(Set.copyOf(group.getWantedList()));
    }

    /** Why the cluster cannot give these groups all their copies by itself, if it cannot. */
    private Optional<String> obstacleToRepair(List<GroupEntry> groups) {
        List<String> full = found.fullDisksOf(groups);
        List<String> withRoom = topology.servers().stream()
                .filter(server -> !server.draining())
                .map(Server::name)
                .filter(found::hasRoom)
                .toList();
        if (!found.metadataHasLeader()) {
            return Optional.of("Nothing is copied or moved until the metadata has a leader.");
        } else if (groups.stream()
                .anyMatch(group -> group.getCreated() && !found.load(group).hasLeader())) {
            return Optional.of("Groups without a leader are not copied or moved.");
        } else if (!full.isEmpty()) {
            return Optional.of("Free some space on " + String.join(" and ", full) + " first.");
        } else if (groups.stream().anyMatch(group -> placesFor(group, withRoom) < expectedCopies(group))) {
            return Optional.of(
                    "Too few running servers have room for " + mostCopies(groups) + " copies; start another.");
        }
        return Optional.empty();
    }

    private Optional<String> waitForZone(Server server) {
        return DarkZones.keepsPlaces(topology, server)
                ? Optional.of("All of zone " + server.zone()
                        + " is away, so it keeps its places for ten minutes. To end that sooner, add a server or run: harbinger servers drain "
                        + server.name())
                : Optional.empty();
    }

    private long placesFor(GroupEntry group, List<String> withRoom) {
        return Stream.concat(withRoom.stream(), found.load(group).soundOn().stream())
                .distinct()
                .limit(expectedCopies(group))
                .count();
    }

    private int expectedCopies(GroupEntry group) {
        return Math.min(policy.votersOf(group), topology.servers().size());
    }

    private int mostCopies(List<GroupEntry> groups) {
        return groups.stream().mapToInt(this::expectedCopies).max().orElseThrow();
    }

    private GroupStatus describe(GroupEntry group) {
        GroupLoad load = found.load(group);
        return new GroupStatus(
                group.getId(),
                Diagnosis.holds(group),
                load.leader(),
                Diagnosis.serversOf(group).toList(),
                load.copies().size(),
                isCountedElsewhere(group.getShard()) ? 0 : load.sensors(),
                load.queriesPerSecond());
    }

    /** A split's parent counts the sensors of its child, and a merge's lower shard those of its donor once it has them all. */
    private boolean isCountedElsewhere(ShardEntry shard) {
        GroupEntry lower = shard.hasMerge() ? topology.group(shard.getMerge().getInto()) : null;
        return shard.getParent() != 0 || (lower != null && found.load(lower).toCell() == shard.getToCell());
    }

    private ServerStatus describe(Server server) {
        String name = server.name();
        List<GroupEntry> held = found.groupsOn(name);
        String state = found.answers(name) ? "up" : "down";
        boolean isNeeded = !held.isEmpty() || feedCopies.mayNeed(name);
        if (server.draining() && (!isNeeded || found.answers(name))) {
            state = isNeeded ? "draining" : "drained";
        }
        Heartbeat report = reports.get(name);
        return new ServerStatus(
                name,
                server.url(),
                server.zone(),
                state,
                held.size(),
                (int) held.stream()
                        .filter(group -> found.load(group).leader().equals(name))
                        .count(),
                held.stream().mapToLong(group -> found.load(group).sensors()).sum(),
                report == null ? "" : report.getRelease(),
                report == null
                        ? ""
                        : new VersionRange(report.getOldestVersion(), report.getNewestVersion()).toString());
    }

    /** For example "2 groups (map 1, bike-dock 20) have". */
    private static String name(List<GroupEntry> groups) {
        String some = groups.stream()
                .limit(MOST_NAMED)
                .map(group -> Diagnosis.holds(group) + " " + group.getId())
                .collect(Collectors.joining(", ", "(", groups.size() > MOST_NAMED ? ", ...)" : ")"));
        return groups.size() == 1 ? "1 group " + some + " has" : groups.size() + " groups " + some + " have";
    }

    private void note(Health severity, String what, String action) {
        problems.add(new Problem(severity, what, action));
    }
}

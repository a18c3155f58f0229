package org.harbinger.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.harbinger.sim.Simulation;

/**
 * One seeded run: writes, confirmed reads, moves and handovers under {@link Faults}. Replicas must never differ, a
 * confirmed, leased or quorum read must see every write that was acknowledged or read before it began, and once the faults end every
 * group must come to rest on exactly its servers with nothing lost and no operator's help.
 */
final class ReplicationBurn {
    private static final Duration TIMEOUT = Duration.ofSeconds(8);

    /** How much a run did. */
    record Result(long writes, long reads, long leasedReads, long leaderlessReads, long moves, long fingerprint) {}

    /** How groups change their servers. */
    private enum Moves {
        /** Three voters on five servers, one of which is replaced. */
        SWAPS,
        /** The same, where each newcomer is in the zone of the server that it replaces. */
        SWAPS_WITHIN_ZONES,
        /** Any three to five of seven servers in three zones. */
        RESIZES,
        /** Five voters on five servers, which change only as the silent are dropped and taken back. */
        NONE
    }

    /** What the clients and the metadata know of one group. */
    private static final class Track {
        long written;
        long seen;
        List<String> founders;
        List<String> members;
        List<String> target;
        Map<String, String> zones = Map.of();
        long movingUntilNanos;
    }

    private final RegisterCluster cluster;
    private final Simulation simulation;
    private final RandomGenerator random;
    private final List<Track> tracks = new ArrayList<>();
    private final Moves kind;
    private long writes;
    private long reads;
    private long leasedReads;
    private long leaderlessReads;
    private long moves;

    private ReplicationBurn(long seed, int groups, Moves kind) {
        this.kind = kind;
        cluster = new RegisterCluster(seed, kind == Moves.RESIZES ? 7 : 5, 1_024 << Math.floorMod(seed, 5));
        simulation = cluster.simulation;
        random = simulation.newRandom();
        for (int group = 0; group < groups; group++) {
            List<String> shuffled = new ArrayList<>(cluster.names);
            Collections.shuffle(shuffled, random);
            Track track = new Track();
            track.members = List.copyOf(shuffled.subList(0, kind == Moves.RESIZES || kind == Moves.NONE ? 5 : 3));
            track.target = track.members;
            track.founders = track.members;
            tracks.add(track);
            cluster.create(group, track.members.toArray(String[]::new));
        }
        cluster.onApplied = this::readEverywhere;
    }

    static Result run(long seed, int groups, Duration length) {
        return new ReplicationBurn(seed, groups, Moves.SWAPS).run(length);
    }

    static Result runWithinZones(long seed, int groups, Duration length) {
        return new ReplicationBurn(seed, groups, Moves.SWAPS_WITHIN_ZONES).run(length);
    }

    static Result runWithFive(long seed, int groups, Duration length) {
        return new ReplicationBurn(seed, groups, Moves.NONE).run(length);
    }

    static Result runResizing(long seed, int groups, Duration length) {
        return new ReplicationBurn(seed, groups, Moves.RESIZES).run(length);
    }

    private Result run(Duration length) {
        Faults faults = new Faults(cluster);
        int actionsPerFault = 10 << random.nextInt(4);
        while (simulation.nowNanos() < length.toNanos()) {
            int group = random.nextInt(tracks.size());
            String server = cluster.names.get(random.nextInt(cluster.names.size()));
            if (random.nextInt(actionsPerFault) == 0) {
                faults.strike();
            } else if (cluster.machine(server).isUp()) {
                act(server, group);
            }
            simulation.runFor(Duration.ofNanos(random.nextLong(400_000_000L >> random.nextInt(8))));
        }
        simulation.runFor(Faults.longest().plus(TIMEOUT));
        IntStream.range(0, tracks.size()).forEach(this::checkRest);
        return new Result(writes, reads, leasedReads, leaderlessReads, moves, simulation.fingerprint());
    }

    private void act(String server, int group) {
        Track track = tracks.get(group);
        int dice = random.nextInt(100);
        if (dice < 50) {
            long value = ++track.written;
            cluster.on(server)
                    .submit(group, cluster.names, Register.write(value, random.nextInt(200)), TIMEOUT)
                    .thenRun(() -> {
                        writes++;
                        track.seen = Math.max(track.seen, value);
                        cluster.names.forEach(reader -> read(reader, group));
                    });
        } else if (dice < 93) {
            read(server, group);
        } else if (dice < 95) {
            cluster.on(server)
                    .moveLeader(group, cluster.names, track.members.get(random.nextInt(track.members.size())), TIMEOUT);
        } else if (dice < 96) {
            cluster.on(server).create(group, ByteString.EMPTY, track.founders, TIMEOUT);
        } else if (simulation.nowNanos() >= track.movingUntilNanos) {
            move(server, group);
        }
    }

    private void read(String server, int group) {
        Group replica = cluster.replica(server, group);
        if (replica == null) {
            return;
        }
        Track track = tracks.get(group);
        long atLeast = track.seen;
        Register register = (Register) replica.machine();
        readUnderLease(server, group);
        readByQuorum(server, group, replica);
        replica.confirmRead().thenAccept(point -> {
            reads++;
            see(server, group, register.value, atLeast);
            see(server, group, Register.valueOf(point.stamp()), atLeast);
        });
    }

    /** The register keeps the highest value, which is also a write's key. So a write that it lacks must be among the keys. */
    private void readByQuorum(String server, int group, Group replica) {
        long atLeast = tracks.get(group).seen;
        replica.readByQuorum().thenAccept(read -> {
            if (read instanceof QuorumRead.Proof proof
                    && proof.unappliedKeys() != null
                    && LongStream.of(proof.unappliedKeys()).noneMatch(key -> key == atLeast)) {
                leaderlessReads += replica.leader() == null ? 1 : 0;
                see(server, group, ((Register) replica.machine()).value, atLeast);
            }
        });
    }

    /** A query could see a command the moment that it is applied, and ask any other server next. */
    private void readEverywhere(long applied) {
        int group = (int) applied;
        for (String server : cluster.names) {
            if (cluster.replica(server, group) != null) {
                see(server, group, cluster.register(server, group).value, 0);
            }
        }
        cluster.names.forEach(server -> readUnderLease(server, group));
    }

    private void readUnderLease(String server, int group) {
        Group replica = cluster.replica(server, group);
        if (replica != null
                && replica.machine() instanceof Register register
                && replica.readNow(written -> written > register.value) != null) {
            leasedReads++;
            see(server, group, register.value, tracks.get(group).seen);
        }
    }

    private void see(String server, int group, long value, long atLeast) {
        Track track = tracks.get(group);
        track.seen = Math.max(track.seen, value);
        if (value < atLeast) {
            simulation.after(Duration.ZERO, () -> {
                throw new AssertionError(
                        server + " read " + value + " after " + atLeast + " in " + group + ": " + cluster);
            });
        }
    }

    /** Changes the servers, as the metadata would: the intent is recorded first, and a move is repeated until it is done. */
    private void move(String server, int group) {
        Track track = tracks.get(group);
        if (kind == Moves.RESIZES && track.target.equals(track.members)) {
            List<String> shuffled = new ArrayList<>(cluster.names);
            Collections.shuffle(shuffled, random);
            track.target = List.copyOf(shuffled.subList(0, random.nextInt(3, 6)));
            track.zones = cluster.names.stream()
                    .collect(Collectors.toMap(name -> name, name -> "zone " + cluster.names.indexOf(name) % 3));
            cluster.witnesses.put(
                    (long) group,
                    Stream.concat(track.members.stream(), track.target.stream()).toList());
        } else if (track.target.equals(track.members) && !track.members.contains(server)) {
            List<String> target = new ArrayList<>(track.members);
            String leaver = target.set(random.nextInt(3), server);
            track.zones = kind == Moves.SWAPS_WITHIN_ZONES ? Map.of(leaver, "z", server, "z") : Map.of();
            track.target = target;
            cluster.witnesses.put(
                    (long) group,
                    Stream.concat(track.members.stream(), Stream.of(server)).toList());
        }
        List<String> target = track.target;
        track.movingUntilNanos = simulation.nowNanos() + TIMEOUT.plusSeconds(1).toNanos();
        cluster.on(server)
                .place(group, cluster.names, target, track.zones, TIMEOUT)
                .thenRun(() -> {
                    if (track.target.equals(target)) {
                        moves++;
                        track.members = target;
                        cluster.witnesses.put((long) group, target);
                    }
                });
    }

    private void checkRest(int group) {
        Track track = tracks.get(group);
        cluster.runUntil(() -> cluster.leader(group).isPresent());
        cluster.place("a", group, track.target.toArray(String[]::new));
        for (String server : track.target) {
            assertThat(cluster.read(server, group)).as(cluster::toString).isGreaterThanOrEqualTo(track.seen);
        }
        cluster.write("a", group, ++track.written);
        cluster.runUntil(() -> cluster.names.stream()
                .allMatch(server -> track.target.contains(server)
                        ? cluster.register(server, group).value == track.written
                        : cluster.replica(server, group) == null));
    }
}

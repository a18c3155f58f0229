package org.harbinger.cluster.replica;

import com.google.protobuf.ByteString;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.harbinger.cluster.wire.Envelope;
import org.harbinger.cluster.wire.Outlook;
import org.harbinger.cluster.wire.Position;
import org.harbinger.cluster.wire.Standing;

/**
 * Works out whether a group could elect a leader among the servers that answer, if their disks and links took any time. It applies
 * the rules of the {@link Gate} and of {@link Elections} to what each replica says of itself, so no timer is involved.
 */
public final class Electorate {
    /** By server. */
    private final Map<String, Outlook> replicas = new TreeMap<>();

    private final Predicate<String> answers;
    private final long generation;

    /**
     * @param outlooks by server, from {@link org.harbinger.cluster.GroupStatus#outlook}. None is empty.
     * @param answers true of those servers, and of all that have said that they have no replica
     */
    public Electorate(Map<String, ByteString> outlooks, Predicate<String> answers) {
        outlooks.forEach((server, bytes) -> replicas.put(server, Services.parse(Outlook.parser(), bytes)));
        this.answers = answers;
        this.generation = replicas.values().stream()
                .mapToLong(Outlook::getGeneration)
                .max()
                .orElse(0);
    }

    static Outlook outlookOf(Replica replica) {
        Outlook.Builder outlook = Outlook.newBuilder()
                .setGeneration(
                        replica.store.isOnlyStopped() ? replica.generation() : replica.store.latestKnownGeneration())
                .setSuperseded(replica.store.isSuperseded())
                .setSeatId(replica.seat.id())
                .setStanding(replica.gate.standing(0));
        Survey.Bar bar = replica.gate.bar();
        return (bar == null ? outlook : outlook.setBar(bar.last())).build();
    }

    /** {@code witnesses} are the group's, as {@link org.harbinger.cluster.Witnesses} would name them. */
    public boolean couldElect(List<String> witnesses) {
        List<String> active = replicas.keySet().stream().filter(this::takesPart).toList();
        return active.stream().anyMatch(this::winsNow)
                || (!active.isEmpty()
                        && survey(active, witnesses).obstacle() == null
                        && active.stream().anyMatch(candidate -> winsOnceGatesOpen(candidate, active)));
    }

    /** Whether the voters that have no replica on {@code servers} are a quorum of any membership that a whole replica allows for. */
    public boolean hasQuorumWithout(List<String> servers) {
        Predicate<Seat> absent = voter -> !servers.contains(voter.server()) || !replicas.containsKey(voter.server());
        return replicas.values().stream()
                .map(Outlook::getStanding)
                .filter(standing -> !standing.getIncomplete())
                .flatMap(Electorate::membershipsIn)
                .anyMatch(members -> members.isQuorum(absent));
    }

    /**
     * Whether the voters that have answered with whole replicas are a quorum without any one of them, which may be an old copy.
     * No recovery has stopped those, so the group has not been forced while most of its voters survived.
     */
    public boolean hasQuorumToSpare() {
        List<String> whole = wholeReplicas();
        return whole.stream()
                .max(Comparator.comparing(this::lastOf, RaftModels.COMPLETENESS))
                .map(best -> membershipsIn(outlook(best).getStanding())
                        .allMatch(members -> whole.stream()
                                .allMatch(copy -> members.isQuorum(voter -> whole.contains(voter.server())
                                        && outlook(voter.server()).getSeatId() == voter.id()
                                        && !voter.server().equals(copy)))))
                .orElse(false);
    }

    /** The servers whose replicas have all their data, and have been neither stopped nor superseded by a recovery. */
    public List<String> wholeReplicas() {
        return replicas.keySet().stream()
                .filter(server ->
                        takesPart(server) && !outlook(server).getStanding().getIncomplete())
                .toList();
    }

    private static Stream<Configuration> membershipsIn(Standing standing) {
        return Stream.of(standing.getCommitted(), standing.getEffective())
                .map(Configuration::new)
                .flatMap(members -> Stream.concat(Stream.of(members), members.successors().stream()));
    }

    private boolean winsNow(String candidate) {
        Standing standing = outlook(candidate).getStanding();
        return standing.getOpen()
                && mayStand(candidate)
                && membersOf(candidate).isQuorum(voter -> votesFor(voter, standing.getLast()));
    }

    private boolean votesFor(Seat voter, Position last) {
        Outlook outlook = outlook(voter.server());
        return takesPart(voter.server())
                && outlook.getSeatId() == voter.id()
                && outlook.hasBar()
                && reaches(last, outlook.getBar())
                && reaches(last, outlook.getStanding().getLast());
    }

    /** The most complete log sets the bar. Its replica opens first, and gives a new one to each voter that has none. */
    private boolean winsOnceGatesOpen(String candidate, List<String> active) {
        return mayStand(candidate)
                && active.stream().allMatch(other -> reaches(lastOf(candidate), lastOf(other)))
                && membersOf(candidate).isQuorum(voter -> answers.test(voter.server()) && !isStopped(voter.server()));
    }

    /** The survey that a replica behind its gate makes, with every answer that it can get. */
    private Survey survey(List<String> active, List<String> witnesses) {
        Survey survey = new Survey("");
        for (String server : active) {
            survey.record(
                    server,
                    Envelope.newBuilder()
                            .setFromId(outlook(server).getSeatId())
                            .setStanding(outlook(server).getStanding())
                            .build());
        }
        survey.setWitnesses(witnesses);
        survey.stopExpectingWitnesses();
        survey.serversToAsk().stream()
                .filter(server -> answers.test(server) && !takesPart(server))
                .forEach(server -> survey.record(server, Envelope.getDefaultInstance()));
        return survey;
    }

    private boolean takesPart(String server) {
        Outlook outlook = outlook(server);
        return outlook.hasStanding() && outlook.getGeneration() == generation && !outlook.getSuperseded();
    }

    private boolean isStopped(String server) {
        return outlook(server).getSuperseded() && outlook(server).getGeneration() == generation;
    }

    private boolean mayStand(String server) {
        return membersOf(server)
                .voters()
                .contains(new Seat(server, outlook(server).getSeatId()));
    }

    private Configuration membersOf(String server) {
        return new Configuration(outlook(server).getStanding().getEffective());
    }

    private Position lastOf(String server) {
        return outlook(server).getStanding().getLast();
    }

    private Outlook outlook(String server) {
        return replicas.getOrDefault(server, Outlook.getDefaultInstance());
    }

    private static boolean reaches(Position last, Position other) {
        return RaftModels.COMPLETENESS.compare(last, other) >= 0;
    }
}

package org.harbinger.index.metadata;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.harbinger.cluster.Group;
import org.harbinger.cluster.GroupStatus;
import org.harbinger.cluster.Replicas;
import org.harbinger.cluster.Rpc;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.GroupReads;
import org.harbinger.index.calls.RetryDeadline;
import org.harbinger.index.calls.Service;
import org.harbinger.index.metadata.wire.AskTickets;
import org.harbinger.index.metadata.wire.IssuedTickets;
import org.jspecify.annotations.Nullable;

/**
 * Takes a request for tickets to the {@link TicketIssuer} of the metadata leader. A server that does not know the leader,
 * or cannot reach it, goes by way of another of the metadata's replicas. Thread-safe.
 */
final class TicketCalls {
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    /** The server that last answered, and the leader that was known here at that time. */
    private record Way(String server, @Nullable String leader) {}

    private final Rpc rpc;
    private final Replicas replicas;
    private final MetadataCache metadata;
    private final TicketIssuer issuer;
    private volatile @Nullable Way lastWay;

    TicketCalls(Rpc rpc, Replicas replicas, MetadataCache metadata, TicketIssuer issuer) {
        this.rpc = rpc;
        this.replicas = replicas;
        this.metadata = metadata;
        this.issuer = issuer;
        rpc.register(
                Service.TICKETS.number(),
                (_, bytes) -> answer(Futures.parse(AskTickets.parser(), bytes)).thenApply(IssuedTickets::toByteString));
    }

    /** Asks each way once. */
    CompletableFuture<IssuedTickets> issue(int count) {
        List<String> members = metadata.hints();
        Group led = led();
        CompletableFuture<IssuedTickets> reply = led != null ? issuer.issue(led, count) : askFromHere(count, members);
        return replicas.unlessStuck(Topology.METADATA_GROUP, members, reply);
    }

    /** Where round trips are long, this server's replica confirms the issuer while the request travels. If it cannot, the issuer must. */
    private CompletableFuture<IssuedTickets> askFromHere(int count, List<String> members) {
        AskTickets ask = AskTickets.newBuilder().setCount(count).build();
        Group local = replicas.local(Topology.METADATA_GROUP);
        GroupStatus before = local != null && GroupReads.isFar(local) ? local.status() : null;
        String leader = before == null ? null : before.leader();
        if (local == null || before == null || leader == null || !new Way(leader, leader).equals(lastWay)) {
            return askOthers(ask, members);
        }
        CompletableFuture<Boolean> stillLeads =
                local.confirmRead().thenApplyAsync(_ -> local.status().term() == before.term(), local.loop());
        return call(
                        leader,
                        ask.toBuilder().setAskerConfirms(true).setRelayed(true).build())
                .thenCombine(stillLeads, (issued, leads) -> {
                    if (!leads) {
                        throw RetryDeadline.notYet("the metadata has a new leader");
                    }
                    return issued;
                })
                .exceptionallyCompose(_ -> askOthers(ask, members));
    }

    private CompletableFuture<IssuedTickets> askOthers(AskTickets ask, List<String> members) {
        String leader = leader();
        Way way = lastWay;
        String proven = way != null && Objects.equals(way.leader, leader) ? way.server : null;
        List<String> servers = Stream.of(
                        Stream.ofNullable(proven),
                        Stream.ofNullable(leader),
                        members.stream().sorted(Comparator.comparing(metadata.topology()::isDown)))
                .flatMap(some -> some)
                .filter(server -> !server.equals(rpc.self()))
                .distinct()
                .toList();
        CompletableFuture<IssuedTickets> reply = noLeader();
        for (String server : servers) {
            reply = reply.exceptionallyCompose(_ -> call(server, ask).thenApply(issued -> {
                lastWay = new Way(server, leader);
                return issued;
            }));
        }
        return reply;
    }

    private CompletableFuture<IssuedTickets> answer(AskTickets ask) {
        Group led = led();
        if (led != null) {
            return ask.getAskerConfirms()
                    ? issuer.issueUnconfirmed(led, ask.getCount())
                    : issuer.issue(led, ask.getCount());
        }
        String leader = leader();
        return leader == null || ask.getRelayed()
                ? noLeader()
                : call(leader, ask.toBuilder().setRelayed(true).build());
    }

    private CompletableFuture<IssuedTickets> call(String server, AskTickets ask) {
        return rpc.call(server, Service.TICKETS.number(), ask.toByteString(), TIMEOUT)
                .thenApply(bytes -> Futures.parse(IssuedTickets.parser(), bytes));
    }

    /** This server's replica of the metadata, if it believes that it leads. */
    private @Nullable Group led() {
        Group group = replicas.local(Topology.METADATA_GROUP);
        return group != null && group.isLeading() ? group : null;
    }

    private @Nullable String leader() {
        Group group = replicas.local(Topology.METADATA_GROUP);
        return group == null ? null : group.leader();
    }

    private static CompletableFuture<IssuedTickets> noLeader() {
        return CompletableFuture.failedFuture(RetryDeadline.notYet("the metadata has no leader"));
    }
}

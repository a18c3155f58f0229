package org.harbinger.index.calls;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.harbinger.cluster.ClusterException;
import org.harbinger.cluster.Group;
import org.harbinger.cluster.Replicas;
import org.harbinger.cluster.Rpc;
import org.harbinger.cluster.StateMachine;
import org.harbinger.index.map.wire.GroupRead;

/**
 * Linearizable reads of one type of machine, from any server. Thread-safe.
 *
 * @param <R> the reply
 */
public final class GroupReads<R extends MessageLite> {
    private static final Duration TIMEOUT = Duration.ofSeconds(3);

    private final Rpc rpc;
    private final Replicas replicas;
    private final Service service;
    private final Parser<R> replies;
    private final BiFunction<StateMachine, ByteString, R> answer;

    /** Serves {@code service} on this server; {@code answer} runs on the group's loop, once the read is confirmed. */
    public GroupReads(
            Rpc rpc,
            Replicas replicas,
            Service service,
            Parser<R> replies,
            BiFunction<StateMachine, ByteString, R> answer) {
        this.rpc = rpc;
        this.replicas = replicas;
        this.service = service;
        this.replies = replies;
        this.answer = answer;
        rpc.register(
                service.number(),
                (from, bytes) ->
                        readLocally(Futures.parse(GroupRead.parser(), bytes)).thenApply(MessageLite::toByteString));
    }

    /** Asks the local replica, then each of {@code servers}, until one answers. Fails as the last one did. */
    public CompletableFuture<R> ask(long group, List<String> servers, MessageLite request) {
        GroupRead read = GroupRead.newBuilder()
                .setGroup(group)
                .setRequest(request.toByteString())
                .build();
        Set<String> others = new LinkedHashSet<>(servers);
        others.remove(rpc.self());
        CompletableFuture<R> reply = readLocally(read);
        for (String server : others) {
            reply = reply.exceptionallyCompose(failure -> Futures.cause(failure) instanceof ClusterException
                    ? rpc.call(server, service.number(), read.toByteString(), TIMEOUT)
                            .thenApply(bytes -> Futures.parse(replies, bytes))
                    : CompletableFuture.failedFuture(failure));
        }
        return replicas.unlessStuck(group, servers, reply);
    }

    private CompletableFuture<R> readLocally(GroupRead read) {
        Group group = replicas.local(read.getGroup());
        if (group == null) {
            return CompletableFuture.failedFuture(
                    Patience.notYet(rpc.self() + " has no replica of group " + read.getGroup()));
        }
        return group.confirmRead()
                .thenApplyAsync(confirmed -> answer.apply(group.machine(), read.getRequest()), group.loop());
    }
}

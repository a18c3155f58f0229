package org.harbinger.index.calls;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import org.harbinger.cluster.ClusterException;
import org.harbinger.cluster.Group;
import org.harbinger.cluster.Replicas;
import org.harbinger.cluster.Rpc;
import org.harbinger.cluster.StateMachine;
import org.harbinger.index.metadata.wire.GroupRead;
import org.jspecify.annotations.Nullable;

/**
 * Linearizable reads of one type of machine, from any server. Thread-safe.
 *
 * @param <R> the reply
 */
public final class GroupReads<R extends MessageLite> {
    private static final Duration TIMEOUT = Duration.ofSeconds(3);

    /** Below this a round trip is not worth saving. It is above those between the zones of one site. */
    private static final long FAR_ROUND_NANOS = Duration.ofMillis(8).toNanos();

    /** The servers that have not answered since they were last asked. They may be dead, and are asked last. */
    private final Set<String> awaited = ConcurrentHashMap.newKeySet();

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

    /** Whether this server has the replica, and its reads have lately taken long to confirm. */
    public static boolean isFar(@Nullable Group local) {
        return local != null && local.usualRoundNanos() > FAR_ROUND_NANOS;
    }

    /**
     * Reads the local replica with no round trip, or gives null. Where rounds {@linkplain #isFar take long}, it has the replica ask for a
     * lease with its next one. Commits then wait for that replica for some seconds, so this is not for bulk reads.
     */
    public @Nullable CompletableFuture<R> underLease(long groupId, MessageLite request) {
        Group group = replicas.local(groupId);
        return group == null || !isFar(group) || group.readNow(_ -> true) == null
                ? null
                : CompletableFuture.supplyAsync(
                        () -> answer.apply(group.machine(), request.toByteString()), group.loop());
    }

    /** Asks the local replica, then each of {@code servers}, until one answers. Fails as the last one did. */
    public CompletableFuture<R> ask(long group, List<String> servers, MessageLite request) {
        GroupRead read = GroupRead.newBuilder()
                .setGroup(group)
                .setRequest(request.toByteString())
                .build();
        Set<String> others = new LinkedHashSet<>(servers);
        others.remove(rpc.self());
        for (String server : servers) {
            if (awaited.contains(server) && others.remove(server)) {
                others.add(server);
            }
        }
        CompletableFuture<R> reply = readLocally(read);
        for (String server : others) {
            reply = reply.exceptionallyCompose(failure -> Futures.cause(failure) instanceof ClusterException
                    ? askOne(server, read)
                    : CompletableFuture.failedFuture(failure));
        }
        return replicas.unlessStuck(group, servers, reply);
    }

    private CompletableFuture<R> askOne(String server, GroupRead read) {
        awaited.add(server);
        return rpc.call(server, service.number(), read.toByteString(), TIMEOUT)
                .whenComplete((_, failure) -> {
                    if (failure == null || ClusterException.of(failure).reason() != ClusterException.Reason.TIMEOUT) {
                        awaited.remove(server);
                    }
                })
                .thenApply(bytes -> Futures.parse(replies, bytes));
    }

    private CompletableFuture<R> readLocally(GroupRead read) {
        Group group = replicas.local(read.getGroup());
        if (group == null) {
            return CompletableFuture.failedFuture(
                    RetryDeadline.notYet(rpc.self() + " has no replica of group " + read.getGroup()));
        }
        return group.confirmState()
                .thenApplyAsync(confirmed -> answer.apply(group.machine(), read.getRequest()), group.loop());
    }
}

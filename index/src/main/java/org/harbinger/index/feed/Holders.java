package org.harbinger.index.feed;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.ClusterVersion;
import org.harbinger.cluster.Rpc;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.RetryDeadline;
import org.harbinger.index.calls.Service;
import org.harbinger.index.feed.wire.FilesAnswer;
import org.harbinger.index.feed.wire.FilesQuestion;

/** Asks other servers which of the feed's files they have. Thread-safe. */
record Holders(Rpc rpc) {
    private static final Duration TIMEOUT = Duration.ofMillis(1_500);

    /** False until an upgrade from 0.5.0 is finalized. */
    boolean canBeAsked() {
        return rpc.versions().has(ClusterVersion.RELEASE_0_6);
    }

    /** The answers that come in time, by server. It leaves out this one, and never fails. */
    CompletableFuture<Map<String, FilesAnswer>> ask(Collection<String> servers, FilesQuestion question) {
        return Futures.gather(
                        others(servers),
                        server -> rpc.call(server, Service.FEED_FILES.number(), question.toByteString(), TIMEOUT)
                                .thenApply(
                                        bytes -> List.of(Map.entry(server, Futures.parse(FilesAnswer.parser(), bytes))))
                                .exceptionally(_ -> List.of()))
                .thenApply(answers -> {
                    Map<String, FilesAnswer> byServer = new TreeMap<>();
                    answers.forEach(answer -> byServer.put(answer.getKey(), answer.getValue()));
                    return byServer;
                });
    }

    /** The same, but it fails unless they all answer. */
    CompletableFuture<Collection<FilesAnswer>> askAll(Collection<String> servers, FilesQuestion question) {
        return ask(servers, question).thenApply(answers -> {
            if (answers.size() < others(servers).size()) {
                throw RetryDeadline.notYet("a server that may hold a part of the feed does not answer");
            }
            return answers.values();
        });
    }

    /** Those of {@code ids} that none of the servers has. It fails unless they all answer. */
    CompletableFuture<LongSet> missingFrom(Collection<String> servers, Collection<Long> ids) {
        LongSet missing = new LongOpenHashSet(ids);
        return askAll(
                        ids.isEmpty() ? List.of() : servers,
                        FilesQuestion.newBuilder().addAllIds(ids).build())
                .thenApply(answers -> {
                    for (FilesAnswer answer : answers) {
                        answer.getSavedList().forEach(id -> missing.remove(id.longValue()));
                        answer.getUnsavedList().forEach(id -> missing.remove(id.longValue()));
                    }
                    return missing;
                });
    }

    private List<String> others(Collection<String> servers) {
        return servers.stream()
                .filter(server -> !server.equals(rpc.self()))
                .distinct()
                .toList();
    }
}

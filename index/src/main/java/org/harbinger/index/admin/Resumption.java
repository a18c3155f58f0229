package org.harbinger.index.admin;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.Refusal;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.RetryDeadline;
import org.harbinger.index.metadata.MetadataCache;
import org.harbinger.index.metadata.MetadataWatch;
import org.harbinger.index.metadata.Surveys;
import org.harbinger.index.metadata.Topology;
import org.harbinger.runtime.Host;

/**
 * What a recovery that names no lost server does while the metadata is {@linkplain Diagnosis#isMetadataInDoubt in doubt}. It passes on
 * the operator's confirmation that the metadata went on nowhere else. Each group then elects as after any restart, so nothing is forced.
 */
record Resumption(Host host, MetadataCache metadata, MetadataWatch watch, Surveys surveys) {
    /** For the other groups, which cannot elect before the metadata has. */
    private static final long ELECTIONS_NANOS = 10_000_000_000L;

    /** Gives lines for the operator. */
    CompletableFuture<List<String>> run(Diagnosis found) {
        RetryDeadline deadline = new RetryDeadline(host, RetryDeadline.USUAL_NANOS);
        return Futures.each(
                        found.holders(found.leaderless().getFirst()),
                        server -> deadline.retry(() -> watch.excuse(server)))
                .thenCompose(_ -> deadline.retry(metadata::refresh))
                .thenCompose(_ -> new RetryDeadline(host, ELECTIONS_NANOS)
                        .retry(this::requireLeaders)
                        .handle((_, failure) -> failure == null))
                .thenApply(allLead -> List.of(
                        "The metadata goes on. Nothing was forced, and nothing is lost.",
                        allLead ? "Every group has a leader." : "Some groups have no leader yet; see status."));
    }

    /**
     * A folder with the only vote may be a copy from while the cluster grew, and the servers that it lists would know. So each must
     * answer or be {@code lost}. Says whether any of those is silent.
     */
    boolean requireAnswersBesideLoneVoter(Diagnosis found, List<String> lost) {
        Topology known = metadata.topology();
        if (!watch.knowledge().votesAlone()
                && known.membersOf(Topology.METADATA_GROUP).size() != 1) {
            return false;
        }
        List<String> silent = known.serverNames().stream()
                .filter(server -> !found.answers(server) && known.writtenOffAt(server) == 0)
                .toList();
        if (!lost.containsAll(silent)) {
            throw new Refusal(
                    Refusal.Code.CONFLICT,
                    "lost",
                    "these servers may have later data, and do not answer; start each, or stop it and name it as lost: "
                            + silent);
        }
        return !silent.isEmpty();
    }

    private CompletableFuture<Void> requireLeaders() {
        return Diagnosis.of(metadata.topology(), surveys).thenAccept(now -> {
            if (!now.leaderless().isEmpty()) {
                throw RetryDeadline.notYet("some groups have no leader");
            }
        });
    }
}

package org.harbinger.index.admin;

import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.Refusal;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.metadata.MetadataCache;
import org.harbinger.index.metadata.Surveys;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.metadata.wire.GroupEntry;

/** Two looks at the cluster. Recovery can destroy data, so it acts only on what both show. */
record Findings(Diagnosis first, Diagnosis last) {
    /** Time for replicas that have just started, or just lost their leader, to say how they stand. */
    private static final long GAP_NANOS = 5_000_000_000L;

    private static final int MOST_FURTHER_LOOKS = 3;

    static CompletableFuture<Findings> take(MetadataCache metadata, Surveys surveys) {
        return Diagnosis.firstHand(metadata.topology(), surveys)
                .thenCompose(first -> follow(first, metadata, surveys, MOST_FURTHER_LOOKS));
    }

    /** The looks move on while the metadata takes a step between them, or a group is stuck only at the second. */
    private static CompletableFuture<Findings> follow(
            Diagnosis first, MetadataCache metadata, Surveys surveys, int looksLeft) {
        if (first.leaderless().isEmpty()) {
            return CompletableFuture.completedFuture(new Findings(first, first));
        }
        return Futures.after(metadata.loop(), GAP_NANOS)
                .thenCompose(_ -> Diagnosis.firstHand(metadata.topology(), surveys))
                .thenCompose(last -> looksLeft > 0 && (metadataMovedOn(first, last) || stuckOnlyAtLast(first, last))
                        ? follow(last, metadata, surveys, looksLeft - 1)
                        : CompletableFuture.completedFuture(new Findings(first, last)));
    }

    /** The groups that have not changed, and could not elect at either look, in order of id. */
    List<GroupEntry> stuck() {
        return last.leaderless().stream()
                .filter(Set.copyOf(first.leaderless())::contains)
                .filter(group -> first.cannotElect(group) && last.cannotElect(group))
                .toList();
    }

    boolean isMetadataStuck() {
        return includeMetadata(stuck());
    }

    boolean isGone(GroupEntry group) {
        return first.holders(group).isEmpty() && last.holders(group).isEmpty();
    }

    /** Refuses if a group has no leader, and may lack only some space, or has a replica that cannot say how it stands. */
    void requireNoSimplerCause() {
        List<String> full = last.fullDisksOf(last.leaderless());
        if (!full.isEmpty()) {
            throw new Refusal(
                    Refusal.Code.CONFLICT,
                    "free some space on these servers first, which may be all that is needed: " + full);
        }
        List<String> outdated = last.outdatedHoldersOf(last.leaderless());
        if (!outdated.isEmpty()) {
            throw new Refusal(
                    Refusal.Code.CONFLICT,
                    "a recovery needs all survivors on one release; start these with this one first: " + outdated);
        }
    }

    /** Refuses unless every silent server of a stuck group is among {@code lost}. */
    void requireNamed(List<String> lost) {
        List<String> silent = last.silentServersOf(stuck());
        if (!lost.containsAll(silent)) {
            throw new Refusal(
                    Refusal.Code.CONFLICT,
                    "lost",
                    "these servers do not answer; start each, or stop it and name it as lost: " + silent);
        }
    }

    private static boolean stuckOnlyAtLast(Diagnosis first, Diagnosis last) {
        return last.leaderless().stream().anyMatch(group -> last.cannotElect(group) && !first.cannotElect(group));
    }

    private static boolean metadataMovedOn(Diagnosis first, Diagnosis last) {
        return (first.isMetadataInDoubt() && !last.isMetadataInDoubt())
                || (includeMetadata(first.leaderless()) && !includeMetadata(last.leaderless()));
    }

    private static boolean includeMetadata(List<GroupEntry> groups) {
        return groups.stream().anyMatch(group -> group.getId() == Topology.METADATA_GROUP);
    }
}

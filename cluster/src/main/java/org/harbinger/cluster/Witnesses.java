package org.harbinger.cluster;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Names the servers that would know a group's latest membership. Replicas with old disks can agree on a membership that
 * has long been replaced, so before they go on without a leader, they ask the witnesses. All but one must answer, unless the
 * voters are witnesses themselves, and so many of them have their data that one old disk could not hide a change.
 */
@FunctionalInterface
public interface Witnesses {
    /** The failure that says, in words for the operator, why no witnesses will do just now. */
    final class Doubt extends RuntimeException {
        private static final long serialVersionUID = 1;

        public Doubt(String why) {
            super(why, null, false, false);
        }
    }

    /**
     * Called on any loop, about once a second for each replica that has no leader. Must complete or fail in bounded time.
     *
     * @return for a group that a map places, its last confirmed servers and those it is moving to, from a read of the
     *     metadata that was confirmed after this call; for the metadata's own group, every known server. Fails if the metadata cannot
     *     be read or has no such group, or with a {@link Doubt}.
     */
    CompletableFuture<List<String>> of(long groupId);

    /**
     * Why a replica must not go on if it turns out to be its group's only voter, whatever the witnesses say. No other server had
     * to take part in what such a replica did next, so none can show that it is no old copy.
     */
    default Optional<String> doubtOfLoneVoter(long groupId) {
        return Optional.empty();
    }
}

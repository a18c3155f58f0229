package org.harbinger.index.shard;

import java.util.concurrent.Executor;
import org.harbinger.cluster.Group;
import org.harbinger.core.search.LeaderTimestamp;
import org.jspecify.annotations.Nullable;

/**
 * The work that a replica does only while it leads its shard: reading sensors. {@link ShardMachine} starts one for each
 * term, and tells it what the log applies. Methods are for the group's loop unless they say otherwise.
 */
public interface ShardLeader {
    /** Starts the leaders on one server. */
    interface Factory {
        ShardLeader start(Group group, ShardState state);

        /** Runs tasks on the group's loop together with its next batch of contacts, which saves a wake-up. */
        Executor batched(Group group);

        /**
         * Runs tasks on the group's loop halfway between two batches. Queries wait while a batch is being committed, so
         * slow work belongs here.
         */
        Executor betweenBatches(Group group);
    }

    /** Carries on with a rebuilt state, whose slots and gateway numbers are new. */
    void adopt(ShardState rebuilt);

    void stop();

    /** Called as each entry of contacts is applied. */
    void applied();

    /** The shard's time now, or null until the log shows this leader's term. Any thread. */
    @Nullable
    LeaderTimestamp timestamp();

    /** The shard's time now, or 0 until the log shows this leader's term. */
    long tickMillis();

    /** The log has closed this sensor's charge. */
    void closed(String id);
}

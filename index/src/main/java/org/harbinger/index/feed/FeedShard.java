package org.harbinger.index.feed;

import java.util.List;
import org.harbinger.cluster.Group;
import org.harbinger.index.feed.wire.Chunk;
import org.harbinger.index.shard.wire.ShardInfo;
import org.jspecify.annotations.Nullable;

/** The state machine of a group that has a part of the feed. */
public interface FeedShard {
    /** Any thread. */
    FeedLog feed();

    /** Its range, or null while its feed must not be read. For the group's loop. */
    @Nullable
    ShardInfo feedRange();

    /** The chunks of a replica, which has none unless it is a shard's. Any thread. */
    static List<Chunk> listedBy(Group group) {
        return group.machine() instanceof FeedShard shard ? shard.feed().chunks() : List.of();
    }
}

package org.harbinger.index.feed;

import org.harbinger.index.shard.wire.ShardInfo;
import org.jspecify.annotations.Nullable;

/** The state machine of a group that has a part of the feed. */
public interface FeedShard {
    /** Any thread. */
    FeedLog feed();

    /** Its range, or null while its feed must not be read. For the group's loop. */
    @Nullable
    ShardInfo feedRange();
}

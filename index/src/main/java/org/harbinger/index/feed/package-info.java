/**
 * The feed of readings. Each shard keeps its own in a {@link org.harbinger.index.feed.FeedLog}, and {@link
 * org.harbinger.index.feed.Feed} merges them by stamp. See docs/internals/feed.md.
 */
@NullMarked
package org.harbinger.index.feed;

import org.jspecify.annotations.NullMarked;

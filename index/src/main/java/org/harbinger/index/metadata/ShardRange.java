package org.harbinger.index.metadata;

import java.util.List;

/** The shard that holds the sensors of {@code kind} in cells {@code [fromCell, toCell)}, and its servers. */
public record ShardRange(long group, String kind, long fromCell, long toCell, List<String> members) {}

package org.harbinger.index.directory;

import java.util.List;

/**
 * What making the directory and the shards agree came to.
 *
 * @param relearnt how many rows the directory learnt from the shards
 * @param turnedBack the sensors whose last change is lost, and that are registered as they were before it
 * @param missing the registered sensors of which no shard has a copy
 */
public record Reconciliation(int relearnt, List<String> turnedBack, List<String> missing) {}

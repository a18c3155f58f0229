package org.harbinger.index.shard.old;

/** The values from one edge up to, but not at, the next. */
record Band(double low, double high) {}

/** Shards, directory, map and query coordinator: the deterministic index server. */
package org.harbinger.index;

/** Decides where replicas, leaders and shard edges belong, and brings each group there. */
package org.harbinger.index.placement;

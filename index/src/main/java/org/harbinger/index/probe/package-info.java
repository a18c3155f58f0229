/** How the leader of a shard contacts sensors. */
package org.harbinger.index.probe;

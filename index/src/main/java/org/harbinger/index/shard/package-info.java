/** One replica of a shard: its replicated state, and the commands that change it. */
package org.harbinger.index.shard;

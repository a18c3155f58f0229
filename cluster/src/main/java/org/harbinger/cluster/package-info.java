/** Many Raft groups on shared threads, connections and fsyncs. */
package org.harbinger.cluster;

/** Puts one server's store, connections and replicas together. */
package org.harbinger.cluster.node;

/**
 * Runs MicroRaft groups on shared loops, connections and fsyncs. {@code Replica} is the hub, and each class around it
 * has one duty. Unless a class says otherwise, only its group's loop touches it.
 */
package org.harbinger.cluster.replica;

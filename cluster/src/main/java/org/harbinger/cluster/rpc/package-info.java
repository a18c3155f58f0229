/** Calls and messages between named servers. */
package org.harbinger.cluster.rpc;

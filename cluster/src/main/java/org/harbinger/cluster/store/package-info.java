/** The files of a server: its identity, one log shared by all groups, and snapshots. */
package org.harbinger.cluster.store;

/** Moves sensors between files and a cluster, and fits models from files of past readings. */
package org.harbinger.transfer;

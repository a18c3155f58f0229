/**
 * The quick harness: one kind of sensor, one read policy and a virtual clock, with no replication and no sockets. It
 * runs the baselines, and the product's own forecaster and planner when searching for better ones.
 */
package org.harbinger.lab.harness;

/** Drives a scenario against a cluster, real or simulated: the city, the traffic, the events and the faults. */
package org.harbinger.lab.load;

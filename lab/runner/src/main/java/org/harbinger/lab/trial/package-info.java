/** Runs on real processes: a cluster on this machine, its faults and its costs. */
package org.harbinger.lab.trial;

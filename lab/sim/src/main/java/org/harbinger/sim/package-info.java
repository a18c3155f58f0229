/** A seeded, simulated runtime with a virtual clock and faults. */
package org.harbinger.sim;

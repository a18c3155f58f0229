/**
 * The policies that Harbinger is compared with. Each is a {@link org.harbinger.lab.baseline.Rule} for when to read, and
 * all share one way of reading, waiting and answering. Like any policy of the harness, they run on one thread.
 */
package org.harbinger.lab.baseline;

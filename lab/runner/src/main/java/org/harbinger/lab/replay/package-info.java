/** Runs a scenario against the production servers on a virtual clock. A seed repeats exactly. */
package org.harbinger.lab.replay;

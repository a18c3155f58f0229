/** Recorded and generated traces, the raw material that simulated sensors replay. */
package org.harbinger.field.trace;

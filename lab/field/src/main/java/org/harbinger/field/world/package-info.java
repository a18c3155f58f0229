/**
 * The simulated city as a pure function of a scenario and its traces. Everything here is immutable and safe for any
 * thread unless it says otherwise. Times are scenario time: milliseconds since measuring starts, negative before.
 */
package org.harbinger.field.world;

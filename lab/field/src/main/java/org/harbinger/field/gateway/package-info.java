/** The running field: gateways that relay to the simulated city's sensors, their faults, and the contact log. */
package org.harbinger.field.gateway;

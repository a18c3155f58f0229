/** Reads LwM2M devices, through Eclipse Leshan. See journal/lwm2m.md. */
package org.harbinger.gateway.lwm2m;

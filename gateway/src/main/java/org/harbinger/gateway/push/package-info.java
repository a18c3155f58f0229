/** Hands the cluster the readings that nobody asked for: those of a broker, of a feed, or beside another in a device's reply. */
package org.harbinger.gateway.push;

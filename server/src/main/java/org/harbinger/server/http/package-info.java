/** HTTP on Netty: connections, routing, bounds and overload. It knows nothing of sensors. */
package org.harbinger.server.http;

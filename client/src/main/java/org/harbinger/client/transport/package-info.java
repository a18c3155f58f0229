/** How a client reaches servers: over HTTP on Netty, or through any other {@code Transport}, such as a simulation's. */
package org.harbinger.client.transport;

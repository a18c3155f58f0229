/** Loopback ports for the lab's and the tests' real processes. */
package org.harbinger.ports;

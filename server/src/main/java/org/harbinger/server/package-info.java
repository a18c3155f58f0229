/** The index server process and its HTTP API. */
package org.harbinger.server;

/** How queries, answers and records are spelled over HTTP. The server and the client share it; it does no I/O. */
package org.harbinger.wire;

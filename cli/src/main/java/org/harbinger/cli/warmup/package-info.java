/** Has the JVM compile a server's code before the server takes searches, by running a small made-up cluster in the same process. */
package org.harbinger.cli.warmup;

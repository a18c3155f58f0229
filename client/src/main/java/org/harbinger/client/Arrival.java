package org.harbinger.client;

import java.net.URI;
import org.harbinger.api.Answer;

/**
 * An answer exactly as a server sent it, for tools that measure or check servers.
 *
 * @param answer its rows are changed in place on delivery, so copy what must last
 * @param sentNanos when the attempt that was answered left, by {@link System#nanoTime}
 * @param bytes the size of the body
 */
public record Arrival(Answer answer, URI server, long sentNanos, int bytes) {}

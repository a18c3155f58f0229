package org.harbinger.server.routes;

/** The reply to a {@code DELETE}. Removing what is not there succeeds, so that a delete is safe to repeat. */
record Removal(boolean existed) {}

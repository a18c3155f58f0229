package org.harbinger.server.http;

import org.harbinger.runtime.Loop;

/** Whose request a route has refused because that caller's line was overloaded. */
record Overload(Route route, String caller) {
    /** Whether another such request is refused too. */
    boolean goesOn(Loop loop) {
        return route.handler() instanceof Route.OnLoop handler && handler.turnsAway(caller, loop);
    }
}

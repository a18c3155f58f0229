package org.harbinger.api;

/** Which Harbinger this is. */
public final class Release {
    public static final String VERSION = "0.2.0";

    /** How the operator's client names itself, so that a server can tell a command that is too old for it. */
    public static final String USER_AGENT = "harbinger/" + VERSION;

    private Release() {}
}

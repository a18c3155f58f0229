package org.harbinger.gateway;

/** What a device or a feed sent cannot be used. The message completes a sentence whose subject is that thing, as in "has no time". */
public final class Unusable extends Exception {
    private static final long serialVersionUID = 1;

    public Unusable(String predicate) {
        super(predicate, null, false, false);
    }
}

package org.harbinger.gateway.lwm2m;

import org.eclipse.leshan.core.node.LwM2mPath;
import org.harbinger.gateway.Unusable;
import tools.jackson.databind.JsonNode;

/**
 * What a reply says of one resource.
 *
 * @param seconds when it was measured, as SenML has it: a Unix time if positive, an age if negative, and 0 if the reply does not say
 */
record Sample(LwM2mPath path, double seconds, Value value) {
    /** It is decoded only for a sensor that needs it, so that a flaw in one resource does not cost the others. */
    interface Value {
        /** A number, a boolean or a text. */
        JsonNode decode() throws Unusable;
    }
}

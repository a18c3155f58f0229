package org.harbinger.gateway.lwm2m;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.eclipse.californium.core.coap.CoAP.ResponseCode;

/**
 * What a device has said of itself in a Register, and in its Updates since.
 *
 * @param isVersion11 false for LwM2M 1.0
 * @param isQueued whether it is in queue mode, and so sleeps between updates
 */
record Registration(boolean isVersion11, long lifetimeSeconds, boolean isQueued, Links links) {
    static final long ENDLESS = 0;

    private static final long USUAL_LIFETIME_SECONDS = 86_400;

    /** The message says why, to the device and to the operator. */
    static final class Refused extends Exception {
        private static final long serialVersionUID = 1;

        final ResponseCode code;

        Refused(ResponseCode code, String why) {
            super(why, null, false, false);
            this.code = code;
        }
    }

    /** The handshake has shown which {@code endpoint} it is, so the device need not say. */
    static Registration of(String endpoint, List<String> query, String links) throws Refused {
        Map<String, String> parameters = parametersIn(query);
        if (!parameters.getOrDefault("ep", endpoint).equals(endpoint)) {
            throw new Refused(ResponseCode.FORBIDDEN, "its endpoint name is not the one that is listed with its key");
        }
        String version = parameters.getOrDefault("lwm2m", "1.0");
        if (!version.matches("1\\.[01](\\.\\d)?")) {
            throw new Refused(ResponseCode.PRECONDITION_FAILED, "its version of LwM2M is neither 1.0 nor 1.1");
        }
        return new Registration(version.startsWith("1.1"), USUAL_LIFETIME_SECONDS, false, Links.parse(links))
                .updated(query, "");
    }

    /** What an Update leaves out stays as it was. */
    Registration updated(List<String> query, String newLinks) throws Refused {
        Map<String, String> parameters = parametersIn(query);
        String lifetime = parameters.getOrDefault("lt", Long.toString(lifetimeSeconds));
        if (!lifetime.matches("\\d{1,18}")) {
            throw new Refused(ResponseCode.BAD_REQUEST, "its lifetime is not a number of seconds");
        }
        // Version 1.0 has the Q in the binding. Version 1.1 has it apart, and cannot take it back in an Update.
        String binding = parameters.get("b");
        boolean queued = parameters.containsKey("Q")
                || (binding != null && binding.contains("Q"))
                || (isQueued && (binding == null || isVersion11));
        return new Registration(
                isVersion11, Long.parseLong(lifetime), queued, newLinks.isEmpty() ? links : Links.parse(newLinks));
    }

    private static Map<String, String> parametersIn(List<String> query) {
        Map<String, String> parameters = new HashMap<>();
        for (String parameter : query) {
            String[] sides = parameter.split("=", 2);
            parameters.put(sides[0], sides.length == 2 ? sides[1] : "");
        }
        return parameters;
    }
}

package org.harbinger.gateway;

import java.util.Optional;
import java.util.OptionalInt;
import org.eclipse.californium.core.coap.CoAP;
import org.eclipse.californium.core.coap.Option;
import org.eclipse.californium.core.coap.OptionNumberRegistry;
import org.eclipse.californium.core.coap.OptionSet;
import org.eclipse.californium.core.coap.Response;

/** What any CoAP response must be before its payload is looked at, with or without DTLS. */
public final class CoapReplies {
    private CoapReplies() {}

    /** Why its payload is not the whole content that was asked for, in words for the operator. */
    public static Optional<String> flawIn(Response response) {
        OptionSet options = response.getOptions();
        OptionalInt critical = unknownCriticalOption(response);
        if (critical.isPresent()) {
            return Optional.of("the reply has the unknown critical CoAP option " + critical.getAsInt());
        }
        if (response.getCode() != CoAP.ResponseCode.CONTENT) {
            return Optional.of("the reply has the CoAP code " + response.getCode());
        }
        if (options.hasBlock2()
                && (options.getBlock2().isM() || options.getBlock2().getNum() > 0)) {
            return Optional.of("the reply is one CoAP block of several");
        }
        return Optional.empty();
    }

    /** Such an option may change what the rest of a response means, as OSCORE's does (RFC 7252, 5.4.1). */
    public static OptionalInt unknownCriticalOption(Response response) {
        return response.getOptions().asSortedList().stream()
                .mapToInt(Option::getNumber)
                .filter(number -> OptionNumberRegistry.isCritical(number) && number != OptionNumberRegistry.BLOCK2)
                .findFirst();
    }
}

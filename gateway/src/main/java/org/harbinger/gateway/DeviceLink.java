package org.harbinger.gateway;

import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;

/** One way of asking a device. */
interface DeviceLink {
    /** A successful answer, its age if it came from a cache, and when the device says that it made it. */
    record Answer(byte[] body, OptionalLong cachedMillis, OptionalLong dateMillis) {}

    /** Sends one request, never twice, and blocks. Once this returns or throws, the request can no longer leave. */
    Optional<Answer> ask(URI device, Duration patience) throws IOException;
}

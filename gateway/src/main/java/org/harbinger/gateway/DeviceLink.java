package org.harbinger.gateway;

import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;

/** One way of asking a device. */
public interface DeviceLink {
    /** What one reply says to each of the sensors that share it. */
    interface Answers {
        Answer of(Device row);
    }

    /**
     * What a device answered.
     *
     * @param cachedMillis its age, if that is not in the body, as when it may have come from a cache
     * @param flaw why the body cannot be used, in words for the operator; empty if it can
     * @param isGarbled whether the flaw is in what the device said of the sensor, where otherwise it said nothing
     */
    record Answer(byte[] body, OptionalLong cachedMillis, String flaw, boolean isGarbled) implements Answers {
        public Answer(byte[] body, OptionalLong cachedMillis) {
            this(body, cachedMillis, "", false);
        }

        public static Answer flawed(String flaw) {
            return new Answer(new byte[0], OptionalLong.empty(), flaw, false);
        }

        public static Answer garbled(Unusable why) {
            return new Answer(new byte[0], OptionalLong.empty(), "the reply " + why.getMessage(), true);
        }

        @Override
        public Answer of(Device row) {
            return this;
        }
    }

    /** Sends one request, never twice, and blocks. Once this returns or throws, the request can no longer leave. */
    Optional<? extends Answers> ask(Device device, Duration patience) throws IOException;
}

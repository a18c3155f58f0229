package org.harbinger.gateway;

import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import org.harbinger.protocol.Radio;

/** A way to devices that come to the gateway, and can be asked only while they stay. Thread-safe. */
public interface RegisteredLink extends DeviceLink {
    RegisteredLink NONE = new RegisteredLink() {
        @Override
        public Optional<Unreached> obstacle(Device device) {
            return Optional.of(
                    new Unreached("the sensor has an LwM2M url, and the gateway was started without --lwm2m"));
        }

        @Override
        public Optional<Answer> ask(Device device, Duration patience) throws IOException {
            throw obstacle(device).orElseThrow();
        }
    };

    /** Nothing was sent, and the message tells the operator why. */
    final class Unreached extends IOException {
        private static final long serialVersionUID = 1;

        public Unreached(String why) {
            super(why);
        }
    }

    /** Nothing was sent, since the device listens only just after it has woken. */
    final class Asleep extends IOException {
        private static final long serialVersionUID = 1;
    }

    /** Empty if the device has registered. This neither contacts it nor blocks. */
    Optional<Unreached> obstacle(Device device);

    /** As {@link Radio#listen}. */
    default void listen(Radio.Listener listener) {}
}

package org.harbinger.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.harbinger.protocol.Radio;
import org.harbinger.protocol.Relay;
import org.harbinger.runtime.Credentials;
import org.harbinger.runtime.RealHost;
import org.harbinger.runtime.Role;

/** A gateway in this process that answers servers over TLS, and reaches no sensor. */
final class IdleGateway implements AutoCloseable {
    private final RealHost host;

    IdleGateway(Path credentials, String id, String address) throws IOException {
        host = RealHost.startWithoutDisk(1, Credentials.load(credentials, Role.GATEWAY));
        Radio none = new Radio() {
            @Override
            public boolean reaches(String sensor) {
                return false;
            }

            @Override
            public void transmit(String sensor, long seq, Consumer<Reply> done) {
                throw new IllegalStateException("it reaches no sensor");
            }
        };
        host.network()
                .listen(
                        address,
                        new Relay(id, 5, none, host.clock(), host.loops().getFirst(), host.newRandom()));
    }

    @Override
    public void close() throws IOException {
        host.close();
    }
}

package org.harbinger.cli.warmup;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.BindException;
import java.net.ServerSocket;
import org.harbinger.runtime.HostPort;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("fast")
class ReservedPortTest {
    @Test
    void keepsListenersOffItsPortUntilItIsClosed() throws IOException {
        HostPort address;
        try (ReservedPort port = new ReservedPort("127.0.0.1")) {
            address = port.address();
            assertThatThrownBy(() -> listenOn(address)).isInstanceOf(BindException.class);
        }

        assertThatCode(() -> listenOn(address)).doesNotThrowAnyException();
    }

    private static void listenOn(HostPort address) throws IOException {
        try (ServerSocket listener = new ServerSocket()) {
            listener.setReuseAddress(true);
            listener.bind(address.resolve());
        }
    }
}

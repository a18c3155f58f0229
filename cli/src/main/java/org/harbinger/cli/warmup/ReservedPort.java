package org.harbinger.cli.warmup;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import org.harbinger.runtime.HostPort;

/** A free port, which no other socket can take until this is closed. Nothing listens on it meanwhile. */
final class ReservedPort implements Closeable {
    private final Socket socket = new Socket();
    private final HostPort address;

    ReservedPort(String host) throws IOException {
        socket.bind(new InetSocketAddress(host, 0));
        address = new HostPort(host, socket.getLocalPort());
    }

    HostPort address() {
        return address;
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}

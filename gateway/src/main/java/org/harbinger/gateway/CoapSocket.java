package org.harbinger.gateway;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.util.Arrays;
import java.util.function.BiConsumer;
import org.eclipse.californium.core.coap.CoAP;
import org.eclipse.californium.core.coap.EmptyMessage;
import org.eclipse.californium.core.coap.Message;
import org.eclipse.californium.core.coap.MessageFormatException;
import org.eclipse.californium.core.coap.Token;
import org.eclipse.californium.core.network.serialization.UdpDataParser;
import org.eclipse.californium.core.network.serialization.UdpDataSerializer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * CoAP messages on one UDP port, each sent exactly once. A whole CoAP stack would retransmit, fetch further blocks
 * and acknowledge by itself, and each of those is a contact that no ledger saw.
 */
final class CoapSocket implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(CoapSocket.class);
    /** All that UDP can carry. A longer datagram would be cut short in silence. */
    private static final int MOST_DATAGRAM_BYTES = 65_535;

    private final DatagramChannel channel = DatagramChannel.open();
    private final InetAddress own;

    private volatile @Nullable Thread receiving;

    /** Its port may be 0 for any. */
    CoapSocket(InetSocketAddress own) throws IOException {
        this.own = own.getAddress();
        try {
            channel.bind(own);
        } catch (BindException e) {
            channel.close();
            throw new IOException(
                    "UDP port " + own.getPort() + " of " + own.getHostString()
                            + " cannot be opened for CoAP; choose another with --coap-port or --coap-host",
                    e);
        }
    }

    /** Passes on each well-formed message, on a thread of its own. */
    void start(BiConsumer<SocketAddress, Message> receiver) {
        receiving = Thread.ofPlatform().daemon().name("coap").start(() -> {
            ByteBuffer datagram = ByteBuffer.allocate(MOST_DATAGRAM_BYTES);
            while (channel.isOpen()) {
                try {
                    SocketAddress from = channel.receive(datagram.clear());
                    receiver.accept(
                            from,
                            new UdpDataParser().parseMessage(Arrays.copyOf(datagram.array(), datagram.position())));
                } catch (IOException | MessageFormatException | IllegalArgumentException | IllegalStateException e) {
                    LOG.debug("Ignored a datagram", e);
                }
            }
        });
    }

    /** False if no route can lead there from the address that this is bound to. */
    boolean canReach(InetAddress device) {
        return own.isAnyLocalAddress()
                || (own.getClass() == device.getClass() && (device.isLoopbackAddress() || !own.isLoopbackAddress()));
    }

    /** When this returns, the datagram has left. */
    void send(Message message, SocketAddress to) throws IOException {
        channel.send(ByteBuffer.wrap(new UdpDataSerializer().getByteArray(message)), to);
    }

    /** Acknowledges a message if it asks for that, or rejects it (RFC 7252, 4.2 and 4.3). */
    void answer(Message message, SocketAddress from, boolean accepted) {
        if (message.getType() == CoAP.Type.CON || (!accepted && message.getType() == CoAP.Type.NON)) {
            EmptyMessage answer = new EmptyMessage(accepted ? CoAP.Type.ACK : CoAP.Type.RST);
            try {
                send(answer.setMID(message.getMID()).setToken(Token.EMPTY), from);
            } catch (IOException e) {
                LOG.warn("Cannot answer {}: {}", from, e.toString());
            }
        }
    }

    /** The port is free only once the thread that was waiting on it has woken. */
    @Override
    public void close() throws IOException {
        channel.close();
        Thread thread = receiving;
        try {
            if (thread != null) {
                thread.join();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}

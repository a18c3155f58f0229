package org.harbinger.gateway.mqtt;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;

/** Writes the packets that a subscriber sends, in MQTT 5 or 3.1.1. Both standards describe them in their section 3. */
final class Packets {
    static final int CONNECT = 1;
    static final int CONNACK = 2;
    static final int PUBLISH = 3;
    static final int PUBACK = 4;
    static final int PUBREC = 5;
    static final int PUBREL = 6;
    static final int PUBCOMP = 7;
    static final int SUBSCRIBE = 8;
    static final int SUBACK = 9;
    static final int PINGREQ = 12;
    static final int PINGRESP = 13;
    static final int DISCONNECT = 14;

    private static final int SESSION_EXPIRY_INTERVAL = 0x11;
    private static final int RECEIVE_MAXIMUM = 0x21;

    /** A broker counts its own pauses against this, and then hangs up with the messages that came meanwhile. */
    private static final int KEEP_ALIVE_SECONDS = 60;

    private static final int SESSION_SECONDS = 7 * 86_400;

    /** How many messages may be unacknowledged. MQTT 3.1.1 cannot ask for this, and nothing relies on a broker keeping to it. */
    private static final int WINDOW_MESSAGES = 20_000;

    private Packets() {}

    static ByteBuf connect(Broker broker, String clientId, boolean durable) {
        boolean login = !broker.user().isEmpty();
        ByteBuf body = Unpooled.buffer();
        writeText(body, "MQTT");
        body.writeByte(broker.version5() ? 5 : 4)
                .writeByte((login ? 0xc0 : 0) | (durable ? 0 : 2))
                .writeShort(KEEP_ALIVE_SECONDS);
        if (broker.version5()) {
            ByteBuf properties = Unpooled.buffer()
                    .writeByte(SESSION_EXPIRY_INTERVAL)
                    .writeInt(durable ? SESSION_SECONDS : 0)
                    .writeByte(RECEIVE_MAXIMUM)
                    .writeShort(WINDOW_MESSAGES);
            writeWithLength(body, properties);
        }
        writeText(body, clientId);
        if (login) {
            writeText(body, broker.user());
            writeText(body, broker.password());
        }
        return packet(CONNECT << 4, body);
    }

    static ByteBuf subscribe(boolean version5, int packetId, String filter, int qos) {
        ByteBuf body = Unpooled.buffer().writeShort(packetId);
        if (version5) {
            body.writeByte(0); // No properties.
        }
        writeText(body, filter);
        return packet((SUBSCRIBE << 4) | 2, body.writeByte(qos));
    }

    static ByteBuf acknowledgement(int type, int packetId) {
        return packet(type << 4, Unpooled.copyShort(packetId));
    }

    static ByteBuf bare(int type) {
        return packet(type << 4, Unpooled.EMPTY_BUFFER);
    }

    private static ByteBuf packet(int header, ByteBuf body) {
        ByteBuf packet = Unpooled.buffer(5 + body.readableBytes()).writeByte(header);
        writeWithLength(packet, body);
        return packet;
    }

    private static void writeWithLength(ByteBuf out, ByteBuf part) {
        int rest = part.readableBytes();
        for (; rest > 0x7f; rest >>= 7) {
            out.writeByte(rest | 0x80);
        }
        out.writeByte(rest).writeBytes(part);
    }

    private static void writeText(ByteBuf out, String text) {
        byte[] bytes = text.getBytes(UTF_8);
        out.writeShort(bytes.length).writeBytes(bytes);
    }
}

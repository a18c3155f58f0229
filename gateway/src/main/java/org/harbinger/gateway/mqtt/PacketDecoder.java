package org.harbinger.gateway.mqtt;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.CorruptedFrameException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Cuts a broker's bytes into packets. Of a long one it keeps only the start, which is enough to name and acknowledge a message. */
final class PacketDecoder extends ByteToMessageDecoder {
    /** Room for the largest payload, with its topic and properties. */
    private static final int MOST_KEPT_BYTES = 2 * MessageReader.MOST_BYTES;

    record Packet(int header, ByteBuf body, boolean cut) {}

    private @Nullable Packet packet;
    private int missingBytes;

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
        if (packet == null) {
            int header = in.markReaderIndex().readUnsignedByte();
            missingBytes = readLength(in);
            if (missingBytes < 0) {
                in.resetReaderIndex();
                return;
            }
            packet = new Packet(
                    header, Unpooled.buffer(Math.min(missingBytes, MOST_KEPT_BYTES)), missingBytes > MOST_KEPT_BYTES);
        }
        ByteBuf part = in.readSlice(Math.min(missingBytes, in.readableBytes()));
        missingBytes -= part.readableBytes();
        packet.body.writeBytes(part, Math.min(part.readableBytes(), packet.body.writableBytes()));
        if (missingBytes == 0) {
            out.add(packet);
            packet = null;
        }
    }

    /** Reads a variable byte integer, or gives -1 if its end has not come. */
    static int readLength(ByteBuf in) {
        int length = 0;
        for (int shift = 0; in.isReadable(); shift += 7) {
            if (shift > 21) {
                throw new CorruptedFrameException("it does not speak MQTT");
            }
            int next = in.readUnsignedByte();
            length |= (next & 0x7f) << shift;
            if (next < 0x80) {
                return length;
            }
        }
        return -1;
    }
}

package org.harbinger.runtime;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.CorruptedFrameException;
import java.util.List;

/**
 * The framing inside TLS. Numbers are big-endian.
 *
 * <pre>
 * u8 version (1) | u8 type (0 data, 1 receipt) | u32 payload length | u32 CRC32C of the payload | payload
 * </pre>
 *
 * A receipt has no payload, and only shows that its sender is still there. The decoder passes each payload on as a
 * {@code byte[]}, and a {@link Signal} for bytes that complete none.
 */
final class FrameCodec extends ByteToMessageDecoder {
    static final int HEADER_BYTES = 10;

    private static final int VERSION = 1;
    private static final int DATA = 0;
    private static final int RECEIPT = 1;

    /** Signs of life, as user events. */
    enum Signal {
        RECEIPT,
        PART_OF_A_FRAME
    }

    private int maxFrameBytes = Network.MAX_GATEWAY_FRAME_BYTES;

    /** The peer has proved to be a server. */
    void allowLargeFrames() {
        maxFrameBytes = Network.MAX_FRAME_BYTES;
    }

    static void writeData(ByteBuf out, byte[] payload) {
        out.writeByte(VERSION)
                .writeByte(DATA)
                .writeInt(payload.length)
                .writeInt(Checksum.crc32c(payload))
                .writeBytes(payload);
    }

    static ByteBuf writeReceipt(ByteBuf out) {
        return out.writeByte(VERSION).writeByte(RECEIPT).writeInt(0).writeInt(0);
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
        if (in.readableBytes() < HEADER_BYTES) {
            return;
        }
        int start = in.readerIndex();
        int version = in.getUnsignedByte(start);
        int type = in.getUnsignedByte(start + 1);
        long length = in.getUnsignedInt(start + 2);
        if (version != VERSION || type > RECEIPT || length > maxFrameBytes) {
            throw corrupt(
                    in,
                    "a frame of version " + version + ", type " + type + " and " + length + " bytes is not supported");
        }
        if (in.readableBytes() < HEADER_BYTES + length) {
            context.fireUserEventTriggered(Signal.PART_OF_A_FRAME);
            return;
        }
        byte[] payload = new byte[(int) length];
        int statedChecksum = in.getInt(start + 6);
        in.skipBytes(HEADER_BYTES).readBytes(payload);
        if (Checksum.crc32c(payload) != statedChecksum) {
            throw corrupt(in, "a frame fails its checksum");
        }
        if (type == DATA) {
            out.add(payload);
        } else {
            context.fireUserEventTriggered(Signal.RECEIPT);
        }
    }

    private static CorruptedFrameException corrupt(ByteBuf in, String why) {
        in.skipBytes(in.readableBytes());
        return new CorruptedFrameException(why);
    }
}

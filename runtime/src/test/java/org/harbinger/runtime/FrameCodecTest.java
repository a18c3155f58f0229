package org.harbinger.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.CorruptedFrameException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("fast")
class FrameCodecTest {
    private final EmbeddedChannel channel = new EmbeddedChannel(new FrameCodec());
    private final ByteBuf wire = Unpooled.buffer();

    @Test
    void framesSurviveArrivingByteByByteAndReceiptsAreNotFrames() {
        FrameCodec.writeData(wire, new byte[] {7, 8});
        FrameCodec.writeReceipt(wire);
        FrameCodec.writeData(wire, new byte[0]);
        while (wire.isReadable()) {
            channel.writeInbound(Unpooled.wrappedBuffer(new byte[] {wire.readByte()}));
        }

        assertThat(channel.inboundMessages()).containsExactly(new byte[] {7, 8}, new byte[0]);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 6, 10})
    void aDamagedVersionTypeLengthChecksumOrPayloadIsRefused(int position) {
        FrameCodec.writeData(wire, new byte[] {7, 8});
        wire.setByte(position, wire.getByte(position) ^ 0x80);

        assertThatThrownBy(() -> channel.writeInbound(wire)).isInstanceOf(CorruptedFrameException.class);
        assertThat(channel.inboundMessages()).isEmpty();
    }
}

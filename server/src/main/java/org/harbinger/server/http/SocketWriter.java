package org.harbinger.server.http;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.ssl.SslHandler;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import org.jspecify.annotations.Nullable;

/**
 * Writes borrowed bytes to an HTTP/1 connection, on its loop.
 *
 * <p>Netty would first copy them off the heap and queue them. A plain socket nearly always has room, so this offers them to
 * the kernel where they lie. Netty gets a copy of whatever is left, and with it every special case: TLS, a full or broken socket,
 * and a piece that has expired. See journal/http-fixed-cost.md.
 */
final class SocketWriter {
    private final ChannelHandlerContext context;
    /** Null unless the bytes go to a Linux socket as they are. */
    private final @Nullable EpollSocketChannel socket;

    /** The last write that went through Netty, which later bytes must not overtake. */
    private ChannelFuture queued;

    SocketWriter(ChannelHandlerContext context) {
        this.context = context;
        boolean plain = context.pipeline().get(SslHandler.class) == null;
        this.socket = plain && context.channel() instanceof EpollSocketChannel linux ? linux : null;
        this.queued = context.newSucceededFuture();
    }

    /** Whether the socket has taken all that was written. */
    boolean isIdle() {
        return queued.isSuccess();
    }

    /** Keeps none of the parts. They carry the piece that {@code content} has just made, which may expire. */
    ChannelFuture write(Content content, ByteBuf... parts) {
        int left = 0;
        for (int i = 0; i < parts.length; i++) {
            if (left == 0 && socket != null && socket.isOpen() && isIdle() && !content.hasExpired()) {
                Linux.send(socket.fd().intValue(), parts[i], i < parts.length - 1);
            }
            left += parts[i].readableBytes();
        }
        if (left == 0) {
            return queued;
        }
        ByteBuf rest = context.alloc().directBuffer(left);
        for (ByteBuf part : parts) {
            rest.writeBytes(part);
        }
        queued = context.writeAndFlush(rest, ExpiryGuard.of(context.channel()).promiseFor(content));
        return queued;
    }

    private static final class Linux {
        private static final int MSG_NOSIGNAL = 0x4000;
        private static final int MSG_MORE = 0x8000;

        /** A critical call may read the heap. It must be short, and is, since the socket does not block. */
        @SuppressWarnings("restricted")
        private static final MethodHandle SEND = Linker.nativeLinker()
                .downcallHandle(
                        Linker.nativeLinker().defaultLookup().findOrThrow("send"),
                        FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT),
                        Linker.Option.critical(true));

        /** Skips the bytes that the kernel takes. With {@code more}, they share their last packet with the next call's. */
        static void send(int descriptor, ByteBuf bytes, boolean more) {
            MemorySegment memory = MemorySegment.ofBuffer(bytes.nioBuffer());
            int flags = MSG_NOSIGNAL | (more ? MSG_MORE : 0);
            long sent;
            try {
                sent = (long) SEND.invokeExact(descriptor, memory, memory.byteSize(), flags);
            } catch (Throwable e) {
                throw new IllegalStateException("cannot call send", e);
            }
            bytes.skipBytes((int) Math.max(0, sent));
        }
    }
}

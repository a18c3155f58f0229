package org.harbinger.runtime;

import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.epoll.EpollChannelOption;

/**
 * Has TCP acknowledge every second read of a connection, instead of every one.
 *
 * <p>Linux delays its acknowledgements only where data flows both ways. A connection between servers carries data one way, so each
 * small packet would be answered by an empty one. Acknowledging less often still could stall a sender, whose window shrinks to two
 * packets after losses. See journal/background-at-scale.md.
 */
final class DelayedAcks extends ChannelInboundHandlerAdapter {
    private boolean owesAck;

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        ChannelConfig socket = context.channel().config();
        if (context.channel().isActive()) {
            if (owesAck) {
                socket.setOption(EpollChannelOption.TCP_QUICKACK, true);
            }
            // The kernel forgets this whenever a delay runs out.
            socket.setOption(EpollChannelOption.TCP_QUICKACK, false);
            owesAck = !owesAck;
        }
        context.fireChannelReadComplete();
    }
}

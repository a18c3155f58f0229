package org.harbinger.runtime;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;

/**
 * Lets a listener get only a few connections ahead of the loops that take them in, and close others to make room. The rest
 * wait in the kernel's queue, where they hold no descriptor. Confined to the listener's thread.
 */
final class Turnstile extends ChannelInboundHandlerAdapter {
    private static final int MOST_AHEAD = 16;

    private int ahead;

    @Override
    public void channelRead(ChannelHandlerContext context, Object accepted) {
        count(context, 1);
        context.fireChannelRead(accepted);
        Channel channel = (Channel) accepted;
        // This runs after the connection's registration, which was queued just now.
        channel.eventLoop().execute(() -> {
            if (context.channel().isOpen()) {
                context.executor().execute(() -> count(context, -1));
            }
        });
    }

    private void count(ChannelHandlerContext context, int more) {
        ahead += more;
        context.channel().config().setAutoRead(ahead < MOST_AHEAD);
    }
}

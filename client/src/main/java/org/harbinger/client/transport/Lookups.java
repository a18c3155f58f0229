package org.harbinger.client.transport;

import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.resolver.AddressResolver;
import io.netty.resolver.AddressResolverGroup;
import io.netty.resolver.InetNameResolver;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Promise;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.UnknownHostException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** Looks up names away from the event loop, where every request's deadline runs. Each name takes one thread at most. */
final class Lookups extends AddressResolverGroup<InetSocketAddress> {
    private static final Executor THREADS =
            Executors.newCachedThreadPool(new DefaultThreadFactory("harbinger-lookup", true));

    /** It may block. */
    interface Names {
        InetAddress[] addressesOf(String host) throws UnknownHostException;
    }

    private final Names names;

    /** By name, the address that last took no connection. Confined to the loop. */
    private final Map<String, InetAddress> lastFailed = new HashMap<>();

    Lookups(Names names) {
        this.names = names;
    }

    /** For a new channel. If that cannot connect, later ones try its name's next address. */
    ChannelHandler failureWatch(String host) {
        return new ChannelOutboundHandlerAdapter() {
            @Override
            public void connect(
                    ChannelHandlerContext context, SocketAddress remote, SocketAddress local, ChannelPromise promise) {
                promise.addListener(done -> {
                    if (!done.isSuccess()) {
                        lastFailed.put(host, ((InetSocketAddress) remote).getAddress());
                    }
                });
                context.connect(remote, local, promise);
            }
        };
    }

    @Override
    protected AddressResolver<InetSocketAddress> newResolver(EventExecutor loop) {
        return new Resolver(loop).asAddressResolver();
    }

    private final class Resolver extends InetNameResolver {
        private final Map<String, Promise<List<InetAddress>>> underWay = new HashMap<>();

        Resolver(EventExecutor loop) {
            super(loop);
        }

        @Override
        protected void doResolve(String host, Promise<InetAddress> result) {
            resolve(
                    host,
                    result,
                    all -> all.get(
                            (lastFailed.containsKey(host) ? all.indexOf(lastFailed.get(host)) + 1 : 0) % all.size()));
        }

        @Override
        protected void doResolveAll(String host, Promise<List<InetAddress>> result) {
            resolve(host, result, all -> all);
        }

        private <T> void resolve(String host, Promise<T> result, Function<List<InetAddress>, T> pick) {
            InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
            if (literal != null) {
                result.setSuccess(pick.apply(List.of(literal)));
                return;
            }
            Promise<List<InetAddress>> found = underWay.computeIfAbsent(host, this::begin);
            // The look-up runs on, for a later request to use. This one has sent nothing, and can go elsewhere.
            Future<?> limit = executor()
                    .schedule(
                            () -> result.tryFailure(new UnknownHostException(host + " was not looked up in time")),
                            HttpTransport.CONNECT_TIMEOUT_MILLIS,
                            TimeUnit.MILLISECONDS);
            found.addListener(done -> {
                limit.cancel(false);
                underWay.remove(host, found);
                if (done.isSuccess()) {
                    result.trySuccess(pick.apply(found.getNow()));
                } else {
                    result.tryFailure(done.cause());
                }
            });
        }

        private Promise<List<InetAddress>> begin(String host) {
            Promise<List<InetAddress>> found = executor().newPromise();
            THREADS.execute(() -> {
                try {
                    found.setSuccess(List.of(names.addressesOf(host)));
                } catch (UnknownHostException | RuntimeException e) {
                    found.setFailure(e);
                }
            });
            return found;
        }
    }
}

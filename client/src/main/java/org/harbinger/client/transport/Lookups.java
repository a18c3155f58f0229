package org.harbinger.client.transport;

import io.netty.resolver.AddressResolver;
import io.netty.resolver.AddressResolverGroup;
import io.netty.resolver.InetNameResolver;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Promise;
import java.net.InetAddress;
import java.net.InetSocketAddress;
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

    Lookups(Names names) {
        this.names = names;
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
            resolve(host, result, all -> all.get(0));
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

package org.harbinger.server.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.handler.codec.http.HttpHeaders;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.harbinger.api.Refusal;
import org.harbinger.runtime.Loop;
import org.harbinger.wire.Fields;
import org.harbinger.wire.Parameters;

/** A request that has been matched to a {@link Route} and let in. */
public final class Request {
    private final String caller;
    private final HttpHeaders headers;
    private final Parameters parameters;
    private final String pathValue;
    private final Channel channel;
    private final Loop loop;
    private final long arrivedNanos;
    private final List<byte[]> bodyParts = new ArrayList<>();

    Request(
            String caller,
            HttpHeaders headers,
            Parameters parameters,
            String pathValue,
            Channel channel,
            Loop loop,
            long arrivedNanos) {
        this.caller = caller;
        this.headers = headers;
        this.parameters = parameters;
        this.pathValue = pathValue;
        this.channel = channel;
        this.loop = loop;
        this.arrivedNanos = arrivedNanos;
    }

    /** Who sent it, as the {@link HttpFront.Guard} named them. */
    public String caller() {
        return caller;
    }

    public HttpHeaders headers() {
        return headers;
    }

    public Parameters parameters() {
        return parameters;
    }

    /** What stood in the place of the route's <code>{placeholder}</code>. */
    public String pathValue() {
        return pathValue;
    }

    /** The connection's loop. */
    public Loop loop() {
        return loop;
    }

    public long arrivedNanos() {
        return arrivedNanos;
    }

    /**
     * Starts a write and waits for it, unless the client has hung up. Not for a loop to call.
     *
     * <p>A client that gives up closes its connection, and may go on to make later writes through another server. If this
     * server was paused meanwhile, carrying the request out now would undo those. So the loop first reads whatever
     * followed the request, and a close after that cancels the write.
     */
    public <T> T write(Supplier<CompletableFuture<T>> start) {
        CompletableFuture<Boolean> stillOpen = new CompletableFuture<>();
        // The loop polls its sockets between one round of timers and the next.
        loop.schedule(0, () -> loop.schedule(0, () -> stillOpen.complete(channel.isOpen())));
        if (!stillOpen.join()) {
            throw hungUp();
        }
        CompletableFuture<T> write = start.get();
        ChannelFutureListener cancel = _ -> write.cancel(false);
        channel.closeFuture().addListener(cancel);
        try {
            return write.join();
        } catch (CancellationException e) {
            throw hungUp();
        } finally {
            channel.closeFuture().removeListener(cancel);
        }
    }

    private static Refusal hungUp() {
        return new Refusal(Refusal.Code.UNAVAILABLE, "the client closed the connection");
    }

    void append(byte[] bodyPart) {
        bodyParts.add(bodyPart);
    }

    public byte[] body() {
        ByteBuffer body = ByteBuffer.allocate(
                bodyParts.stream().mapToInt(part -> part.length).sum());
        bodyParts.forEach(body::put);
        return body.array();
    }

    public Fields fields() {
        return Fields.parse(body());
    }
}

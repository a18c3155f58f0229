package org.harbinger.runtime;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/**
 * One TLS connection, from before it opens until it ends. Any thread may send or close; the rest runs on its loop.
 *
 * <p>Frames wait in a queue that one task drains, so all that were sent since the loop last came round share a TLS
 * record and a system call. While the loop itself keeps sending, as it does to confirm reads, frames from other threads
 * do not wake it: they ride along with its next, or leave after {@link #RIDE_NANOS}.
 */
final class TlsConnection extends ChannelInboundHandlerAdapter implements Peer {
    /** A frame is dropped if this much is already waiting for the socket. */
    static final long MAX_WAITING_BYTES = 32 << 20;

    /** With this much waiting on all of an endpoint's connections, each may hold only one batch. */
    private static final long MAX_ENDPOINT_BYTES = 128 << 20;

    private static final long UNCOUNTED = Long.MIN_VALUE / 2;
    private static final int BATCH_BYTES = 256 << 10;
    private static final long RIDE_NANOS = 2_500_000;
    private static final long HANDSHAKE_TIMEOUT_MILLIS = 10_000;
    /** One that carries nothing has no other way to notice that the right peer is back at its address. */
    private static final int MOST_MISDIRECTED_TICKS = 8;

    private record Outgoing(@Nullable Identity to, byte[] frame) {}

    private final NettyLoop loop;
    private final Credentials credentials;
    private final Receiver receiver;
    private final Liveness liveness;
    private final Queue<Outgoing> waiting = new ConcurrentLinkedQueue<>();
    private final AtomicLong waitingBytes = new AtomicLong();
    private final AtomicLong endpointBytes;
    private final AtomicBoolean drainDue = new AtomicBoolean();
    private final CompletableFuture<Void> ended = new CompletableFuture<>();
    private final CompletableFuture<Void> established = new CompletableFuture<>();
    private final CompletableFuture<String> misdirected = new CompletableFuture<>();
    private final FrameCodec codec = new FrameCodec();

    private final Runnable flush = this::flush;
    private boolean ownDrainDue;
    private Cancellable lateDrain = () -> {};
    private @Nullable Channel channel;
    private volatile boolean usedByOtherThreads;
    private volatile @Nullable Identity peer;
    private @Nullable X509Certificate peerCertificate;
    private @Nullable X509Certificate peersAuthority;
    /** For how long frames have been dropped as not meant for the peer, with none sent; 0 if they have not. */
    private int misdirectedTicks;

    private volatile long lastUsedNanos = System.nanoTime();

    /** {@code receiver} must not throw. */
    TlsConnection(
            NettyLoop loop, Credentials credentials, Receiver receiver, int maxUnusedTicks, AtomicLong endpointBytes) {
        this.loop = loop;
        this.credentials = credentials;
        this.receiver = receiver;
        this.liveness = new Liveness(maxUnusedTicks);
        this.endpointBytes = endpointBytes;
        ended.whenComplete((_, _) -> endpointBytes.addAndGet(-waitingBytes.getAndSet(UNCOUNTED)));
    }

    /** Takes over a new channel of this connection's loop. The costly {@code steps} of its handshake run elsewhere. */
    void attach(Channel newChannel, SslContext tls, Executor steps) {
        channel = newChannel;
        newChannel.config().setOption(ChannelOption.TCP_NODELAY, true);
        SslHandler handshake = tls.newHandler(newChannel.alloc(), steps);
        handshake.setHandshakeTimeoutMillis(HANDSHAKE_TIMEOUT_MILLIS);
        newChannel.pipeline().addLast(handshake, codec, this);
        Cancellable ticks = loop.repeat(TimeUnit.MILLISECONDS.toNanos(Liveness.TICK_MILLIS), this::tick);
        ended.whenComplete((_, _) -> {
            ticks.cancel();
            newChannel.close();
        });
    }

    /** Completes when the connection ends: normally if this side had no more use for it, otherwise with the cause. */
    CompletableFuture<Void> ended() {
        return ended;
    }

    /** Completes once the peer has shown an accepted certificate. */
    CompletableFuture<Void> established() {
        return established;
    }

    /** Completes, with who was meant and who answered, when the first frame is dropped as not meant for the peer. */
    CompletableFuture<String> misdirected() {
        return misdirected;
    }

    @Override
    public Role role() {
        return identity().role();
    }

    @Override
    public boolean mayBe(String name) {
        return identity().mayBe(name);
    }

    private Identity identity() {
        Identity proven = peer;
        if (proven == null) {
            throw new IllegalStateException("the peer has not yet shown its certificate");
        }
        return proven;
    }

    @Override
    public void send(byte[] frame) {
        send(null, frame);
    }

    /** As {@link Endpoint#send(String, Identity, byte[])}. */
    void send(@Nullable Identity to, byte[] frame) {
        Network.checkSize(frame);
        long mostBytes = endpointBytes.get() < MAX_ENDPOINT_BYTES ? MAX_WAITING_BYTES : BATCH_BYTES;
        if (ended.isDone() || waitingBytes.get() >= mostBytes) {
            return;
        }
        countWaiting(FrameCodec.HEADER_BYTES + frame.length);
        waiting.add(new Outgoing(to, frame));
        if (loop.inLoop()) {
            if (!ownDrainDue) {
                ownDrainDue = true;
                loop.execute(this::drainOwn);
            }
            return;
        }
        usedByOtherThreads = true;
        if (waitingBytes.get() >= BATCH_BYTES) {
            loop.execute(this::drain);
        } else {
            Cork.flushSoon(flush);
        }
    }

    /** Has the loop write the frames that are waiting, unless it is about to. */
    private void flush() {
        if (!drainDue.getAndSet(true)) {
            loop.execute(this::drain);
        }
    }

    private void drainOwn() {
        ownDrainDue = false;
        if (usedByOtherThreads) {
            drainDue.set(true);
            lateDrain.cancel();
            lateDrain = loop.schedule(RIDE_NANOS, this::drain);
        }
        writeWaiting();
    }

    private void countWaiting(long bytes) {
        if (waitingBytes.addAndGet(bytes) >= 0) {
            endpointBytes.addAndGet(bytes);
        }
    }

    void close() {
        ended.complete(null);
        waiting.clear();
    }

    void fail(Throwable cause) {
        ended.completeExceptionally(cause);
        waiting.clear();
    }

    boolean wasEstablished() {
        return peer != null;
    }

    long lastUsedNanos() {
        return lastUsedNanos;
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) throws SSLPeerUnverifiedException {
        if (event == FrameCodec.Signal.RECEIPT) {
            liveness.receivedReceipt();
        } else if (event == FrameCodec.Signal.PART_OF_A_FRAME) {
            liveness.receivedData();
        } else if (event instanceof SslHandshakeCompletionEvent handshake) {
            if (handshake.isSuccess()) {
                SSLEngine engine = context.pipeline().get(SslHandler.class).engine();
                peerCertificate = (X509Certificate) engine.getSession().getPeerCertificates()[0];
                peersAuthority = credentials.trust().signerOf(peerCertificate);
                if (keepIfAccepted()) {
                    peer = Identity.of(peerCertificate);
                    if (role() == Role.SERVER) {
                        codec.allowLargeFrames();
                    }
                    established.complete(null);
                    drain();
                }
            } else {
                fail(handshake.cause());
            }
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object frame) {
        liveness.receivedData();
        if (peer != null && !ended.isDone()) {
            receiver.receive(this, (byte[]) frame);
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        fail(new ClosedChannelException());
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        fail(cause);
    }

    private void drain() {
        drainDue.set(false);
        writeWaiting();
    }

    private void writeWaiting() {
        if (channel == null || peer == null) {
            return; // The end of the handshake drains.
        }
        lastUsedNanos = System.nanoTime();
        List<byte[]> batch = new ArrayList<>();
        int batchBytes = 0;
        for (Outgoing next = waiting.poll(); next != null; next = waiting.poll()) {
            int bytes = FrameCodec.HEADER_BYTES + next.frame.length;
            if (next.to == null || identity().mayActAs(next.to)) {
                batch.add(next.frame);
                batchBytes += bytes;
            } else {
                countWaiting(-bytes);
                misdirectedTicks = Math.max(1, misdirectedTicks);
                misdirected.complete("it should be " + next.to + ", but has the certificate of " + peer);
            }
            if (batchBytes >= BATCH_BYTES || (waiting.isEmpty() && !batch.isEmpty())) {
                write(channel, batch, batchBytes);
                batch.clear();
                batchBytes = 0;
            }
        }
        channel.flush();
    }

    private void write(Channel open, List<byte[]> batch, int batchBytes) {
        ByteBuf out = open.alloc().heapBuffer(batchBytes);
        batch.forEach(frame -> FrameCodec.writeData(out, frame));
        liveness.sentData();
        misdirectedTicks = 0;
        open.write(out).addListener(_ -> countWaiting(-batchBytes));
    }

    /** Ends the connection if the peer's certificate has been revoked, or its authority retired. */
    private boolean keepIfAccepted() {
        if (peerCertificate != null
                && peersAuthority != null
                && credentials.trust().stillAccepts(peerCertificate, peersAuthority)) {
            return true;
        }
        fail(new SSLPeerUnverifiedException("its certificate is revoked, or is not from an authority in ca.pem"));
        return false;
    }

    private void tick() {
        if (channel == null || peer == null || !keepIfAccepted()) {
            return;
        }
        if (misdirectedTicks > 0 && ++misdirectedTicks > MOST_MISDIRECTED_TICKS) {
            close();
            return;
        }
        switch (liveness.tick()) {
            case FINE -> {}
            case SEND_RECEIPT ->
                channel.writeAndFlush(FrameCodec.writeReceipt(channel.alloc().heapBuffer(FrameCodec.HEADER_BYTES)));
            case SILENT -> fail(new IOException("it has gone silent"));
            case UNUSED -> close();
        }
    }
}

package org.harbinger.server.http;

import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.AsciiString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.zip.Checksum;
import org.harbinger.api.Refusal;
import org.harbinger.runtime.Loop;
import org.harbinger.wire.Fields;
import org.harbinger.wire.Json;
import org.harbinger.wire.Parameters;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/** A request that has been matched to a {@link Route} and let in. */
public final class Request {
    /** A row's object, and the three copies of its JSON that encoding makes. */
    private static final long LISTED_ROW_BYTES = 1_000;

    private static final AsciiString PREFIX = AsciiString.cached("x-forwarded-prefix");

    /** It needs no escaping in JSON, and cannot make a link lead to another host. */
    private static final Pattern PLAIN_PATH = Pattern.compile("(?!.*//)/[\\w.~%/-]{0,200}");

    /**
     * Who sent a request.
     *
     * @param judge throws a refusal if the request's key or token no longer allows it
     * @param lane where its long work takes turns with other callers'
     * @param charge counts more bytes against it, or throws a refusal
     */
    record Caller(String name, Runnable judge, Executor lane, LongConsumer charge) {}

    private final Caller caller;
    private final HttpHeaders headers;
    private final Parameters parameters;
    private final String pathValue;
    private final Consumer<Reply> sender;
    private final Loop loop;
    private final Receipt receipt;
    private final List<byte[]> bodyParts = new ArrayList<>();
    private @Nullable Runnable whenAbandoned;
    private volatile boolean abandoned;

    Request(
            Caller caller,
            HttpHeaders headers,
            Parameters parameters,
            String pathValue,
            Consumer<Reply> sender,
            Loop loop,
            Receipt receipt) {
        this.caller = caller;
        this.headers = headers;
        this.parameters = parameters;
        this.pathValue = pathValue;
        this.sender = sender;
        this.loop = loop;
        this.receipt = receipt;
    }

    /** Who sent it, as the {@link HttpFront.Guard} named them. */
    public String caller() {
        return caller.name;
    }

    /** Charges the caller for what the handler needs to make a large reply. It refuses if there is no room, or the client has left. Any thread. */
    public void hold(long bytes) {
        if (abandoned) {
            throw hungUp();
        }
        caller.charge.accept(bytes);
    }

    /** The same for a list of gateways, keys or the like. */
    public void holdRows(int rows) {
        hold(LISTED_ROW_BYTES * rows);
    }

    /**
     * A reply of JSON whose length depends on users' texts, which escapes can make six times as long. Past the {@code heldBytes} that the
     * handler holds for it already, it is charged before it grows, so this may refuse the request. Not for the reply to a write.
     */
    public Reply replyWithin(long heldBytes, String mediaType, Object value) {
        ChunkedBody json = new ChunkedBody(
                bytes -> hold(bytes > Math.max(heldBytes, Content.PIECE_BYTES) ? Content.PIECE_BYTES : 0));
        try {
            Json.MAPPER.writeValue(json, value);
        } catch (JacksonException e) {
            throw e.getCause() instanceof Refusal refusal ? refusal : e;
        }
        json.write('\n');
        return Reply.of(HttpResponseStatus.OK, mediaType, json);
    }

    /** Refuses the request if its key has been revoked, or its token replaced, since it was let in. */
    public void requireStillAllowed() {
        caller.judge.run();
    }

    /**
     * Does some milliseconds of work in the caller's turn, unless the client has hung up. Not for a loop to call.
     *
     * <p>Nothing preempts a handler's virtual thread, so a few that computed for long would stop all others.
     */
    public void inTurn(Runnable work) {
        if (abandoned) {
            throw hungUp();
        }
        CompletableFuture.runAsync(work, caller.lane).join();
    }

    public HttpHeaders headers() {
        return headers;
    }

    public Parameters parameters() {
        return parameters;
    }

    /** The path under which a proxy serves this API, for links to start with. Empty if there is none. */
    public String linkPrefix() {
        String prefix = headers.get(PREFIX, "");
        if (prefix.isEmpty()) {
            return "";
        }
        Refusal.require(PLAIN_PATH.matcher(prefix).matches(), "X-Forwarded-Prefix", "must be a path such as /sensors");
        return prefix.endsWith("/") ? prefix.substring(0, prefix.length() - 1) : prefix;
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
        return receipt.readNanos();
    }

    public Receipt receipt() {
        return receipt;
    }

    /** Answers, once, on the connection's loop. An abandoned request needs no answer, and ignores one. */
    public void reply(Reply reply) {
        sender.accept(reply);
    }

    /** Whether the client has closed its connection, or reset this request's stream. Any thread may ask. */
    public boolean isAbandoned() {
        return abandoned;
    }

    /** Sets the one task that runs on the loop if the client leaves before the reply. Call it on the loop. */
    public void onAbandoned(Runnable task) {
        whenAbandoned = task;
        if (abandoned) {
            task.run();
        }
    }

    void abandon() {
        abandoned = true;
        if (whenAbandoned != null) {
            whenAbandoned.run();
        }
    }

    /**
     * Starts a write and waits for it, unless the client has hung up. Not for a loop to call.
     *
     * <p>A client that gives up abandons its request, and may go on to make later writes through another server. If this
     * server was paused meanwhile, carrying the request out now would undo those. So the loop first reads whatever
     * followed the request, and a close after that cancels the write.
     */
    public <T> T write(Supplier<CompletableFuture<T>> start) {
        CompletableFuture<Boolean> stillOpen = new CompletableFuture<>();
        // The loop polls its sockets between one round of timers and the next.
        loop.schedule(0, () -> loop.schedule(0, () -> stillOpen.complete(!abandoned)));
        if (!stillOpen.join()) {
            throw hungUp();
        }
        CompletableFuture<T> write = start.get();
        loop.execute(() -> onAbandoned(() -> write.cancel(false)));
        try {
            return write.join();
        } catch (CancellationException e) {
            throw hungUp();
        }
    }

    private static Refusal hungUp() {
        return new Refusal(Refusal.Code.UNAVAILABLE, "the client closed the connection");
    }

    void append(byte[] bodyPart) {
        bodyParts.add(bodyPart);
    }

    /** Adds the body to a checksum. Call it before {@link #body}. */
    public void addBodyTo(Checksum checksum) {
        bodyParts.forEach(checksum::update);
    }

    /** Call it, or {@link #fields}, once: the request lets go of its body. */
    public byte[] body() {
        if (bodyParts.size() == 1) {
            return bodyParts.removeFirst();
        }
        ByteBuffer body = ByteBuffer.allocate(
                bodyParts.stream().mapToInt(part -> part.length).sum());
        bodyParts.forEach(body::put);
        bodyParts.clear();
        return body.array();
    }

    public Fields fields() {
        return Fields.parse(body());
    }
}

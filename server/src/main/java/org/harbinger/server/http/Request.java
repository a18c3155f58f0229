package org.harbinger.server.http;

import io.netty.handler.codec.http.HttpHeaders;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.harbinger.runtime.Loop;
import org.harbinger.wire.Fields;
import org.harbinger.wire.Parameters;

/** A request that has been matched to a {@link Route} and let in. */
public final class Request {
    private final HttpHeaders headers;
    private final Parameters parameters;
    private final String pathValue;
    private final Loop loop;
    private final long arrivedNanos;
    private final List<byte[]> bodyParts = new ArrayList<>();

    Request(HttpHeaders headers, Parameters parameters, String pathValue, Loop loop, long arrivedNanos) {
        this.headers = headers;
        this.parameters = parameters;
        this.pathValue = pathValue;
        this.loop = loop;
        this.arrivedNanos = arrivedNanos;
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

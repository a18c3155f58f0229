package org.harbinger.server.http;

import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValidationUtil;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.AsciiString;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import org.harbinger.api.Refusal;
import org.harbinger.wire.Json;
import org.harbinger.wire.Problem;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A response that is ready to be sent, once. */
public record Reply(HttpResponseStatus status, HttpHeaders headers, Content content) {
    private static final Logger LOG = LoggerFactory.getLogger(Reply.class);

    private static final DefaultHttpHeadersFactory UNCHECKED =
            DefaultHttpHeadersFactory.headersFactory().withValidation(false);
    private static final AsciiString CONTENT_TYPE_OPTIONS = AsciiString.cached("x-content-type-options");
    private static final AsciiString NO_SNIFFING = AsciiString.cached("nosniff");
    private static final AsciiString ONE_SECOND = AsciiString.cached("1");
    /** Only the program names media types, so there are few. */
    private static final Map<String, AsciiString> MEDIA_TYPES = new ConcurrentHashMap<>();

    private record Encoded(Problem problem, byte[] body) {}

    /** The last problem of each status. In an overload most replies are the same few refusals. */
    private static final Map<HttpResponseStatus, Encoded> LAST_PROBLEMS = new ConcurrentHashMap<>();

    public static Reply of(HttpResponseStatus status, String mediaType, Content content) {
        Reply reply = bare(status, content);
        reply.headers
                .add(HttpHeaderNames.CONTENT_TYPE, MEDIA_TYPES.computeIfAbsent(mediaType, AsciiString::cached))
                .add(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE)
                .add(CONTENT_TYPE_OPTIONS, NO_SNIFFING);
        return reply;
    }

    static Reply bare(HttpResponseStatus status, Content content) {
        return new Reply(status, UNCHECKED.newHeaders().add(HttpHeaderNames.DATE, DateHeader.now()), content);
    }

    public static Reply of(String mediaType, byte[] body) {
        return of(HttpResponseStatus.OK, mediaType, Content.of(body));
    }

    public static Reply json(HttpResponseStatus status, Object value) {
        return of(status, "application/json", Content.of(Json.lines(List.of(value))));
    }

    static Reply problem(HttpResponseStatus status, String detail, @Nullable String parameter) {
        Problem problem = new Problem(
                Problem.typeOf(status.code(), parameter), status.reasonPhrase(), status.code(), detail, parameter);
        Encoded encoded = LAST_PROBLEMS.get(status);
        if (encoded == null || !encoded.problem.equals(problem)) {
            encoded = new Encoded(problem, Json.lines(List.of(problem)));
            LAST_PROBLEMS.put(status, encoded);
        }
        Reply reply = of(status, Problem.MEDIA_TYPE, Content.of(encoded.body));
        return switch (status.code()) {
            case 401 -> reply.with(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
            case 429, 503 -> reply.with(HttpHeaderNames.RETRY_AFTER, ONE_SECOND);
            default -> reply;
        };
    }

    /** A refusal goes to the user as it is. Anything else is a bug, whose details stay in the log. */
    public static Reply failure(Throwable failure) {
        if (failure instanceof CompletionException && failure.getCause() != null) {
            return failure(failure.getCause());
        }
        if (failure instanceof Refusal refusal) {
            HttpResponseStatus status = HttpResponseStatus.valueOf(Problem.statusOf(refusal.code()));
            return problem(status, String.valueOf(refusal.getMessage()), refusal.parameter());
        }
        LOG.error("A request failed", failure);
        return problem(HttpResponseStatus.INTERNAL_SERVER_ERROR, "the server failed; its log says why", null);
    }

    /** An {@link AsciiString} is taken to be a constant. Any other value is checked, so that it cannot end its line. */
    public Reply with(CharSequence header, CharSequence value) {
        if (!(value instanceof AsciiString) && HttpHeaderValidationUtil.validateValidHeaderValue(value) >= 0) {
            throw new IllegalArgumentException("not a valid value of the header " + header);
        }
        headers.set(header, value);
        return this;
    }
}

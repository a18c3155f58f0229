package org.harbinger.server.http;

import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import java.util.Iterator;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The limits on a request's head, which are the same in both versions of HTTP, and the memory that one takes. */
final class Heads {
    static final int MAX_HEADER_BYTES = 8 << 10;
    static final int MAX_HEADERS = 100;
    /** A cursor names the sensors that were changing shards during its first page. */
    static final int MAX_LINE_BYTES = 32 << 10;

    private Heads() {}

    /** For HTTP/1, whose decoder must stop at a limit, and count each header, before the head ends. */
    static HttpDecoderConfig decoderLimits(Footprint footprint) {
        return new HttpDecoderConfig()
                .setMaxInitialLineLength(MAX_LINE_BYTES)
                .setMaxHeaderSize(MAX_HEADER_BYTES)
                .setMaxChunkSize(Content.PIECE_BYTES)
                .setHeadersFactory(new Counting(DefaultHttpHeadersFactory.headersFactory(), footprint))
                .setTrailersFactory(new Counting(DefaultHttpHeadersFactory.trailersFactory(), footprint));
    }

    private record Counting(DefaultHttpHeadersFactory usual, Footprint footprint) implements HttpHeadersFactory {
        @Override
        public HttpHeaders newHeaders() {
            return new DefaultHttpHeaders(usual.getNameValidator(), usual.getValueValidator()) {
                @Override
                public HttpHeaders add(CharSequence name, Object value) {
                    if (size() == MAX_HEADERS) {
                        throw new TooLongHttpHeaderException("more than " + MAX_HEADERS + " headers");
                    }
                    footprint.headerParsed();
                    return super.add(name, value);
                }
            };
        }

        @Override
        public HttpHeaders newEmptyHeaders() {
            return usual.newEmptyHeaders();
        }
    }

    /** For HTTP/2, whose decoder has one limit for the whole head. Null if it is within the limits. */
    static @Nullable Reply refusalOf(String target, HttpHeaders headers) {
        if (target.length() > MAX_LINE_BYTES) {
            return tooLong(HttpResponseStatus.REQUEST_URI_TOO_LONG);
        }
        return headers.size() > MAX_HEADERS || textBytes(headers) > MAX_HEADER_BYTES
                ? tooLong(HttpResponseStatus.REQUEST_HEADER_FIELDS_TOO_LARGE)
                : null;
    }

    static Reply tooLong(HttpResponseStatus status) {
        return Reply.problem(status, "the request's address or headers are too long", null);
    }

    /** With its parameters, which are kept beside the text that they were parsed from. */
    static long heapBytes(String target, HttpHeaders headers) {
        long entries = headers.size() + 1L;
        for (int at = target.indexOf('&'); at >= 0; at = target.indexOf('&', at + 1)) {
            entries++;
        }
        return 2L * target.length() + textBytes(headers) + entries * Footprint.ENTRY_BYTES;
    }

    private static long textBytes(HttpHeaders headers) {
        long bytes = 0;
        for (Iterator<Map.Entry<CharSequence, CharSequence>> all = headers.iteratorCharSequence(); all.hasNext(); ) {
            Map.Entry<CharSequence, CharSequence> header = all.next();
            bytes +=
                    header.getKey().length() + ": ".length() + header.getValue().length();
        }
        return bytes;
    }
}

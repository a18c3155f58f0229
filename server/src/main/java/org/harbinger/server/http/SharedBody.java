package org.harbinger.server.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;

/** A body that many replies send, compressed once for them all. Immutable. */
public final class SharedBody {
    private final byte[] plain;
    private final byte[] packed;

    /** Not for a loop to call. */
    public SharedBody(byte[] plain) {
        this.plain = plain;
        this.packed = Compressed.pack(Content.of(plain));
    }

    /** For a body that the program keeps anyway, so that a reply holds only the piece that it is sending. */
    public Reply lasting(Request request, String mediaType) {
        return reply(request, mediaType, Content.PIECE_BYTES);
    }

    /** For a body that a slow reader may be the last to hold. */
    public Reply passing(Request request, String mediaType) {
        return reply(request, mediaType, Integer.MAX_VALUE);
    }

    private Reply reply(Request request, String mediaType, int mostHeldBytes) {
        boolean gzip = Compressed.isAccepted(request.headers());
        byte[] body = gzip ? packed : plain;
        Reply reply =
                Reply.of(HttpResponseStatus.OK, mediaType, Content.of(body, Math.min(body.length, mostHeldBytes)));
        return gzip ? reply.with(HttpHeaderNames.CONTENT_ENCODING, "gzip") : reply;
    }
}

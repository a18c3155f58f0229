package org.harbinger.client.transport;

import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Carries requests to one server, each once, on its {@link Transport}'s thread. */
public interface Line {
    /** Of a reply's headers. The feed's cursor can take half of it, for a thousand kinds. */
    int MOST_HEADER_BYTES = 64 << 10;

    /** The headers' names are in lower case. */
    record Message(String method, String target, Map<String, String> headers, byte[] body) {
        public static Message get(String target, Map<String, String> headers) {
            return new Message("GET", target, headers, new byte[0]);
        }

        /** A search is a GET, unless it has a body. */
        public static Message search(String target, Map<String, String> headers, byte[] body) {
            if (body.length == 0) {
                return get(target, headers);
            }
            Map<String, String> typed = new LinkedHashMap<>(headers);
            typed.put("content-type", "application/json");
            return new Message("POST", target, typed, body);
        }
    }

    /**
     * A whole reply.
     *
     * @param body uncompressed, valid up to {@code length}, and only until the listener returns
     * @param sentBytes the size of the body as it travelled
     */
    record Response(int status, Headers headers, byte[] body, int length, int sentBytes) {
        /** The value of a header, whose name must be in lower case. */
        public @Nullable String header(String name) {
            CharSequence value = headers.get(name);
            return value == null ? null : value.toString();
        }
    }

    /** The headers of a reply, by their names in lower case. */
    interface Headers {
        Headers NONE = name -> null;

        @Nullable
        CharSequence get(String name);
    }

    /** Hears exactly one outcome, unless the exchange is cancelled first, and never inside {@link #send}. */
    interface Listener {
        void replied(Response response);

        void failed(Throwable cause);

        /** The kernel has taken so many more bytes of a long request's body, or so many of the reply's have come. */
        default void progressed(int bytes) {}
    }

    /** If the reply is a 200, it hears the body as that arrives. The body of its outcome is then empty. */
    interface StreamListener extends Listener {
        void received(Headers headers, byte[] part);
    }

    /** A request under way. */
    interface Exchange {
        /** Tells the server that the caller has gone. */
        void cancel();
    }

    Exchange send(Message message, Listener listener);
}

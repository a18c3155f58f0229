package org.harbinger.gateway.mqtt;

import io.netty.channel.Channel;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolConfig;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.List;
import java.util.function.Consumer;
import org.harbinger.gateway.Authority;
import org.harbinger.gateway.TlsFiles;

/**
 * Where a broker is, and how to log in to it.
 *
 * @param user empty for no login
 * @param version5 whether to speak MQTT 5, and not 3.1.1
 */
public record Broker(URI url, String user, String password, TlsFiles tls, boolean version5) {
    private static final List<String> PLAIN = List.of("mqtt", "tcp", "ws");
    private static final List<String> SECURE = List.of("mqtts", "ssl", "wss");
    private static final int MOST_HANDSHAKE_BYTES = 65_536;

    /** MQTT's own limit. A broker may put a whole packet in one frame. */
    private static final int MOST_PACKET_BYTES = (1 << 28) + 4;

    /** Throws an {@link IllegalArgumentException} for the operator, which never quotes the URL: that may hold a password. */
    public Broker {
        if (!tls.equals(TlsFiles.NONE) && !SECURE.contains(url.getScheme())) {
            throw new IllegalArgumentException("certificates are used only with mqtts:// or wss://");
        }
        Authority authority = new Authority(url);
        user = user.isEmpty() ? authority.user() : user;
        password = password.isEmpty() ? authority.password() : password;
        if (user.isEmpty() && !password.isEmpty()) {
            throw new IllegalArgumentException("the broker's password needs --mqtt-user");
        }
    }

    /** Throws as the constructor does. */
    public static URI parseUrl(String text) {
        String cure = "--mqtt must be like mqtt://host:1883, or start with mqtts://, ws:// or wss://";
        try {
            URI url = new URI(text);
            String scheme = String.valueOf(url.getScheme());
            if (url.getRawAuthority() == null || !(PLAIN.contains(scheme) || SECURE.contains(scheme))) {
                throw new IllegalArgumentException(cure);
            }
            if (!scheme.startsWith("ws") && (url.getRawPath().length() > 1 || url.getRawFragment() != null)) {
                throw new IllegalArgumentException("--mqtt must end after the port; name topics with --topic");
            }
            return url;
        } catch (URISyntaxException _) {
            throw new IllegalArgumentException(cure);
        }
    }

    InetSocketAddress address() {
        Authority authority = new Authority(url);
        return InetSocketAddress.createUnresolved(authority.host(), authority.port());
    }

    /** Gives what adds TLS and WebSockets to a new channel, as the URL asks. */
    Consumer<Channel> transport() throws IOException {
        SslContext secure = SECURE.contains(url.getScheme())
                ? SslContextBuilder.forClient()
                        .sslProvider(SslProvider.JDK)
                        .trustManager(tls.trustManagers())
                        .keyManager(tls.keyManagers())
                        .endpointIdentificationAlgorithm("HTTPS")
                        .build()
                : null;
        return channel -> {
            if (secure != null) {
                channel.pipeline()
                        .addLast(secure.newHandler(
                                channel.alloc(),
                                address().getHostString(),
                                address().getPort()));
            }
            if (url.getScheme().startsWith("ws")) {
                // The library would ask the URL, which gives no host with an underscore.
                String host = new Authority(url).hostHeader();
                HttpHeaders headers = new DefaultHttpHeaders()
                        .set(HttpHeaderNames.HOST, host)
                        .set(HttpHeaderNames.ORIGIN, (secure == null ? "http://" : "https://") + host);
                WebSocketClientProtocolConfig config = WebSocketClientProtocolConfig.newBuilder()
                        .webSocketUri(
                                this + url.getRawPath() + (url.getRawQuery() == null ? "" : "?" + url.getRawQuery()))
                        .customHeaders(headers)
                        .subprotocol("mqtt")
                        .maxFramePayloadLength(MOST_PACKET_BYTES)
                        .build();
                channel.pipeline()
                        .addLast(
                                new HttpClientCodec(),
                                new HttpObjectAggregator(MOST_HANDSHAKE_BYTES),
                                new WebSocketClientProtocolHandler(config),
                                new WebSocketBytes());
            }
        };
    }

    /** Without the login. */
    @Override
    public String toString() {
        Authority authority = new Authority(url);
        return url.getScheme() + "://" + authority.host() + ":" + authority.port();
    }
}

package org.harbinger.gateway.mqtt;

import com.hivemq.client.mqtt.MqttClient;
import com.hivemq.client.mqtt.MqttClientBuilder;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.List;
import java.util.Objects;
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

    MqttClientBuilder newClient() throws IOException {
        Authority authority = new Authority(url);
        MqttClientBuilder client =
                MqttClient.builder().serverHost(authority.host()).serverPort(authority.port());
        if (url.getScheme().startsWith("ws")) {
            client = client.webSocketConfig()
                    .serverPath(url.getPath())
                    .queryString(Objects.toString(url.getQuery(), ""))
                    .applyWebSocketConfig();
        }
        return SECURE.contains(url.getScheme())
                ? client.sslConfig()
                        .trustManagerFactory(tls.trustManagers())
                        .keyManagerFactory(tls.keyManagers())
                        .applySslConfig()
                : client;
    }

    /** Without the login. */
    @Override
    public String toString() {
        Authority authority = new Authority(url);
        return url.getScheme() + "://" + authority.host() + ":" + authority.port();
    }
}

package org.harbinger.gateway.mqtt;

import java.net.ConnectException;
import java.net.UnknownHostException;
import java.security.cert.CertificateException;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import org.harbinger.protocol.ProblemText;

/**
 * Why a connection to a broker ended or failed, in words that say what to do.
 *
 * @param needsOperator whether trying again with the same options would fail in the same way
 */
record Disconnection(String text, boolean needsOperator) {
    static Disconnection of(Throwable failure, boolean wasConnected, Broker broker) {
        List<Throwable> causes =
                Stream.iterate(failure, Objects::nonNull, Throwable::getCause).toList();
        String detail = ProblemText.clean(String.valueOf(causes.getLast().getMessage()));
        if (causes.stream().anyMatch(CertificateException.class::isInstance)) {
            return new Disconnection(
                    "its certificate is not trusted for that name (" + detail
                            + "); name its authority with --source-trust",
                    true);
        }
        if (wasConnected) {
            return new Disconnection(
                    "it ended (" + detail + "); if that keeps happening, another client may have the same --client-id",
                    false);
        }
        if (causes.stream().anyMatch(SSLException.class::isInstance)) {
            // The JDK gives the peer's alert (RFC 8446, 6.2) only in its message.
            if (detail.matches(".*Received fatal alert: (unknown_ca|.*certificate).*")) {
                return new Disconnection(
                        "it refuses the client's certificate (" + detail + "); check --mqtt-cert", true);
            }
            return new Disconnection(
                    "TLS failed (" + detail + "); check the port, and whether it needs --mqtt-cert", false);
        }
        if (causes.stream()
                .anyMatch(cause -> cause instanceof ConnectException || cause instanceof UnknownHostException)) {
            return new Disconnection(detail, false);
        }
        return new Disconnection(
                "it hung up (" + detail + "); check whether the port needs TLS or a client certificate"
                        + (broker.version5() ? ", or try --mqtt-version 3.1.1" : ""),
                false);
    }

    /** Takes the code of a CONNACK. Those of MQTT 5 start at 0x80, and those of 3.1.1 lie below. */
    static Disconnection refused(int code) {
        return switch (code) {
            case 4, 5, 0x86, 0x87 ->
                new Disconnection("it refuses the login; check --mqtt-user and HARBINGER_MQTT_PASSWORD", true);
            case 1, 0x84 ->
                new Disconnection("it speaks another version of MQTT; set --mqtt-version to 3.1.1 or 5", true);
            case 2, 0x85 -> new Disconnection("it refuses the client's id; choose another with --client-id", true);
            default -> new Disconnection("it refuses the connection with code " + code, false);
        };
    }
}

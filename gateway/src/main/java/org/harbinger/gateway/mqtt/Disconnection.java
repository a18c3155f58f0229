package org.harbinger.gateway.mqtt;

import com.hivemq.client.mqtt.mqtt3.exceptions.Mqtt3ConnAckException;
import com.hivemq.client.mqtt.mqtt5.exceptions.Mqtt5ConnAckException;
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
        if (failure instanceof Mqtt5ConnAckException refusal) {
            return refused(refusal.getMqttMessage().getReasonCode().name());
        }
        if (failure instanceof Mqtt3ConnAckException refusal) {
            return refused(refusal.getMqttMessage().getReturnCode().name());
        }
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

    /** Both versions of the protocol use these names. */
    private static Disconnection refused(String code) {
        return switch (code) {
            case "BAD_USER_NAME_OR_PASSWORD", "NOT_AUTHORIZED" ->
                new Disconnection("it refuses the login; check --mqtt-user and HARBINGER_MQTT_PASSWORD", true);
            case "UNSUPPORTED_PROTOCOL_VERSION" ->
                new Disconnection("it speaks another version of MQTT; set --mqtt-version to 3.1.1 or 5", true);
            case "CLIENT_IDENTIFIER_NOT_VALID", "IDENTIFIER_REJECTED" ->
                new Disconnection("it refuses the client's id; choose another with --client-id", true);
            default -> new Disconnection("it refuses the connection with " + code, false);
        };
    }
}

package org.harbinger.cli;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.harbinger.gateway.TlsFiles;
import org.harbinger.gateway.mqtt.Broker;
import org.harbinger.gateway.mqtt.MessageFormat;
import org.harbinger.gateway.mqtt.MessageReader;
import org.harbinger.gateway.mqtt.MessageReader.Quantity;
import org.harbinger.gateway.mqtt.MqttBridge.Undated;
import org.harbinger.gateway.mqtt.TopicPattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;
import tools.jackson.core.JsonPointer;

/** The options of {@code gateway --mqtt}. */
@SuppressWarnings("NullAway.Init") // Set by picocli.
final class MqttOptions {
    @Option(
            names = "--mqtt",
            required = true,
            paramLabel = "URL",
            description = "The broker: mqtt://, mqtts://, ws:// or wss://.")
    String url;

    @Option(
            names = "--format",
            required = true,
            paramLabel = "NAME",
            description = "Of the messages: chirpstack, tts or json.")
    MessageFormat format;

    @Option(
            names = "--topic",
            paramLabel = "FILTER",
            showDefaultValue = Visibility.NEVER,
            description =
                    "What to subscribe to; repeat it for more. A level {id} names the device. By default, all uplinks.")
    List<String> topics = new ArrayList<>();

    @Option(
            names = "--id-path",
            paramLabel = "POINTER",
            description = "Where a message names its device, if not in the usual place.")
    @Nullable
    String idPath;

    @Option(
            names = "--lorawan-port",
            paramLabel = "N",
            split = ",",
            showDefaultValue = Visibility.NEVER,
            description =
                    "A port whose uplinks have measurements; repeat it for more. By default, any of an application's.")
    List<Integer> ports = new ArrayList<>();

    @Option(
            names = "--date-by-arrival",
            description = "Takes messages with no time. Give it only if the devices publish straight to this broker.")
    boolean datesByArrival;

    @Option(
            names = "--mqtt-user",
            paramLabel = "NAME",
            description = "The login. HARBINGER_MQTT_PASSWORD holds its password.")
    @Nullable
    String user;

    @Option(names = "--mqtt-cert", paramLabel = "PEM", description = "A client certificate to log in with.")
    @Nullable
    Path certificate;

    @Option(names = "--mqtt-key", paramLabel = "PEM", description = "Its key, if that is in another file.")
    @Nullable
    Path key;

    @Option(names = "--mqtt-version", paramLabel = "N", description = "5 or 3.1.1. By default 5, and 3.1.1 for tts.")
    @Nullable
    String version;

    @Option(
            names = "--client-id",
            paramLabel = "TEXT",
            description = "The name under which the broker keeps our messages. By default, harbinger-ID.")
    @Nullable
    String clientId;

    Broker broker(@Nullable Path trusted) {
        BadUsage.unless(key == null || certificate != null, "--mqtt-key", "needs --mqtt-cert");
        BadUsage.unless(
                version == null || version.equals("5") || version.equals("3.1.1"),
                "--mqtt-version",
                "must be 5 or 3.1.1");
        return new Broker(
                Broker.parseUrl(url),
                Objects.toString(user, ""),
                Objects.toString(System.getenv("HARBINGER_MQTT_PASSWORD"), ""),
                new TlsFiles(trusted, certificate, key),
                version == null ? format != MessageFormat.TTS : version.equals("5"));
    }

    MessageReader reader(Function<String, List<Quantity>> quantitiesOfDevice) {
        String path = Objects.toString(idPath, format.usualIdPath());
        BadUsage.unless(path.startsWith("/"), "--id-path", "must be a JSON Pointer, such as /deviceInfo/deviceName");
        BadUsage.unless(
                ports.isEmpty() || format != MessageFormat.JSON, "--lorawan-port", "needs --format chirpstack or tts");
        BadUsage.unless(
                ports.stream().allMatch(port -> port >= 1 && port <= 255), "--lorawan-port", "must be from 1 to 255");
        return new MessageReader(
                format,
                (topics.isEmpty() ? List.of(format.usualTopic()) : topics)
                        .stream().map(TopicPattern::new).toList(),
                JsonPointer.compile(path),
                Set.copyOf(ports),
                quantitiesOfDevice);
    }

    Undated undated(boolean hasTimePath) {
        BadUsage.unless(
                !datesByArrival || (format == MessageFormat.JSON && !hasTimePath),
                "--date-by-arrival",
                "needs --format json, and no --time-path");
        return datesByArrival ? Undated.BY_ARRIVAL : Undated.REFUSED;
    }
}

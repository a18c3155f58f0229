package org.harbinger.cli;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import org.harbinger.api.Refusal;
import org.harbinger.gateway.DeviceRadio;
import org.harbinger.gateway.TlsFiles;
import org.harbinger.runtime.HostPort;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of a gateway that reads devices when the servers ask it to. */
final class RelayOptions {
    @Option(names = "--address", paramLabel = "HOST:PORT", description = "Where index servers reach it.")
    String address = "127.0.0.1:7500";

    @Option(names = "--credentials", paramLabel = "DIR", description = "A folder with ca.pem and gateway.pem.")
    Path credentials = Path.of("credentials");

    @Option(names = "--reads-per-s", paramLabel = "N", description = "The most that it transmits.")
    double readsPerSecond = 50;

    @Option(names = "--timeout-ms", paramLabel = "N", description = "How long a device may take to answer, up to 9000.")
    int timeoutMillis = 4000;

    @Option(
            names = "--coap-host",
            paramLabel = "HOST",
            description =
                    "Its own address on the CoAP devices' network, or 0.0.0.0 for all. By default, the host in --address.")
    @Nullable
    String coapHost;

    @Option(
            names = "--coap-port",
            paramLabel = "PORT",
            description = "The UDP port that CoAP requests are sent from. By default, the number in --address.")
    @Nullable
    Integer coapPort;

    DeviceRadio.Settings settings(String secret, @Nullable Path trusted) {
        BadUsage.unless(timeoutMillis >= 1 && timeoutMillis <= 9000, "--timeout-ms", "must be from 1 to 9000");
        BadUsage.unless(
                coapPort == null || (coapPort >= 0 && coapPort <= 65_535), "--coap-port", "needs a port up to 65535");
        HostPort own = BadUsage.unlessUnderstood(() -> HostPort.parse(address));
        HostPort coap =
                new HostPort(Objects.toString(coapHost, own.host()), Objects.requireNonNullElse(coapPort, own.port()));
        InetSocketAddress resolved = coap.resolve();
        Refusal.require(
                !resolved.isUnresolved(),
                coapHost == null ? "--address" : "--coap-host",
                "names a host that is not known");
        return new DeviceRadio.Settings(
                Duration.ofMillis(timeoutMillis), coap.toListenOn(resolved), secret, TlsFiles.trusting(trusted));
    }
}

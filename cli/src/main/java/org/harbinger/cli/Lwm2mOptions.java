package org.harbinger.cli;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.harbinger.api.Refusal;
import org.harbinger.gateway.Device;
import org.harbinger.gateway.lwm2m.Lwm2mLink;
import org.harbinger.runtime.HostPort;
import org.harbinger.runtime.RealHost;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code gateway --lwm2m}. */
@SuppressWarnings("NullAway.Init") // Set by picocli.
final class Lwm2mOptions {
    @Option(
            names = "--lwm2m",
            required = true,
            paramLabel = "HOST:PORT",
            description =
                    "The UDP address at which the listed LwM2M devices register, over DTLS. The usual port is 5684.")
    String address;

    @Option(
            names = "--lwm2m-models",
            paramLabel = "DIR",
            description = "A folder with the objects' models in XML, for devices that do not answer in SenML.")
    @Nullable
    Path models;

    @Option(
            names = "--lwm2m-awake-s",
            paramLabel = "N",
            defaultValue = "10",
            description =
                    "How long a device in queue mode listens after it has registered or updated its registration.")
    int awakeSeconds;

    Lwm2mLink open(Map<String, Device> devices) throws IOException {
        BadUsage.unless(awakeSeconds >= 1 && awakeSeconds <= 3_600, "--lwm2m-awake-s", "must be from 1 to 3600");
        HostPort own = BadUsage.unlessUnderstood(() -> HostPort.parse(address));
        InetSocketAddress resolved = own.resolve();
        Refusal.require(!resolved.isUnresolved(), "--lwm2m", "names a host that is not known");
        return new Lwm2mLink(
                new Lwm2mLink.Settings(
                        own.toListenOn(resolved),
                        models,
                        Duration.ofSeconds(awakeSeconds),
                        Lwm2mLink.Settings.USUAL_GATHERING),
                devices,
                RealHost.CLOCK);
    }
}

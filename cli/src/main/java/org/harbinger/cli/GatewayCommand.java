package org.harbinger.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.harbinger.api.Refusal;
import org.harbinger.gateway.DeviceRadio;
import org.harbinger.protocol.Relay;
import org.harbinger.runtime.Credentials;
import org.harbinger.runtime.RealHost;
import org.harbinger.runtime.Role;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "gateway",
        description = "Runs a gateway that reads real devices over CoAP and HTTP.",
        footer = "  harbinger gateway north --devices sensors.csv --address 127.0.0.1:7500")
@SuppressWarnings("NullAway.Init") // Set by picocli.
final class GatewayCommand implements Callable<Integer> {
    @Parameters(paramLabel = "ID", description = "The id that it is registered under.")
    String id;

    @Option(
            names = "--devices",
            required = true,
            paramLabel = "FILE",
            description = "The devices, in the columns id and url. Further columns declare how each reply is read.")
    Path devices;

    @Mixin
    FileOptions reading = new FileOptions();

    @Mixin
    ReplyOptions replies = new ReplyOptions();

    @Option(names = "--address", paramLabel = "HOST:PORT", description = "Where index servers reach it.")
    String address = "127.0.0.1:7500";

    @Option(names = "--credentials", paramLabel = "DIR", description = "A folder with ca.pem and gateway.pem.")
    Path credentials = Path.of("credentials");

    @Option(names = "--reads-per-s", paramLabel = "N", description = "The most that it transmits.")
    double readsPerSecond = 50;

    @Option(names = "--timeout-ms", paramLabel = "N", description = "How long a device may take to answer, up to 9000.")
    int timeoutMillis = 4000;

    @Option(
            names = "--coap-port",
            paramLabel = "PORT",
            description = "The UDP port that armed devices report to. By default, the number in --address.")
    @Nullable
    Integer coapPort;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Refusal.require(timeoutMillis >= 1 && timeoutMillis <= 9000, "--timeout-ms", "must be from 1 to 9000");
        Refusal.require(address.matches(".+:\\d{1,5}"), "--address", "must be host:port");
        int udpPort = coapPort != null ? coapPort : Integer.parseInt(address.substring(address.lastIndexOf(':') + 1));
        Refusal.require(
                udpPort >= 0 && udpPort <= 65_535,
                coapPort != null ? "--coap-port" : "--address",
                "needs a port up to 65535");
        Credentials own = Credentials.load(credentials, Role.GATEWAY, id).watched();
        try (RealHost host = RealHost.startWithoutDisk(1, own);
                DeviceRadio radio = new DeviceRadio(
                        replies.read(reading.source(devices)),
                        Duration.ofMillis(timeoutMillis),
                        udpPort,
                        own.secret(),
                        host.eventLoops(),
                        host.clock())) {
            Relay relay = new Relay(
                    id, readsPerSecond, radio, host.clock(), host.loops().getFirst(), host.newRandom());
            System.out.println("ready " + host.listen(address, relay).address());
            Thread.currentThread().join();
        }
        return 0;
    }
}

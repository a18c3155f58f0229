package org.harbinger.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.harbinger.api.StationCounts;
import org.harbinger.client.HarbingerClient;
import org.harbinger.client.Pusher;
import org.harbinger.gateway.Device;
import org.harbinger.gateway.DeviceRadio;
import org.harbinger.gateway.ReplyFormat;
import org.harbinger.gateway.WatchedFile;
import org.harbinger.gateway.gbfs.FeedFollower;
import org.harbinger.gateway.gbfs.StationRegistrar;
import org.harbinger.gateway.lwm2m.Lwm2mLink;
import org.harbinger.gateway.mqtt.Broker;
import org.harbinger.gateway.mqtt.MessageReader.Quantity;
import org.harbinger.gateway.mqtt.MqttBridge;
import org.harbinger.gateway.push.ClusterDates;
import org.harbinger.gateway.push.CoverageStatements;
import org.harbinger.gateway.push.OwnReadsFirst;
import org.harbinger.gateway.push.SiblingPushes;
import org.harbinger.gateway.push.Uploader;
import org.harbinger.protocol.Relay;
import org.harbinger.runtime.Credentials;
import org.harbinger.runtime.RealHost;
import org.harbinger.runtime.Role;
import org.harbinger.transfer.Source;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "gateway",
        description = {
            "Runs a gateway. It reads devices over CoAP, HTTP and LwM2M, or follows an MQTT broker or a GBFS feed.",
            "To push readings it uses HARBINGER_TOKEN, or else a key in HARBINGER_API_KEY that was made with --push."
        },
        customSynopsis = {
            "harbinger gateway ID --devices=FILE [OPTIONS]",
            "       harbinger gateway [ID] --mqtt=URL --format=NAME [OPTIONS]",
            "       harbinger gateway [ID] --gbfs=URL [OPTIONS]"
        },
        footer = {
            "  harbinger gateway north --devices sensors.csv --address 127.0.0.1:7500",
            "  harbinger gateway lorawan --mqtt mqtt://127.0.0.1:1883 --format chirpstack --value-path /level",
            "  harbinger gateway bikes --gbfs https://example.org/gbfs.json"
        })
final class GatewayCommand implements Callable<Integer> {
    @Parameters(
            paramLabel = "ID",
            arity = "0..1",
            description =
                    "The id that it is registered under. For a broker or a feed, one is made up if you give none.")
    @Nullable
    String id;

    @Option(
            names = "--devices",
            paramLabel = "FILE",
            description =
                    "The devices, in the columns id and url. Further columns declare how each reply is read. A change is taken up at once.")
    @Nullable
    Path devices;

    @Option(
            names = "--source-trust",
            paramLabel = "PEM",
            description = "The certificates to trust for the devices, the broker or the feed.")
    @Nullable
    Path sourceTrusted;

    @Mixin
    ClusterOptions cluster = new ClusterOptions();

    @Mixin
    ReplyOptions replies = new ReplyOptions();

    @Mixin
    FileOptions reading = new FileOptions();

    @ArgGroup(exclusive = false, heading = "%nTo read devices:%n")
    RelayOptions relay = new RelayOptions();

    @ArgGroup(exclusive = false, heading = "%nTo read LwM2M devices:%n")
    @Nullable
    Lwm2mOptions lwm2m;

    @ArgGroup(exclusive = false, heading = "%nTo follow a broker:%n")
    @Nullable
    MqttOptions mqtt;

    @ArgGroup(exclusive = false, heading = "%nTo follow a feed:%n")
    @Nullable
    GbfsOptions gbfs;

    @Override
    public Integer call() throws IOException, InterruptedException {
        BadUsage.unless(
                gbfs == null || (mqtt == null && devices == null),
                "--gbfs",
                "cannot be used with --mqtt or --devices; run a gateway for each");
        BadUsage.unless(
                gbfs == null || replies.valueMap.isEmpty(),
                "--value-map",
                "cannot be used with --gbfs, whose values are counts");
        BadUsage.unless(
                lwm2m == null || (mqtt == null && gbfs == null),
                "--lwm2m",
                "cannot be used with --mqtt or --gbfs; run a gateway for each");
        try (HarbingerClient client = cluster.connect()) {
            if (mqtt != null) {
                followBroker(mqtt, client);
            } else if (gbfs != null) {
                followFeed(gbfs, client);
            } else {
                readDevices(client);
            }
        }
        return 0;
    }

    private void followBroker(MqttOptions mqtt, HarbingerClient client) throws IOException, InterruptedException {
        Pusher pusher = ClusterOptions.pusher(client);
        Uploader uploader = new Uploader(pusher::push, RealHost.CLOCK);
        // A key names its own gateway, which the bridge's id need not.
        String gateway = ClusterOptions.token().isEmpty() ? "" : Objects.toString(id, "");
        CoverageStatements coverages =
                new CoverageStatements(coverage -> pusher.cover(gateway, coverage), RealHost.CLOCK);
        Broker broker = BadUsage.unlessUnderstood(() -> mqtt.broker(sourceTrusted));
        WatchedFile<Map<String, List<Quantity>>> list = senders();
        Function<String, List<Quantity>> quantities = quantitiesOfDevice(list);
        try (MqttBridge bridge = new MqttBridge(
                BadUsage.unlessUnderstood(() -> mqtt.reader(quantities)), uploader, coverages, RealHost.CLOCK)) {
            if (list != null) {
                breakCoverageAtLosses(list, bridge);
            }
            uploader.awaitCluster();
            bridge.connect(
                    broker,
                    Objects.toString(
                            mqtt.clientId,
                            "harbinger-"
                                    + idOr(
                                            "mqtt",
                                            mqtt.format + " " + mqtt.topics + " " + replies.valuePath + " "
                                                    + reading.idPrefix + " " + devices)),
                    mqtt.undated(!replies.timePath.isEmpty()));
            announce(broker, uploader);
            bridge.run();
        }
    }

    private @Nullable WatchedFile<Map<String, List<Quantity>>> senders() throws IOException {
        if (devices == null) {
            return null;
        }
        Source source = reading.source(devices);
        return new WatchedFile<>(devices, () -> replies.readSenders(source));
    }

    private Function<String, List<Quantity>> quantitiesOfDevice(
            @Nullable WatchedFile<Map<String, List<Quantity>>> list) {
        if (list == null) {
            ReplyFormat format = replies.format();
            return device -> List.of(new Quantity(reading.idPrefix + device, format));
        }
        return device -> list.contents().getOrDefault(device, List.of());
    }

    /** The messages of a sensor that leaves the list, or whose row changes, may go unheard. New rows cost the others nothing. */
    private static void breakCoverageAtLosses(WatchedFile<Map<String, List<Quantity>>> list, MqttBridge bridge) {
        AtomicReference<Map<String, List<Quantity>>> last = new AtomicReference<>(list.contents());
        list.watch(next -> {
            if (!last.getAndSet(next).entrySet().stream()
                    .allMatch(device ->
                            next.getOrDefault(device.getKey(), List.of()).containsAll(device.getValue()))) {
                bridge.breakCoverage();
            }
        });
    }

    private void followFeed(GbfsOptions gbfs, HarbingerClient client) throws IOException, InterruptedException {
        Pusher pusher = ClusterOptions.pusher(client);
        Uploader uploader = new Uploader(pusher::push, RealHost.CLOCK);
        String gateway = idOr("gbfs", gbfs.url.toString());
        String token = ClusterOptions.token();
        StationCounts counts = BadUsage.unlessUnderstood(() -> StationCounts.parse(gbfs.counts));
        FeedFollower follower = new FeedFollower(
                gbfs.client(sourceTrusted),
                token.isEmpty() ? null : new StationRegistrar(client.operator(token), gateway, gbfs.kind, counts),
                reading.idPrefix,
                counts,
                gbfs.ttl(),
                pusher,
                token.isEmpty() ? "" : gateway,
                uploader,
                RealHost.CLOCK);
        if (token.isEmpty()) {
            System.err.println("HARBINGER_TOKEN is not set, so new stations will not be registered.");
        }
        uploader.awaitCluster();
        follower.run(() -> announce(gateway, uploader));
    }

    private void readDevices(HarbingerClient client) throws IOException, InterruptedException {
        if (id == null || devices == null) {
            throw new BadUsage("give an ID and --devices, or --mqtt, or --gbfs");
        }
        Source source = reading.source(devices);
        WatchedFile<Map<String, Device>> list = new WatchedFile<>(devices, () -> replies.read(source));
        Credentials own = Credentials.load(relay.credentials, Role.GATEWAY, id).watched();
        SiblingPushes siblings = new SiblingPushes();
        try (Lwm2mLink link = lwm2m == null ? null : lwm2m.open(list.contents());
                RealHost host = RealHost.startWithoutDisk(1, own);
                DeviceRadio radio = new DeviceRadio(
                        list.contents(),
                        relay.settings(own.secret(), sourceTrusted),
                        new OwnReadsFirst(siblings, host.clock()),
                        host.eventLoops(),
                        host.clock())) {
            if (link != null) {
                radio.readLwm2mThrough(link);
            }
            if (ClusterOptions.canPush()) {
                Pusher pusher = ClusterOptions.pusher(client);
                siblings.start(new Uploader(
                        new ClusterDates(pusher::push, pusher::serverMillis, radio::wallMillis), RealHost.CLOCK));
            }
            Relay receiver = new Relay(
                    id, relay.readsPerSecond, radio, host.clock(), host.loops().getFirst(), host.newRandom());
            list.watch(changed -> {
                if (link != null) {
                    link.replaceDevices(changed);
                }
                radio.replaceDevices(changed);
            });
            System.out.println("ready " + host.listen(relay.address, receiver).address());
            Thread.currentThread().join();
        }
    }

    /** Two gateways with one id would take each other's messages or stations, so a made-up id depends on what is followed. */
    private String idOr(String prefix, String source) {
        return id != null ? id : prefix + "-" + HexFormat.of().toHexDigits(source.hashCode());
    }

    private static void announce(Object source, Uploader uploader) {
        uploader.logTotalsFromNowOn();
        System.out.println("ready " + source);
    }
}

package org.harbinger.cli;

import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import org.harbinger.api.Coverage;
import org.harbinger.gateway.ReplyFormat;
import org.harbinger.gateway.TlsFiles;
import org.harbinger.gateway.mqtt.Broker;
import org.harbinger.gateway.mqtt.MessageFormat;
import org.harbinger.gateway.mqtt.MessageReader;
import org.harbinger.gateway.mqtt.MqttBridge;
import org.harbinger.gateway.mqtt.TopicPattern;
import org.harbinger.gateway.push.Uploader;
import org.harbinger.runtime.RealHost;
import tools.jackson.core.JsonPointer;

/** A bridge for plain JSON under {@code docks/}, on a thread of its own. */
final class RunningBridge implements AutoCloseable {
    final BlockingQueue<Coverage> coverages = new LinkedBlockingQueue<>();

    private final MqttBridge bridge;
    private final ExecutorService thread = Executors.newSingleThreadExecutor();

    RunningBridge(Mosquitto broker, boolean version5, Uploader uploader) throws IOException, InterruptedException {
        this(broker, version5, uploader, MqttBridge.Undated.BY_ARRIVAL, "");
    }

    RunningBridge(Mosquitto broker, boolean version5, Uploader uploader, MqttBridge.Undated undated, String user)
            throws IOException, InterruptedException {
        MessageReader reader = new MessageReader(
                MessageFormat.JSON,
                List.of(new TopicPattern("docks/#")),
                JsonPointer.compile("/id"),
                Set.of(),
                id -> List.of(new MessageReader.Quantity(id, ReplyFormat.UNDECLARED)));
        bridge = new MqttBridge(reader, uploader, coverages::add, RealHost.CLOCK);
        try {
            bridge.connect(
                    new Broker(URI.create("mqtt://127.0.0.1:" + broker.port), user, "", TlsFiles.NONE, version5),
                    "bridge",
                    undated);
        } catch (IOException refused) {
            close();
            throw refused;
        }
        thread.submit(() -> {
            bridge.run();
            return null;
        });
    }

    @Override
    public void close() {
        thread.shutdownNow();
        thread.close();
        bridge.close();
    }
}

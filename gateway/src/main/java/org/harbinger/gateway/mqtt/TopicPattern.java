package org.harbinger.gateway.mqtt;

import com.hivemq.client.mqtt.datatypes.MqttTopic;
import com.hivemq.client.mqtt.datatypes.MqttTopicFilter;
import java.util.List;
import java.util.Optional;

/** An MQTT topic filter in which one level may be {@code {id}}. That matches as {@code +} does, and names the device. */
public final class TopicPattern {
    private static final String ID = "{id}";

    private final MqttTopicFilter filter;
    private final int idLevel;

    /** Throws an {@link IllegalArgumentException} for the operator. */
    public TopicPattern(String text) {
        if (text.startsWith("$share/")) {
            throw new IllegalArgumentException(
                    "--topic cannot be a shared subscription; give each bridge topics of its own");
        }
        try {
            filter = MqttTopicFilter.of(text.replace(ID, "+"));
        } catch (IllegalArgumentException malformed) {
            throw new IllegalArgumentException(
                    "--topic must be like docks/{id}/bikes or docks/#, where +, # and {id} each fill a whole level",
                    malformed);
        }
        idLevel = List.of(text.split("/", -1)).indexOf(ID);
    }

    MqttTopicFilter filter() {
        return filter;
    }

    /** For a topic that matches. */
    Optional<String> idIn(MqttTopic topic) {
        return idLevel < 0 ? Optional.empty() : Optional.of(topic.getLevels().get(idLevel));
    }
}

package org.harbinger.gateway.mqtt;

import com.hivemq.client.mqtt.datatypes.MqttTopic;
import org.jspecify.annotations.Nullable;

/**
 * A message from the broker.
 *
 * @param retained whether the broker had stored it, for any length of time, before we subscribed
 * @param acknowledge lets the broker forget it; null at QoS 0, where it already has
 */
record Message(
        MqttTopic topic,
        byte[] body,
        boolean retained,
        @Nullable Runnable acknowledge) {
    /** What the log calls it. */
    String origin() {
        return "The message on " + topic;
    }
}

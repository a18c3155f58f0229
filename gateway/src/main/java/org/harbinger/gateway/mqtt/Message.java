package org.harbinger.gateway.mqtt;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A message from the broker.
 *
 * @param body null if it was too long to keep
 * @param retained whether a broker may have stored it, for any length of time
 * @param earliestMillis a wall-clock time at which the broker had not yet sent it
 * @param acknowledge lets the broker forget it; null at QoS 0, where it already has
 */
record Message(
        String topic,
        byte @Nullable [] body,
        boolean retained,
        long earliestMillis,
        @Nullable Runnable acknowledge) {
    /** An origin is kept with each reading that waits, and a topic may have 64 KiB. */
    private static final int MOST_TOPIC_CHARS = 160;

    /** What may be kept of it once it has been read. A hash stands for its body. */
    Message brief() {
        byte[] hash =
                ByteBuffer.allocate(Integer.BYTES).putInt(Arrays.hashCode(body)).array();
        return new Message(shortTopic(), hash, retained, earliestMillis, acknowledge);
    }

    /** What the log calls it. */
    String origin() {
        return "The message on " + shortTopic();
    }

    private String shortTopic() {
        return topic.substring(0, Math.min(topic.length(), MOST_TOPIC_CHARS));
    }
}

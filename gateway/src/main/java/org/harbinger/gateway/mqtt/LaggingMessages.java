package org.harbinger.gateway.mqtt;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.harbinger.gateway.mqtt.MessageReader.Sample;

/**
 * Holds back what the live subscription brings of a sensor that a durable copy has just put in doubt. The live one may be behind, and an
 * older message must not end that doubt. Once it has answered a later ping, it has brought that copy's twin too, if there is one. For one
 * thread at a time.
 */
final class LaggingMessages {
    /** {@code mayBeTwin} is false if it may be that of a copy which has left already. */
    record Lagging(Message message, Sample sample, long arrivedMillis, boolean mayBeTwin) {}

    private static final class Hold {
        final List<Lagging> messages = new ArrayList<>(0);
        long doubtedMillis;
        int copiesWithoutTwins;
    }

    private final Map<String, Hold> holds = new HashMap<>();
    private int messages;

    void noteDoubt(String sensor, long nowMillis) {
        Hold hold = holds.computeIfAbsent(sensor, _ -> new Hold());
        hold.doubtedMillis = nowMillis;
        hold.copiesWithoutTwins++;
    }

    /** False if the sensor's messages need not wait. */
    boolean hold(Message message, Sample sample, long nowMillis) {
        Hold hold = holds.get(sample.sensor());
        if (hold != null) {
            hold.messages.add(new Lagging(message, sample, nowMillis, true));
            messages++;
        }
        return hold != null;
    }

    /** Ends the holds of the doubts from before a time, and gives their messages in each sensor's order. */
    List<Lagging> release(long millis) {
        List<Lagging> released = new ArrayList<>();
        holds.values().removeIf(hold -> {
            if (hold.doubtedMillis >= millis) {
                return false;
            }
            for (Lagging held : hold.messages) {
                boolean mayBeTwin = !held.sample.isDated() && hold.copiesWithoutTwins-- <= 0;
                released.add(new Lagging(held.message, held.sample, held.arrivedMillis, mayBeTwin));
            }
            return true;
        });
        messages -= released.size();
        return released;
    }

    int size() {
        return holds.size() + messages;
    }
}

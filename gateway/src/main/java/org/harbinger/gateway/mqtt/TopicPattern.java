package org.harbinger.gateway.mqtt;

import java.util.List;
import java.util.Optional;

/** An MQTT topic filter in which one level may be {@code {id}}. That matches as {@code +} does, and names the device. */
public final class TopicPattern {
    private static final String ID = "{id}";

    private final String filter;
    private final List<String> levels;
    private final int idLevel;

    /** Throws an {@link IllegalArgumentException} for the operator. */
    public TopicPattern(String text) {
        if (text.startsWith("$share/")) {
            throw new IllegalArgumentException(
                    "--topic cannot be a shared subscription; give each bridge topics of its own");
        }
        filter = text.replace(ID, "+");
        if (filter.isEmpty() || !filter.matches("((\\+|[^/+#]*)/)*([+#]|[^/+#]*)")) {
            throw new IllegalArgumentException(
                    "--topic must be like docks/{id}/bikes or docks/#, where +, # and {id} each fill a whole level");
        }
        levels = levelsOf(filter);
        idLevel = levelsOf(text).indexOf(ID);
    }

    String filter() {
        return filter;
    }

    boolean matches(String topic) {
        List<String> given = levelsOf(topic);
        for (int i = 0; i < levels.size(); i++) {
            String level = levels.get(i);
            if (level.equals("#")) {
                return true;
            }
            if (i == given.size() || !(level.equals("+") || level.equals(given.get(i)))) {
                return false;
            }
        }
        return given.size() == levels.size();
    }

    /** For a topic that matches. */
    Optional<String> idIn(String topic) {
        return idLevel < 0 ? Optional.empty() : Optional.of(levelsOf(topic).get(idLevel));
    }

    private static List<String> levelsOf(String topic) {
        return List.of(topic.split("/", -1));
    }
}

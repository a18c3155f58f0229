package org.harbinger.lab.evidence;

import java.nio.charset.StandardCharsets;
import org.harbinger.api.Sensor;

/** Every sensor that a run may register, by index, at its first place. */
public interface Sensors {
    int count();

    /** The sensors below this index are registered before the run starts. */
    int initialCount();

    /** The sensor's index, or -1 if there is none with this id. */
    int indexOf(String id);

    /** The same for an id in UTF-8. */
    default int indexOf(byte[] text, int start, int end) {
        return indexOf(new String(text, start, end - start, StandardCharsets.UTF_8));
    }

    String id(int sensor);

    String kind(int sensor);

    double lat(int sensor);

    double lon(int sensor);

    /** The most contacts that the sensor allows in any hour. */
    default int readsPerHour(int sensor) {
        return Sensor.MAX_READS_PER_HOUR;
    }

    /** The most in any 24 hours, or 0 if it has no such limit. */
    default int readsPerDay(int sensor) {
        return 0;
    }
}

package org.harbinger.lab.evidence;

import io.netty.util.AsciiString;
import org.harbinger.field.world.City;

/** A scenario's city as {@link Sensors}. */
public record CitySensors(City city) implements Sensors {
    @Override
    public int count() {
        return city.sensors();
    }

    @Override
    public int initialCount() {
        return city.initialSensors();
    }

    @Override
    public int indexOf(String id) {
        return city.sensorOf(id);
    }

    @Override
    public int indexOf(byte[] text, int start, int end) {
        return city.sensorOf(new AsciiString(text, start, end - start, false));
    }

    @Override
    public String id(int sensor) {
        return city.id(sensor);
    }

    @Override
    public String kind(int sensor) {
        return city.kindName(sensor);
    }

    @Override
    public double lat(int sensor) {
        return city.lat(sensor);
    }

    @Override
    public double lon(int sensor) {
        return city.lon(sensor);
    }

    @Override
    public int readsPerHour(int sensor) {
        return city.readsPerHour(sensor);
    }

    @Override
    public int readsPerDay(int sensor) {
        return city.readsPerDay(sensor);
    }
}

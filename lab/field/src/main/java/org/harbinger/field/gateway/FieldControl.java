package org.harbinger.field.gateway;

import java.io.UncheckedIOException;
import java.util.Map;
import org.harbinger.field.world.City;
import org.harbinger.field.world.Timeline;

/** The commands by which a lab steers a field process, one to a line. lab/field/README.md lists them. */
public final class FieldControl {
    private final SensorField field;
    private final City city;
    private final Map<String, FieldGateway> gateways;

    /** Controls a field and the gateways, by id, that this process runs. */
    public FieldControl(SensorField field, City city, Map<String, FieldGateway> gateways) {
        this.field = field;
        this.city = city;
        this.gateways = gateways;
    }

    /** Carries out a command and returns one line: "ok", perhaps with a number, or "error" with the cause. */
    public String execute(String line) {
        String[] words = line.strip().split("\\s+", 2);
        String argument = words.length > 1 ? words[1] : "";
        try {
            switch (words[0]) {
                case "kill" -> gateway(argument).kill();
                case "restart" -> gateway(argument).restart();
                case "pause" -> gateway(argument).pause();
                case "cut-off" -> gateway(argument).cutOff();
                case "heal" -> gateway(argument).heal();
                case "radio-off" -> field.setRadioOn(false);
                case "radio-on" -> field.setRadioOn(true);
                case "storm" -> field.startStorm();
                case "origin" -> field.setTimeline(new Timeline(Long.parseLong(argument)));
                case "contacts" -> {
                    return "ok " + field.contacts(sensor(argument));
                }
                default -> throw new IllegalArgumentException("there is no command '" + words[0] + "'");
            }
            return "ok";
        } catch (NumberFormatException e) {
            return "error: '" + argument + "' is not a Unix time in milliseconds";
        } catch (IllegalArgumentException | UncheckedIOException e) {
            return "error: " + e.getMessage();
        }
    }

    private FieldGateway gateway(String id) {
        FieldGateway gateway = gateways.get(id);
        if (gateway == null) {
            throw new IllegalArgumentException("this process runs no gateway '" + id + "'");
        }
        return gateway;
    }

    private int sensor(String id) {
        int sensor = city.sensorOf(id);
        if (sensor == City.UNKNOWN) {
            throw new IllegalArgumentException("the city has no sensor '" + id + "'");
        }
        return sensor;
    }
}

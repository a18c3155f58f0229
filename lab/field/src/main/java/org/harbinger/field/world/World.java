package org.harbinger.field.world;

import java.nio.file.Path;
import org.harbinger.field.scenario.Scenario;
import org.harbinger.field.trace.Traces;
import org.jspecify.annotations.Nullable;

/** A scenario brought to life. Every process that builds it from the same scenario and traces gets the same one. */
public record World(Scenario scenario, Traces traces, City city, Truth truth, RadioModel radio) {

    public static World of(Scenario scenario, Traces traces) {
        City city = new City(scenario);
        Truth truth = new Truth(scenario, city, traces);
        return new World(scenario, traces, city, truth, new RadioModel(scenario, truth));
    }

    /** With every source sensor in the folder, or with generated traces if it is null. */
    public static World load(Scenario scenario, @Nullable Path tracesFolder) {
        return of(scenario, Traces.load(scenario, tracesFolder));
    }
}

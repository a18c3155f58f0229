package org.harbinger.field;

import org.harbinger.field.scenario.Scenario;

/** A small scenario for tests to vary. */
public final class Scenarios {
    public static final String SMALL = """
            name: small
            seed: 5
            start: "Wed 04:00"
            history: 7d
            duration: 24h
            city:
              sensors: 5000
              gateways: 7
              width_km: 4
              centres: 1
              mix: {parking-bay: 0.4, bike-dock: 0.2, air-monitor: 0.2, river-gauge: 0.2}
            radio: {median_ms: 120, p99_ms: 900, loss: 0.03, dead_sensors: 0.005, gateway_reads_per_s: 50}
            traffic:
              queries_per_s: 10
              clients: 5
              place_skew: 1.1
              queries:
                - {share: 1, kind: bike-dock, radius_m: [2000], min: [5], mode: reliable}
            events:
              - {at: 10m, storm: {sensors: 2000, over: 60s, lasts: 20m}}
              - {at: 1m, register: {sensors: 100, over: 60s}}
            """;

    private Scenarios() {}

    public static Scenario small() {
        return Scenario.parse(SMALL, "small.yaml");
    }
}

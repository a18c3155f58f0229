package org.harbinger.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.harbinger.api.Gateway;
import org.harbinger.api.Sensor;
import org.harbinger.ports.Ports;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShapeCommandTest {
    @Test
    void aRouteIsSearchedFromAFileAsQgisSavesIt(@TempDir Path folder) throws IOException {
        Path file = Files.writeString(folder.resolve("route.geojson"), """
                {
                "type": "FeatureCollection",
                "name": "route",
                "crs": { "type": "name", "properties": { "name": "urn:ogc:def:crs:OGC:1.3:CRS84" } },
                "features": [
                { "type": "Feature", "properties": { "id": null }, "geometry":
                  { "type": "MultiLineString", "coordinates": [ [ [ 1.0, 49.99, 0.0 ], [ 1.0, 50.01, 0.0 ] ] ] } }
                ]
                }
                """);
        try (OneServer server = new OneServer(folder.resolve("cluster"))) {
            server.operator
                    .putGateways(List.of(new Gateway("g", Ports.freeAddress(), 5, true)))
                    .join();
            List<Sensor> docks = List.of(
                    Sensor.of("beside", "bike-dock", "g", 50, 1.0006), Sensor.of("away", "bike-dock", "g", 50, 1.0008));
            server.operator.putSensors(docks, false).join();

            try (Launched search = new Launched(
                    Map.of("HARBINGER_URL", server.url),
                    "search",
                    "--kind=bike-dock",
                    "--gte=5",
                    "--wait-ms=0",
                    "--intersects=" + file,
                    "--buffer-m=50")) {
                assertThat(search.awaitExit()).as(search::output).isZero();
                assertThat(search.output()).contains("along_m", "1 in scope").containsPattern("beside +1112");
            }
        }
    }
}

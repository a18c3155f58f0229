package org.harbinger.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.harbinger.api.Sensor;
import org.harbinger.client.Operator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A server adds up a device's shares within one request of a dry run. */
class DryRunOfDevicesTest {
    @Test
    void devicesForWhichThereIsNoRoomWaitForALaterPass(@TempDir Path folder) throws IOException {
        Desk desk = new Desk(folder);
        var options = new SensorImport.Options("bike-dock", "g", false, false, SensorImport.Swapped.REFUSE, true);
        ImportReport report = desk.newReport();
        String file = """
                id,lat,lon,reads_per_hour,device
                a1,1,2,9,a
                b1,1,2,9,b
                bad,x,2,9,b
                c1,1,2,9,c
                c1,1,2,9,c
                a2,1,2,9,a
                b2,1,2,9,b
                c2,1,2,9,c
                alone,1,2,9,
                """;

        new SensorImport(desk.registry, options, report, Desk.QUIET, 1).run(desk.source(file.getBytes(UTF_8)));

        assertThat(report.accepted()).isEqualTo(7);
        assertThat(report.refused()).isOne();
        assertThat(desk.registry.batches).containsExactly(List.of("a1", "a2", "alone", "b1", "b2", "c1", "c2"));
    }

    @Test
    void theRowsOfADeviceGoInOneRequestHoweverFarApartTheyAre(@TempDir Path folder) throws IOException {
        Desk desk = new Desk(folder);
        desk.register(Sensor.of("kept1", "bike-dock", "g", 1, 2).withDevice("mast", 5));
        desk.options = new SensorImport.Options("bike-dock", "g", false, false, SensorImport.Swapped.REFUSE, true);
        String between = IntStream.range(1, 2 * Operator.BATCH_ROWS)
                .mapToObj(n -> "d" + n + ",1,2,20,\n")
                .collect(Collectors.joining());

        ImportReport report = desk.load("id,lat,lon,reads_per_hour,device\n"
                + "named1,1,2,20,pole\nkept1,1,2,20,\ntwice1,1,2,20,post\n" + between
                + "named2,1,2,20,pole\nkept2,1,2,20,mast\ntwice2,1,2,20,post\ntwice2,1,2,20,post\n");

        assertThat(report.accepted()).isEqualTo(2 * Operator.BATCH_ROWS + 5);
        assertThat(desk.registry.batches).map(List::size).allMatch(size -> size <= Operator.BATCH_ROWS);
        assertThat(List.of("named", "kept", "twice"))
                .allMatch(pair ->
                        desk.registry.batches.stream().anyMatch(ids -> ids.containsAll(List.of(pair + 1, pair + 2))));
    }
}

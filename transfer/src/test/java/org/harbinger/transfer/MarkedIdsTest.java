package org.harbinger.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.harbinger.api.Sensor;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class MarkedIdsTest {
    @ParameterizedTest
    @ValueSource(strings = {"\uFEFFd2", "d2\u200B", "\u200Ed2\u200E"})
    void anInvisibleMarkMakesNoSecondSensor(String id, @TempDir Path folder) throws IOException {
        Desk desk = new Desk(folder);
        desk.register(dock("d2"));

        assertThat(desk.load("id,lat,lon\n" + id + ",1,2\n").summary()).contains("1 refused", "invisible mark");
        assertThat(desk.load("{\"id\":\"" + id + "\",\"lat\":1,\"lon\":2}\n").refused())
                .isOne();
        assertThat(desk.load(desk.export(Export.Format.CSV).replace("d2", id)).refused())
                .isOne();
        assertThat(desk.registry.sensors).containsOnlyKeys("d2");
    }

    @Test
    void aRegisteredIdOrAJoinerOrAMarkInsideIsTaken(@TempDir Path folder) throws IOException {
        Desk desk = new Desk(folder);
        desk.register(dock("d2"), dock("\uFEFFd2"));

        assertThat(desk.load("id,lat,lon\n\uFEFFd2,1,2\na\u200D,1,2\na\u200Bb,1,2\n")
                        .accepted())
                .isEqualTo(3);
    }

    @ParameterizedTest
    @EnumSource
    void anExportOfMarkedIdsImportsBack(Export.Format format, @TempDir Path folder) throws IOException {
        Desk from = new Desk(folder);
        Stream.of("d1", "//\u00A0", "\u200B", "\uFEFFd1", "//\"\"", "//\"", "\u200B\"a")
                .forEach(id -> from.register(dock(id)));
        Desk to = new Desk(folder);

        assertThat(from.load(from.export(format)).refused()).isZero();
        assertThat(to.load(from.export(format)).refused()).isZero();
        assertThat(to.registry.sensors).isEqualTo(from.registry.sensors);
    }

    private static Sensor dock(String id) {
        return Sensor.of(id, "bike-dock", "g", 1, 2);
    }
}

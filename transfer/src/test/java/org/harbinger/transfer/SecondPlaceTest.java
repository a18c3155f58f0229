package org.harbinger.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.harbinger.api.Sensor;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Rows that give their place twice. The true one is 43.41 north, 80.49 west. */
@Tag("fast")
class SecondPlaceTest {
    private static final String SWAPPED_POINT = feature("'latitude':43.41,'longitude':-80.49", "43.41,-80.49");

    static final List<String> SWAPPED = List.of(
            SWAPPED_POINT,
            feature("'lat':'-80.49','lng':'43.41'", "-80.49,43.41"),
            feature("'wkt':'POINT (-80.49 43.41)'", "43.41,-80.49"),
            "id,lat,lon,location,the_geom\na,-80.49,43.41,King Street,POINT (-80.49 43.41)\n",
            "id,lat,lon,geom\na,-80.49,43.41,POINT (-80.49 43.41)\n",
            "{'id':'a','lat':-80.49,'lon':43.41,'location':{'type':'Point','coordinates':[-80.49,43.41]}}\n"
                    .replace('\'', '"'));

    private Desk desk;

    @BeforeEach
    void open(@TempDir Path folder) {
        desk = new Desk(folder);
    }

    @ParameterizedTest
    @FieldSource("SWAPPED")
    void swappedCoordinatesAreRefusedByName(String file) throws IOException {
        assertThat(desk.load(file).summary()).contains("second place", "lat and lon swapped");
        assertThat(desk.registry.sensors).isEmpty();
    }

    @Test
    void soIsAPlaceInAnotherTown() throws IOException {
        assertThat(desk.load(feature("'lat':43.65,'lon':-79.38", "-80.49,43.41"))
                        .summary())
                .contains("in lat and lon, over 1 km away");
        assertThat(desk.registry.sensors).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'lat':43.414,'lon':-80.494",
                "'lat':null,'lon':''",
                "'lat':0,'lon':0",
                "'lat':4806500,'lon':541300",
                "'lat':12",
                "'lat':43.41,'Longitude (°W)':80.49",
                "'lat':43.41,'lon':80.49,'lon_dir':'W'",
                "'location':'King Street'"
            })
    void propertiesThatAreNearOrNoPlaceLeaveThePoint(String properties) throws IOException {
        desk.load(feature(properties, "-80.49,43.41"));

        assertPlacedRightly();
    }

    @Test
    void aPointThatHasLostItsSignIsRefused() throws IOException {
        assertThat(desk.load(feature("'lat':43.41,'lon':-80.49", "80.49,43.41")).summary())
                .contains("over 1 km away");
    }

    /** A first import keeps the unused columns as attributes, and they stay when the sensor moves. */
    @ParameterizedTest
    @EnumSource
    void anExportLoadsWhateverItsAttributesSay(Export.Format format) throws IOException {
        desk.register(Sensor.of("a", "bike-dock", "g", 43.41, -80.49)
                .withAttributes(Map.of("lat", "43.65", "lon", "-79.38", "geom", "POINT (-79.38 43.65)")));

        assertThat(desk.load(desk.export(format)).summary()).contains("1 unchanged");
    }

    @Test
    void theOperatorMayChooseTheProperties() throws IOException {
        desk.columns.put(Column.LAT, "latitude");
        desk.columns.put(Column.LON, "longitude");
        desk.load(SWAPPED_POINT);

        assertPlacedRightly();
    }

    @Test
    void orIgnoreThem() throws IOException {
        desk.ignored.add("lat");
        desk.load(feature("'lat':1,'lon':2", "-80.49,43.41"));

        assertPlacedRightly();
    }

    private void assertPlacedRightly() {
        assertThat(List.of(desk.sensor("a").lat(), desk.sensor("a").lon())).containsExactly(43.41, -80.49);
    }

    private static String feature(String properties, String coordinates) {
        return ("{'type':'FeatureCollection','features':[{'type':'Feature','properties':{'id':'a'," + properties
                        + "},'geometry':{'type':'Point','coordinates':[" + coordinates + "]}}]}")
                .replace('\'', '"');
    }
}

package org.harbinger.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.harbinger.api.Reach;
import org.harbinger.api.Sensor;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Seeded: exports of awkward sensors come back unchanged, and damaged files fail only by naming a cause. */
class RoundTripTest {
    private static final List<String> PIECES = List.of(
            "'", "'", "=", "+", "-", "@", "\"", ",", ";", " ", "\u00a0", "0", "7", "E+", ".", "a", "é", "😀", "\uFFFD",
            "\\", "{", "]", "null", "id", "|", "\t", "\n", "\r", "\0");
    private static final List<String> FIELDS =
            List.of("id", "station_id", "lat", "location", "name", "capacity", "type", "data", "attributes");
    private static final int PRINTABLE_PIECES = PIECES.size() - 4;
    private static final Pattern RUNS_AS_FORMULA = Pattern.compile("(^|[;\\t\\r\\n]) *[=+\\-@]");

    @ParameterizedTest
    @EnumSource
    void anExportImportsBackUnchanged(Export.Format format, @TempDir Path folder) throws IOException {
        for (int count : new int[] {0, 1, 3000}) {
            Desk from = deskOf(folder, count);
            Desk to = new Desk(folder);
            to.options = new SensorImport.Options(null, null, false, false, SensorImport.Swapped.REFUSE, false);
            assertThat(to.load(from.export(format)).refused())
                    .as(to.refused.toString())
                    .isZero();
            assertThat(to.registry.sensors).isEqualTo(from.registry.sensors);
        }
    }

    @ParameterizedTest
    @EnumSource
    void anExportResetsTheFieldsThatHaveTheirDefaults(Export.Format format, @TempDir Path folder) throws IOException {
        Sensor plain = Sensor.of("a", "bike-dock", "g", 1, 2);
        Desk desk = new Desk(folder);
        desk.register(plain);
        String export = desk.export(format);
        desk.register(plain.withHeartbeatSeconds(600).withReach(Reach.ON_WAKE).withReadsPerDay(2));

        desk.load(export);

        assertThat(desk.sensor("a")).isEqualTo(plain);
    }

    /** The text is what 0.1.0 writes for these sensors. */
    @Test
    void theFirstReleasesExportOfIdsLikeCommentsLoadsWholeAndIsWrittenAlike(@TempDir Path folder) throws IOException {
        List<String> ids = List.of("//x2", ";x3", "% x4", "# x5", "/*x", "'// q", "'# q", "\uFEFF#6", "NA");
        List<String> rows = ids.stream()
                .map(id -> (id.startsWith("#") ? '"' + id + '"' : id)
                        + ",bike-dock,g,1.0,2.0,'; a,0,30,false,false,false,\r\n")
                .toList();
        Desk desk = new Desk(folder);
        String header =
                "\uFEFFid,kind,gateway,lat,lon,name,capacity,reads_per_hour,paused,out_of_service,reports,attributes\r\n";
        ImportReport report = desk.load(header + String.join("", rows));
        assertThat(desk.registry.sensors).as(report.summary()).containsOnlyKeys(ids);
        assertThat(desk.registry.sensors.values()).map(Sensor::name).containsOnly("'; a");
        assertThat(desk.export(Export.Format.CSV))
                .as("with the later columns")
                .contains(rows.stream()
                        .map(row -> row.replace("\r", ",,0,always,0\r"))
                        .toList());
    }

    @ParameterizedTest
    @ValueSource(strings = {"//", "// ", "/* ", ";", "% ", "-- ", "  // "})
    void aRowCommentedOutOfAnExportMakesNoNewSensor(String mark, @TempDir Path folder) throws IOException {
        Desk desk = deskOf(folder, 0);
        String edited = desk.export(Export.Format.CSV).replace("paris", mark + "paris");
        assertThat(desk.load(edited).summary()).contains("1 refused", "commented out");
        assertThat(desk.registry.sensors).containsOnlyKeys("melbourne", "paris");
    }

    @ParameterizedTest
    @ValueSource(strings = {"//", "; ", "--", "-- ", "// // ", "%% "})
    void norDoesOneWhoseIdIsGuardedOrQuoted(String mark, @TempDir Path folder) throws IOException {
        Desk desk = new Desk(folder);
        List<String> ids = List.of("01646500", "école", "#7", "a\"b");
        ids.forEach(id -> desk.register(Sensor.of(id, "bike-dock", "g", 1, 2)));
        String edited = desk.export(Export.Format.CSV).replaceAll("\n(?=.)", "\n" + mark);
        assertThat(desk.load(edited).refused()).isEqualTo(ids.size());
        assertThat(desk.registry.sensors).containsOnlyKeys(ids);
    }

    @Test
    void anExportWhoseNamesWereMovedToTheFrontIsAnOrdinaryFile(@TempDir Path folder) throws IOException {
        String file = "name,id,kind,gateway,lat,lon,reads_per_hour,paused\n//Main St,a,bike-dock,g,1,2,30,false\n";
        assertThat(new Desk(folder).load(file).summary()).contains("1 refused", "commented out");
    }

    @Test
    void aTrueIdBesideItsUnmarkedTwinLoadsAgainOrOnRequest(@TempDir Path folder) throws IOException {
        Desk from = new Desk(folder);
        from.register(Sensor.of("a", "bike-dock", "g", 1, 2), Sensor.of("//a", "bike-dock", "g", 1, 2));
        String export = from.export(Export.Format.CSV);
        assertThat(from.load(export).refused()).isZero();
        assertThat(new Desk(folder).load(export).refused()).isZero();

        Desk to = new Desk(folder);
        to.register(from.sensor("a"));
        to.options = new SensorImport.Options(
                null, null, false, false, SensorImport.Swapped.REFUSE, false, null, List.of("//a"), null);
        to.load(export);
        assertThat(to.registry.sensors).isEqualTo(from.registry.sensors);
    }

    @Test
    void anExportedNameMayHaveLinesLikeRows(@TempDir Path folder) throws IOException {
        Desk from = new Desk(folder);
        from.register(new Sensor("a", "bike-dock", "g", 1, 2, "1,2,3,4,5,6,7\n1,2,3,4,5,6", 0, 30, false));
        Desk to = new Desk(folder);
        to.load(from.export(Export.Format.CSV));
        assertThat(to.registry.sensors).isEqualTo(from.registry.sensors);
    }

    @ParameterizedTest
    @EnumSource
    void aSharedDeviceComesBack(Export.Format format, @TempDir Path folder) throws IOException {
        Desk from = new Desk(folder);
        from.register(
                Sensor.of("a", "bike-dock", "g", 1, 2).withAttributes(Map.of("device", "SDS011")),
                Sensor.of("b", "bike-dock", "g", 1, 2).withDevice("007", 10),
                Sensor.of("c", "bike-dock", "g", 1, 2).withDevice("=post 7", 20));
        Desk to = new Desk(folder);
        to.load(from.export(format));
        assertThat(to.registry.sensors).isEqualTo(from.registry.sensors);
    }

    @ParameterizedTest
    @EnumSource
    void aHeartbeatSleepAndADailyLimitComeBack(Export.Format format, @TempDir Path folder) throws IOException {
        Desk from = new Desk(folder);
        from.register(
                Sensor.of("a", "bike-dock", "g", 1, 2).withHeartbeatSeconds(86_400),
                Sensor.of("b", "bike-dock", "g", 1, 2).withReach(Reach.ON_WAKE).withReadsPerDay(48),
                Sensor.of("c", "bike-dock", "g", 1, 2).withAttributes(Map.of("reach", "Upper Thames")));
        Desk to = new Desk(folder);
        to.load(from.export(format));
        assertThat(to.registry.sensors).isEqualTo(from.registry.sensors);
    }

    @Test
    void geoJsonPutsLongitudeFirst(@TempDir Path folder) throws IOException {
        assertThat(deskOf(folder, 0).export(Export.Format.GEOJSON)).contains("[144.963,-37.814]", "[2.3522,48.8566]");
    }

    @Test
    void gbfsIdsHaveNoSpacesAndStayDistinct(@TempDir Path folder) throws IOException {
        Desk desk = new Desk(folder);
        desk.register(Sensor.of("a b", "bike-dock", "g", 1, 2), Sensor.of("a%20b", "bike-dock", "g", 1, 2));
        assertThat(desk.export(Export.Format.GBFS)).contains("\"station_id\":\"a%20b\"", "\"station_id\":\"a%2520b\"");
    }

    @Test
    void noExportedTextRunsAsAFormula(@TempDir Path folder) throws IOException {
        for (CsvRecord record :
                CsvReader.builder().ofCsvRecord(deskOf(folder, 3000).export(Export.Format.CSV))) {
            for (int textColumn : new int[] {0, 2, 5}) {
                assertThat(record.getField(textColumn)).doesNotContainPattern(RUNS_AS_FORMULA);
            }
        }
        assertThat(Stream.of("007", "193358829981", "7", "'t Zand").map(CellText::guard))
                .containsExactly("'007", "'193358829981", "7", "'t Zand");
    }

    @ParameterizedTest
    @EnumSource
    void aDamagedFileIsLoadedInPartOrRefusedWhole(Export.Format format, @TempDir Path folder) throws IOException {
        String sound = deskOf(folder, 4).export(format);
        SplittableRandom random = new SplittableRandom(format.ordinal());
        for (int round = 0; round < 500; round++) {
            Desk desk = new Desk(folder);
            String damaged = damage(sound, random);
            try {
                assertThat(desk.load(damaged).accepted()).as(damaged).isEqualTo(desk.registry.sensors.size());
            } catch (BadFile refused) {
                assertThat(desk.registry.sensors).as(damaged).isEmpty();
            }
        }
    }

    @Test
    void aDamagedHistoryIsLoadedInPartOrRefusedWhole(@TempDir Path folder) throws IOException {
        String sound = "id,time,value\nparis,2026-03-01T10:00:00+01:00,4\nparis,1772359500,5.0\n";
        SplittableRandom random = new SplittableRandom(1);
        for (int round = 0; round < 500; round++) {
            Desk desk = deskOf(folder, 0);
            try {
                assertThat(desk.loadHistory(damage(sound, random)).accepted()).isEqualTo(desk.registry.models.size());
            } catch (BadFile refused) {
                assertThat(desk.registry.models).isEmpty();
            }
        }
    }

    private static String damage(String sound, SplittableRandom random) {
        StringBuilder text = new StringBuilder(sound);
        for (int edits = random.nextInt(1, 4); edits > 0; edits--) {
            int at = random.nextInt(text.length());
            text.replace(at, at + random.nextInt(6), text(random, PIECES.size()));
        }
        return text.substring(0, random.nextInt(8) == 0 ? random.nextInt(text.length()) : text.length());
    }

    private static Desk deskOf(Path folder, int randomSensors) {
        Desk desk = new Desk(folder);
        desk.register(
                Sensor.of("melbourne", "bike-dock", "g", -37.814, 144.963),
                Sensor.of("paris", "bike-dock", "g", 48.8566, 2.3522));
        SplittableRandom random = new SplittableRandom(randomSensors);
        for (int i = 0; i < randomSensors; i++) {
            desk.register(new Sensor(
                    text(random, PRINTABLE_PIECES),
                    "air-monitor",
                    text(random, PRINTABLE_PIECES),
                    random.nextDouble(-90, 90),
                    random.nextBoolean() ? random.nextDouble(-180, 180) : random.nextDouble(-1e-4, 1e-4),
                    random.nextInt(9) == 0 ? "" : text(random, PIECES.size()),
                    random.nextInt(5000),
                    random.nextInt(1, 31),
                    random.nextBoolean(),
                    random.nextBoolean(),
                    random.nextBoolean(),
                    attributes(random)));
        }
        return desk;
    }

    private static Map<String, String> attributes(SplittableRandom random) {
        Map<String, String> texts = new HashMap<>();
        for (int keys = random.nextInt(4); keys > 0; keys--) {
            String key =
                    random.nextBoolean() ? text(random, PRINTABLE_PIECES) : FIELDS.get(random.nextInt(FIELDS.size()));
            texts.put(key, text(random, PIECES.size()));
        }
        return texts;
    }

    private static String text(SplittableRandom random, int pieces) {
        return random.ints(random.nextInt(1, 6), 0, pieces)
                .mapToObj(PIECES::get)
                .collect(Collectors.joining());
    }
}

package org.harbinger.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.harbinger.api.Sensor;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A file that is large enough to break off, and has no last line break, must show that its last cell is whole. */
class LastCellTest {
    private final Desk desk;

    LastCellTest(@TempDir Path folder) {
        desk = new Desk(folder);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        id,lat,lon,capacity | 1,2, | 8;3;24         | 35
        id,lat,lon,name     | 1,2, | Quay;High Road | Mill St
        id,lat,lon,town     | 1,2, | Bonn;Bonnau;   | Bonnau
        id,lat,lon          | 1.5, | 2.3;12.3456    | 2.3456
        id,lat,lon,gain     | 1,2, | 1.5;2.5E-4     | 1.5E-4
        id,lat,lon          | 1.5, | 2.3;2.345678912 | 2.345678
        id,lat,lon          | 1.5, | 2.3456789W;2.3W | 2.3456789W
        id,geom             | ''   | POINT (2.25 1.25) | POINT (2 1.5)
        id,lat,lon,point_no | 1,2, | 7;1.25         | 12.75
        """)
    void noCutGivesANewSensorAShorterValue(String header, String start, String usual, String last) throws IOException {
        String file = header + "\n" + rows("s%d," + start, usual) + "z," + start;
        for (int length = 0; length < last.length(); length++) {
            assertThat(desk.load(file + last.substring(0, length)).summary())
                    .contains("1 refused: row may be cut short");
            assertThat(desk.registry.sensors).hasSize(200).doesNotContainKey("z");
        }
        assertThat(desk.load(file + last + "\n").summary())
                .contains("1 created")
                .doesNotContain("line break");
    }

    @Test
    void norAHistoryAShorterReading() throws IOException {
        desk.register(Sensor.of("a", "bike-dock", "g", 1, 2));
        String file = "id,time,value\n" + rows("a,1790000%03d,", "3;12") + "a,1790001000,1";
        assertThat(desk.loadHistory(file).summary()).contains("200 readings", "cut short");
        assertThat(desk.loadHistory(file + "4").summary()).contains("201 readings", "ends in line 202");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        capacity | 8;24           | 35
        height   | 112.5;-3.5     | 9.5
        paused   | true;false     | true
        name     | Quay;High Road | "Mill"
        name     | Quay,;Hill Rd, | Mill,
        ignored  | Quay;High Road | Mill
        """)
    void aLastCellThatShowsItselfWholeLoads(String column, String usual, String last) throws IOException {
        if (column.equals("ignored")) {
            desk.ignored.add(column);
        }
        String file = "id,lat,lon," + column + "\n" + rows("s%d,1,2,", usual) + "z,1,2," + last;
        assertThat(desk.load(file).summary()).contains("201 created");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        id,lat,lon | 1.5, | 2.3;2.34567891234  | 2.345678
        id,lon,lat | 1.5, | -2.3;-2.3456789123 | -2.3456789
        id,geom    | ''   | POINT (2.25 1.25)  | POINT (2 1.5)
        """)
    void soDoesAPlaceThatNoMoreOfTheCellCouldMove(String header, String start, String usual, String last)
            throws IOException {
        String file = header + "\n" + rows("s%d," + start, usual) + "z," + start + last;
        assertThat(desk.load(file).summary()).contains("201 created", "ends in line 202");
    }

    @Test
    void aCoordinateThatMayHaveLostItsExponentIsRefused() throws IOException {
        String file = "id,lat,lon\n" + rows("s%d,51.5,", "-0.12;0.01234567891") + "z,51.5,1.2345678";
        assertThat(desk.load(file).summary()).contains("200 created", "cut short");
    }

    @Test
    void aLastCellThatIsNotKeptStopsNothing() throws IOException {
        String rows = rows("s%d,1,2,", "Quay;High Road") + "z,1,2,Mill";
        assertThat(desk.load("id,lat,lon,url\n" + rows).summary()).contains("201 created", "ends in line 202");
        desk.options =
                new SensorImport.Options("bike-dock", "g", false, false, SensorImport.Swapped.REFUSE, false, List.of());
        assertThat(desk.load("id,lat,lon,town\n" + rows).refused()).isZero();
        assertThat(desk.load("id,lat,lon,town\n" + rows.replace("z,1,2", "s1,1,3"))
                        .summary())
                .contains("conflicts with line 3");
        assertThat(desk.load("id,lat,lon,name\n" + rows).refused()).isOne();
        desk.where.put("town", Set.of("Quay", "High Road"));
        assertThat(desk.load("id,lat,lon,town\n" + rows).refused()).isOne();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        id,lat,lon,lon_dir   | 1,2,
        id,lat,dir,lon,dir   | 1,N,2,
        """)
    void aHemisphereMattersThoughItIsNotKept(String header, String start) throws IOException {
        desk.options =
                new SensorImport.Options("bike-dock", "g", false, false, SensorImport.Swapped.REFUSE, false, List.of());
        assertThat(desk.load(header + "\n" + rows("s%d," + start, "W") + "z," + start)
                        .summary())
                .contains("200 created", "cut short");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        remark  | 0
        quality | 1
        """)
    void norOneThatSaysNothingOfAReading(String column, int refused) throws IOException {
        desk.register(Sensor.of("a", "bike-dock", "g", 1, 2));
        String file = "id,time,value," + column + "\n" + rows("a,1790000%03d,3,", "checked") + "a,1790001000,3,check";
        assertThat(desk.loadHistory(file).refused()).isEqualTo(refused);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        id,lat,lon,capacity | 1,2, | 8;3;124        | 35
        id,lat,lon,name     | 1,2, | Quay;High Road | Mill St
        id,lat,lon,town     | 1,2, | Bonn;Bonnau    | Ulm
        id,lat,lon          | 1.5, | 2.3;2.34567    | 2.345
        """)
    void norOneThatItsSensorAlreadyHas(String header, String start, String usual, String last) throws IOException {
        String file = header + "\n" + rows("s%d," + start, usual) + "z," + start + last;
        desk.load(file + "\n");
        assertThat(desk.load(file).summary()).contains("201 unchanged");
        assertThat(desk.load(file.substring(0, file.length() - 1)).refused()).isOne();
    }

    @Test
    void theAdviceSuitsAnyEncoding() throws IOException {
        String file = "id,lat,lon,name\n" + rows("s%d,1,2,", "Quay;High Road") + "z,1,2,Mill";
        assertThat(desk.load(file.getBytes(StandardCharsets.UTF_16)).summary()).contains("in a text editor");
        assertThat(desk.load((file + "\n").getBytes(StandardCharsets.UTF_16)).refused())
                .isZero();
    }

    @Test
    void soDoesOneThatGzipVouchesFor() throws IOException {
        ByteArrayOutputStream packed = new ByteArrayOutputStream();
        String rows = IntStream.range(0, 1000)
                .mapToObj(n -> n + ",1,2,Dock " + n + "\n")
                .collect(Collectors.joining());
        try (OutputStream out = new GZIPOutputStream(packed)) {
            out.write(("id,lat,lon,name\n" + rows + "z,1,2,Quay").getBytes(StandardCharsets.UTF_8));
        }
        assertThat(packed.size()).isGreaterThan(1024);
        assertThat(desk.load(packed.toByteArray()).summary()).contains("1,001 created");
    }

    @Test
    void theSummaryNamesALastRowThatWasTakenWithNoLineBreak() throws IOException {
        assertThat(desk.load("id,lat,lon,capacity\na,1,2,8\nb,1,3,3").summary())
                .contains("ends in line 3 with no line break");
    }

    @Test
    void aHeadersTrailingSeparatorHidesNoCutOfWhatASensorHas() throws IOException {
        desk.load("id,lat,lon,town,\na,1,2,Bonn\n");
        assertThat(desk.load("id,lat,lon,town,\na,1,2,Bo").summary()).contains("cut short");
    }

    private static String rows(String start, String usual) {
        String[] cells = usual.split(";", -1);
        return IntStream.range(0, 200)
                .mapToObj(n -> start.formatted(n) + cells[n % cells.length] + "\n")
                .collect(Collectors.joining());
    }
}

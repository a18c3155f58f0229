package org.harbinger.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.harbinger.api.Sensor;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A valid file loads whole, and an ambiguous one names an option that works. In the tables, ~ ends a line. */
class OrdinaryFilesTest {
    private static final String FEATURE =
            "{'type':'Feature','id':%s,'properties':{'device_id':null},'geometry':{'type':'Point','coordinates':[2,1]}}";

    private final Path folder;
    private final Desk desk;

    OrdinaryFilesTest(@TempDir Path folder) {
        this.folder = folder;
        desk = new Desk(folder);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        id,lat,lon,name     | 1,2,High Road   | 1,2,Quay
        id,lat,lon,capacity | 1,2,24          | 1,2,8
        id,lat,lon          | 51.501,-0.12345 | 51.502,-0.12
        id,lat,lon          | 51.501,-0.12345 | 51.477,0
        id,datum,lat,lon    | 2.300,51.478,0.001 | 2.125,51.477,0
        """)
    void theLastLineBreakIsOptional(String header, String usual, String last) throws IOException {
        String rows = IntStream.range(0, 200)
                .mapToObj(n -> "s" + n + "," + usual + "~")
                .collect(Collectors.joining());
        assertThat(load(header + "~" + rows + "z," + last).summary()).contains("201 created", "ends in line 202");
    }

    @Test
    void soItIsInRandomTablesWithRoundCoordinatesAndOtherNumbers() throws IOException {
        SplittableRandom random = new SplittableRandom(1);
        for (int round = 0; round < 200; round++) {
            StringBuilder file = new StringBuilder("id,name,lat,lon,capacity");
            int rows = random.nextInt(1, 60);
            for (int row = 0; row < rows; row++) {
                file.append("\ns" + row + ",Dock " + "x".repeat(random.nextInt(9)));
                for (int axis = 0; axis < 2; axis++) {
                    file.append("," + (axis == 0 ? 51 : -3) + ".123456".substring(0, random.nextInt(8)));
                }
                file.append("," + random.nextInt(200));
            }
            assertThat(new Desk(folder).load(file.toString()).accepted())
                    .as("%s", file)
                    .isEqualTo(rows);
        }
    }

    @Test
    void aHistoryNeedsNoLastLineBreakEither() throws IOException {
        desk.register(Sensor.of("a", "bike-dock", "g", 1, 2));
        String rows = IntStream.range(100, 300)
                .mapToObj(n -> "a,1790000" + n + ",12\n")
                .collect(Collectors.joining());
        assertThat(desk.loadHistory("id,time,value\n" + rows + "a,1790001000,1").summary())
                .contains("201 readings");
    }

    @Test
    void aLastCellThatShortensWhatASensorHasNeedsTheOption() throws IOException {
        load("id,lat,lon,town,~a,1,2,Bonnau~");
        assertThat(load("id,lat,lon,town,~a,1,2,Bonn").summary()).contains("cut short", "--allow-replace");
        desk.options = new SensorImport.Options("bike-dock", "g", false, true, SensorImport.Swapped.REFUSE, false);
        assertThat(load("id,lat,lon,town,~a,1,2,Bonn").summary()).contains("1 updated");
    }

    @Test
    void anExpectedCountShowsAFileThatBrokeOffBetweenRows() throws IOException {
        desk.expectedRows = 3L;
        assertThatThrownBy(() -> load("id,lat,lon~a,1,2~b,1,3~")).hasMessageContaining("has 2 rows");
        assertThat(desk.registry.sensors).isEmpty();
        assertThat(load("Docks~id,lat,lon~a,1,2~# old~b,1,3~~c,,~").accepted()).isEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
        `id,lat,lon~a,1,2~#2,1,3~`                    | --comment none      | a #2
        `id,lat,lon~a,1,2~#2,1,3~`                    | --comment '#'       | a
        `name,id,lat,lon~A,a,1,2~#1 Mill St,b,1,3~`   | --comment none      | a b
        `id,lat,lon~a,1,2~#id,lon,lat~b,1,3~`         | --comment '#'       | a b
        id,lat,lon~a,1,2~//b,1,3~                     | --comment //        | a
        id,lat,lon~a,1,2~//b,1,3~                     | --comment none      | a //b
        id,lat,lon,note~a,1,2,pier~b,1,3~             | --allow-ragged-rows | a b
        id,lat,lon~a,1,2~new,to come,not surveyed~b,1,3~ | --allow-ragged-rows | a b
        id,lat,lon,x~a,1.125,2.125,~b,52,4.895,1.250~ | --allow-ragged-rows | a b
        Docks v1.2345 rev 2.001~id,lat,lon~a,1,2~     | --skip-lines 1      | a
        """)
    void theOptionThatAMessageNamesSettlesTheRow(String file, String option, String ids) throws IOException {
        String said;
        try {
            said = new Desk(folder).load(file.replace('~', '\n')).summary();
            assertThat(said).doesNotContain(" 0 refused");
        } catch (BadFile refusal) {
            said = refusal.getMessage();
        }
        assertThat(said).contains(option);

        String[] words = option.replace("'", "").split(" ", -1);
        desk.dialect = new Source.Dialect(
                words[0].equals("--comment") ? List.of(words[1]) : List.of(),
                words[0].equals("--skip-lines") ? 1 : 0,
                words[0].equals("--allow-ragged-rows"));
        load(file);
        assertThat(desk.registry.sensors).containsOnlyKeys(ids.split(" "));
    }

    @Test
    void aFeaturesOwnIdCountsBesideANullUnlessItMayBeARowNumber() throws IOException {
        load("{'features':[" + FEATURE.formatted("'n0'") + "],'metadata':{'total':120,'what':'docking points'}}");
        assertThat(desk.registry.sensors).containsOnlyKeys("n0");

        String numbered = "{'features':[" + FEATURE.formatted("1") + "]}";
        assertThat(load(numbered).summary()).contains("1 refused", "--ignore-column device_id");
        desk.ignored.add("device_id");
        load(numbered);
        assertThat(desk.registry.sensors).containsOnlyKeys("n0", "1");
    }

    private ImportReport load(String table) throws IOException {
        return desk.load(table.replace('~', '\n').replace('\'', '"'));
    }
}

package org.harbinger.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.harbinger.api.Sensor;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each row of a file is taken as it is meant, refused, or skipped by name. In the tables, ~ ends a line and ' is ". */
class EveryRowCountsTest {
    private static final String ROW = "{'id':'a','lat':1,'lon':2}";

    private final Desk desk;

    EveryRowCountsTest(@TempDir Path folder) {
        desk = new Desk(folder);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
        id,lat,lon~a,1,2,~b,1,2,~                                  | a b | 0 | 2 created
        id,lat,lon,~a,1,2~b,1,2~                                   | a b | 0 | 2 created
        id,name,lat,lon,~a,A,1,2~b,B,1,2~c,High St, 14,1,2~        | a b | 1 | more cells
        id,lat,lon~a,48.85,2.35~b,48.9,2.4                         | a b | 0 | 2 created
        id,lat,lon~a,48.8512,2.3511~b,48.8623,2                    | a   | 1 | cut short
        id,lat,lon~a,48.8512,2.3511~b,48.8623,2~                   | a b | 0 | 2 created
        id,lat,lon,name~a,1,2,A~id,lat,lon~b,1,2~c,1~              | a b | 1 | fewer cells
        `#id,lat,lon~a,1,2~#id,lon,lat~b,2,1`                      | a b | 0 | 2 created
        `#,id,lat,lon~1,a,1,2~# done`                              | a   | 0 | Skipped 1 lines that start with #
        `# id,lon,lat~id,lat,lon~a,1,2~  #b,1,2~#id,lon,lat~c,1,2` | a c | 0 | Skipped 3 lines that start with #
        `id,lat,lon~'#7',1,2~'# gone, for now',,`                  | #7  | 0 | the first on line 3
        Docks, as of January 5, 2026~id,lat,lon~a,1,2              | a   | 0 | Skipped 1 lines above the header
        x;48,85;2,35~id,lat,lon~a,1,2                              | a   | 1 | above the header on line 2
        x,POINT (2 1)~id,geom~a,POINT (2 1)                        | a   | 1 | above the header
        {'id':'x','features':[]}~{'id':'a','lat':1,'lon':2}        | a   | 1 | no place
        {'id':'a','lat':1,'lon':2,'features':[]}                   | a   | 0 | 1 created
        {'id':'x','lat':1,'lon':2,'stations':[{'id':'a','lat':1,'lon':2}]} | a | 0 | 1 created
        {'id':'a','lat':1,'lon':2,'sensors':[{'id':'x','lat':1,'lon':2}]}~{'id':'b','lat':1,'lon':2} | a b | 0 | 2 created
        {'data':[{'id':'a','lat':1,'lon':2}]}~{'error':'too many requests'} | a | 1 | no list of records
        {'stations':[{'id':2,'lat':1,'lon':2},{'id':3,'station_id':'2','lat':1,'lon':3}]} | 2 | 1 | id is missing
        """)
    void aFileGivesTheseSensors(String file, String ids, int refused, String said) throws IOException {
        ImportReport report = load(file);
        assertThat(desk.registry.sensors).as(report.summary()).containsOnlyKeys(ids.split(" "));
        assertThat(report.refused()).as(report.summary()).isEqualTo(refused);
        assertThat(report.summary()).contains(said);
    }

    @Test
    void aLastCellThatIsShorterThanInAnyOfManyRowsIsCutShort() throws IOException {
        String rows = IntStream.range(10, 40)
                .mapToObj(n -> "s" + n + ",1,2," + n + "~")
                .collect(Collectors.joining());
        assertThat(load("id,lat,lon,capacity~" + rows + "z,1,2,3").summary()).contains("30 created", "cut short");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
        id,lat,lon~                                     | no rows
        id,lat,lon~#7,1,2                               | in quotes
        {'features':[]}                                 | no rows
        id,lat (rad),lon (rad)~a,0.8,0.1                | degrees
        id,lat,lon (°O)~a,48,2                          | hemisphere
        """)
    void aFileThatYieldsNothingSureFails(String file, String cause) {
        assertThatThrownBy(() -> load(file)).isInstanceOf(BadFile.class).hasMessageContaining(cause);
    }

    @Test
    void aFiltersValueThatNoRowHasFails() {
        desk.where.put("town", Set.of("Köln", "Bonn"));
        assertThatThrownBy(() -> load("id,lat,lon,town~a,1,2,Bonn~b,1,2,Koeln"))
                .hasMessageContaining("town=Köln matches no row");
        assertThat(desk.registry.sensors).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        id,lat (south),lon (degrees west)~a,37.5,122.5       | -37.5 | -122.5
        id,lat (ºS),lon (degW)~a,37.5,122.5                  | -37.5 | -122.5
        id,lat (N/S),lon (west negative)~a,-37.5,122.5       | -37.5 | 122.5
        id,lat (+N/-S),lon (+W/-E)~a,-37.5,122.5             | -37.5 | -122.5
        id,lat (WGS 84),lon (°W)~a,37.5,122.5 E              | 37.5  | 122.5
        id,lat,lat_dir,lon,E/W~a,37.5,S,122.5,west           | -37.5 | -122.5
        """)
    void aHemisphereCountsWhereverItIsStated(String file, double lat, double lon) throws IOException {
        load(file);
        assertThat(desk.sensor("a")).extracting(Sensor::lat, Sensor::lon).containsExactly(lat, lon);
    }

    @Test
    void aSignBesideAHemisphereIsRefused() throws IOException {
        assertThat(load("id,lat,lon (W)~a,45,-122").summary()).contains("1 refused: lon is negative");
    }

    @Test
    void aFeatureWithNoIdIsRefusedEvenIfItComesFirst() throws IOException {
        String feature = "{'type':'Feature','id':%d,'properties':{%s},'geometry':{'type':'Point','coordinates':[2,1]}}";
        String first = feature.formatted(1, "'name':'Planned'");
        load("{'features':[" + first + "," + feature.formatted(2, "'station_id':1,'name':'Quay'") + "]}");
        assertThat(desk.registry.sensors.values()).map(Sensor::name).containsExactly("Quay");
        load("{'features':[" + feature.formatted(5, "'id':null") + "]}");
        assertThat(desk.registry.sensors).containsOnlyKeys("1", "5");
    }

    @Test
    void aJsonNumberKeepsItsDigits() throws IOException {
        load("{'id':'a','lat':1,'lon':2,'name':1.10,'fee':2.50,'serial':12345678901234567.5,'gains':[0.00000005]}");
        assertThat(desk.sensor("a").name()).isEqualTo("1.10");
        assertThat(desk.sensor("a").attributes())
                .isEqualTo(Map.of("fee", "2.50", "serial", "12345678901234567.5", "gains", "0.00000005"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'properties':{'exceededTransferLimit':true},'features':[%s]}",
                "{'features':[%s],'exceededTransferLimit':true}",
                "{'features':[%s],'numberMatched':70}",
                "{'features':[%s],'links':[{'rel':'next','href':'?page=2'}]}",
                "{'count':1,'next':'?page=2','data':[%s]}",
                "{'meta':{'pagination':{'total':70}},'data':[%s]}"
            })
    void onePageOfManyLoadsOnlyOnRequest(String file) throws IOException {
        assertThatThrownBy(() -> load(file.formatted(ROW))).hasMessageContaining("--allow-partial");
        assertThat(desk.registry.sensors).isEmpty();
        desk.allowPartial = true;
        assertThat(load(file.formatted(ROW)).accepted()).isOne();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'properties':{'exceededTransferLimit':false},'next':null,'features':[%s]}",
                "{'features':[%s],'numberMatched':1,'links':[{'rel':'next'}]}",
                "{'total':2,'next':'?page=2','data':[%s]}~{'total':2,'data':[{'id':'b','lat':1,'lon':2}]}"
            })
    void allOfThePagesLoad(String file) throws IOException {
        assertThat(load(file.formatted(ROW)).refused()).isZero();
        assertThat(desk.registry.sensors).containsKey("a");
    }

    @Test
    void anotherFeedOfTheSameTownDoesNotReplaceTheFirst() throws IOException {
        load(feed("Market", 0));
        Map<String, Sensor> first = Map.copyOf(desk.registry.sensors);
        assertThatThrownBy(() -> load(feed("Harbour", 0.003))).hasMessageContaining("--id-prefix");
        assertThat(desk.registry.sensors).isEqualTo(first);
        assertThat(load(feed("Market", 0.003)).summary()).contains("3 updated");
        assertThat(load(feed("Harbour", 0.003)).summary()).contains("3 updated");
    }

    private static String feed(String name, double northing) {
        return IntStream.range(0, 3)
                .mapToObj(n ->
                        "{'station_id':" + n + ",'name':'" + name + n + "','lon':2,'lat':" + (n + 1 + northing) + "}")
                .collect(Collectors.joining(",", "{'data':{'stations':[", "]}}"));
    }

    private ImportReport load(String table) throws IOException {
        return desk.load(table.replace('~', '\n').replace('\'', '"'));
    }
}

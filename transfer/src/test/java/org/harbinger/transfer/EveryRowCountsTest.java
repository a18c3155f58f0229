package org.harbinger.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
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
    private final Desk desk;

    EveryRowCountsTest(@TempDir Path folder) {
        desk = new Desk(folder);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
        id,lat,lon~,-,-~a,1,2~                                     | a   | 0 | lines of units
        id,lat,lon~a,1,2~Source: the city~                         | a   | 1 | a note or a footer
        Source,https://example.org/docks~id,lat,lon~a,1,2~         | a   | 0 | Skipped 1 lines above
        id,lat,lon~a,1,2,~b,1,2,~                                  | a b | 0 | 2 created
        id,lat,lon,~a,1,2~b,1,2~                                   | a b | 0 | 2 created
        id,name,lat,lon,~a,A,1,2~b,B,1,2~c,High St, 14,1,2~        | a b | 1 | more cells
        id,lat,lon~a,48.85,2.35~b,48.9,2.4                         | a b | 0 | 2 created
        id,lat,lon~a,48.8512,2.3511~b,48.8623,2~                   | a b | 0 | 2 created
        id,lat,lon,name~a,1,2,A~id,lat,lon~b,1,2~c,1~              | a b | 1 | fewer cells
        `#id,lat,lon~a,1,2~#id,lon,lat~b,2,1`                      | a b | 0 | 2 created
        `#,id,lat,lon~1,a,1,2~# done`                              | a   | 0 | Skipped 1 comment lines
        `# id,lon,lat~id,lat,lon~a,1,2~  # b,1,2~#id,lat,lon~c,1,2` | a c | 0 | Skipped 3 comment lines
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
        id,name,lat,lon,n~a,A,48.851,2.351,9~b,48.862,2.362,15,~    | a   | 1 | in the next column
        id,name,lat,lon,n~a,A, 14,48.851,2.351,~b,B, 9,48.862,2.362,~c,C,48.873,2.373,,~ | c | 2 | in the next column
        id,lat,lon,height~a,52,4.895,1.250~b,52.0,4.895,1.250~      | a b | 0 | 2 created
        id,lat,lon,height~a,48.851,2.351,35.125~b,48,2.362,36.125~  | a b | 0 | 2 created
        id,lat,lon~a,1,2~//b,1,2~-- c,1,2~;d,1,2~% e,1,2~           | a   | 4 | commented out
        id,lat,lon~a,1,2~\u00a0#b,1,2~                              | a   | 1 | may be a comment or a row
        `lat,lon,id~1,2,a~#1,3,b~`                                 | a   | 0 | Skipped 1 comment lines
        `name,id,lat,lon~A,a,1,2~#checked 5 May, all 3~##B,b,1,3~#x,'y'z,'~` | a | 0 | Skipped 3 comment lines
        id,lat,lon~a,1,2~new,to come,not surveyed~                  | a   | 1 | words where numbers belong
        id,lat,lon~a,1,2~new,tbd,unknown~sensor,TBC,TBC~b,1,3~      | a b | 2 | is not a number
        id,lat,lon~a,1,2~Nr,Länge,Breite~b,2,1~                     | a   | 2 | below a line of words
        id,lat,lon~a,1,2~id,y,x~b,1,2                               | a   | 2 | below a line of words
        id,lat,lon~a,1,2~Source,City council,Open licence~Updated,2026-12-01,~ | a | 2 | words where numbers belong
        id,lat,lon~a,1,2~Source,City council,Open licence~Updated,2026-12-01,08:00~Docks,1,~ | a | 3 | below a line of words
        id,lat,lon~a,1,2~Nr,Länge,Breite~b,.2,.1~                   | a   | 2 | below a line of words
        id,lat,lon~a,1,2~Source,City council,Open licence~Version,2,2026~ | a | 2 | below a line of words
        id,lat,lon,lat_ref,lon_ref~a,48.8,2.3,48.0,2.0~b,1.5,2.5,1.0,-1.0~ | a | 1 | has a hemisphere
        id,lat,lon~a,48.851,2.351~z,48,81,~b,48.862,2.362,~c,48.873,2.373~d,48.884,2.384~e,48.895,2.395~ | a b c d e | 1 | more cells
        Exported,2026-12-01,08:00~id,lat,lon~a,1,2~                 | a   | 0 | Skipped 1 lines above
        id,lat,lon,name,,~a,1,2,A,,~b,1,3,B~c,1,4,C,,~              | a b c | 0 | 3 created
        id,name,lat,lon,~a,A,1,2,~b,1,3,~c,C,1,4,~d,D,1,5           | a c d | 1 | fewer cells
        id,name,lat,lon,~b,1,3,15~a,A,1,2,20~c,C,1,4,9~             | a c | 1 | fewer cells
        id,lat,lon~a,1,2,~b,1,3~c,1,4~                              | a b c | 0 | 3 created
        id,lat,lon,name~a,1,2,A~b,1,3,,~c,1,4,C~                    | a c | 1 | more cells
        id,lat,lon,lat_index,lon_index~a,1,2,7,8~                   | a   | 0 | 1 created
        id,lat,lon,lat_ref,lon_ref~a,1.5,2.5,1.49,2.51~b,1.5,2.5,1,-1~ | a | 1 | has a hemisphere
        id,geom~a,POINT (2 1)~b,POINT EMPTY~                        | a   | 1 | must be like POINT
        id,lat,lon~a,1,2~NULL,1,3~N/A,1,4~                          | a   | 2 | a missing value
        x 48.851 2.351~y,Point (2 1)~id,lat,lon~a,1,2~              | a   | 2 | above the header
        Period,2026-12-01,2026-12-31~id,lat,lon~a,1,2~              | a   | 0 | Skipped 1 lines above
        `# docks~{'id':'a','lat':1,'lon':2}~ // x~#{'id':'b'}~`     | a   | 0 | Skipped 3 comments
        {'id':'a','lat':1,'lon':2}~\uFEFF{'id':'b','lat':1,'lon':2} | a b | 0 | 2 created
        {'data':[{'id':'a','lat':1,'lon':2}],'old':[{'id':'b','lat':1,'lon':2}]} | a | 0 | Skipped 1 records
        """)
    void aFileGivesTheseSensors(String file, String ids, int refused, String said) throws IOException {
        ImportReport report = load(file);
        assertThat(desk.registry.sensors).as(report.summary()).containsOnlyKeys(ids.split(" "));
        assertThat(report.refused()).as(report.summary()).isEqualTo(refused);
        assertThat(report.summary()).contains(said);
    }

    @Test
    void aShortTextAtTheEndOfManyRowsIsWhole() throws IOException {
        String rows = IntStream.range(10, 40)
                .mapToObj(n -> "s" + n + ",1,2,Station " + n + "~")
                .collect(Collectors.joining());
        assertThat(load("id,lat,lon,name~" + rows + "z,1,2,Quay").summary()).contains("31 created");
        assertThat(load("id,lat,lon,name~y,1,2,Qu\0\0").summary()).contains("cut short");
    }

    @ParameterizedTest
    @ValueSource(strings = {"lon,name~a,1,2,Quay", "lon,capacity~a,1,2,35", "lon,town~a,1,2,Bonn", "lon~a,1,2.0012"})
    void aFileThatBreaksOffInItsLastCellChangesNoSensor(String rest) throws IOException {
        String file = "id,lat," + rest;
        load(file);
        Sensor whole = desk.sensor("a");
        for (int length = file.lastIndexOf(',') + 1; length < file.length(); length++) {
            load(file.substring(0, length));
            assertThat(desk.sensor("a")).as(file.substring(0, length)).isEqualTo(whole);
        }
        assertThat(load(file.substring(0, file.length() - 1) + "~").summary()).contains("1 updated");
    }

    /** The same bytes are the row of "1 Mill St", commented out. So it may be neither skipped nor taken unasked. */
    @ParameterizedTest
    @ValueSource(strings = {"#1 Mill St", "#N/A", "#Quay", " #12A"})
    void aNameInTheFirstColumnMayStartWithAHash(String name) throws IOException {
        String file = "name,id,note,lat,lon~%s,a,'x, y',1,2~Park,b,,1,3~";
        assertThat(load(file.formatted(name)).summary()).contains("1 refused: row starts with #", "line 2, id a");
        assertThat(desk.registry.sensors).containsOnlyKeys("b");

        assertThat(load(file.formatted("# " + name)).refused()).isZero();
        assertThat(desk.registry.sensors).containsOnlyKeys("b");

        assertThat(load(file.formatted("'" + name.strip() + "'")).refused()).isZero();
        assertThat(desk.sensor("a").name()).isEqualTo(name.strip());
    }

    @Test
    void anApostropheKeepsOnlyAFirstCellFromSeemingAComment() throws IOException {
        desk.load("id,lat,lon,name\n'//a,1,2,'// b\n");
        assertThat(desk.sensor("//a").name()).isEqualTo("'// b");
    }

    @ParameterizedTest
    @ValueSource(strings = {"id,lat,lon~NA,1,2~NULL,1,3~", "{'id':'NA','lat':1,'lon':2}~{'id':'NULL','lat':1,'lon':3}"})
    void aWordForAMissingValueIsAnIdOnRequest(String file) throws IOException {
        assertThat(load(file).summary()).contains("2 refused", "--allow-id 'NA'");
        desk.options = new SensorImport.Options(
                "bike-dock", "g", false, false, SensorImport.Swapped.REFUSE, false, null, List.of("NA"), null);
        load(file);
        assertThat(desk.registry.sensors).containsOnlyKeys("NA");
    }

    @Test
    void theHeaderMayFollowManyComments() throws IOException {
        assertThat(load("# a site~".repeat(300) + "id,lat,lon~a,1,2").accepted())
                .isOne();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
        id,name,lat,lon~a,'Market,1,2~b,Quay',1,3~      | a quote runs on
        id,lat,lon,town~a,1,2,'~b,1,3,'~                | a quote runs on
        `id,lat,lon~ # see,'this~b,1,3~ # that'~c,1,4~` | a quote runs on
        `id,lat,lon~a,1,2~#id,lon,lat~c,2,1`            | may be the header
        id,lat,lon (W)~a,51,0.1~b,51,-0.1~              | both signs
        {~'id':'a','lat':1,'lon':2,'sensors':[{'id':'x','lat':1,'lon':2}]}~{'sensors':[]} | series of records
        {'id':'z','sensors':[{'id':'x','lat':1,'lon':2}]}~{'id':'a','lat':1,'lon':2}      | series of records
        `# Page 1 of 3~id,lat,lon~a,1,2`                | --expect-rows
        {'total':2,'data':[{'id':'a','lat':1,'lon':2}]}~{'total':2,'data':[{'id':'a','lat':1,'lon':2}]} | --expect-rows
        {'total':2,'data':[{'id':'a','lat':1,'lon':2}]}~{'total':1,'data':[{'id':'b','lat':1,'lon':2}]} | --expect-rows
        Showing 1 of 1,250~id,lat,lon~a,1,2             | --expect-rows
        id,lat,lon~                                     | no rows
        id,lat,lon~# 7,1,2                              | --comment none
        {'features':[]}                                 | no rows
        id,lat (rad),lon (rad)~a,0.8,0.1                | degrees
        id,lat,lon (°O)~a,48,2                          | hemisphere
        id,lat,lon,north_south~a,51.5,-0.12,South       | part of town
        id,lat,lon,East/West~a,52.5,13.3,West           | part of town
        id,lat,lon,Column1~a,52.5,13.3,West             | part of town
        id,lat,lon,north_south~a,51.5,-0.12,S           | part of town
        id,lat,lon,E/W~a,52.5,13.3,E~b,52.5,13.2,West   | part of town
        id,lat,lon,N/S,E/W~a,41.8,-87.6,S,W             | part of town
        id,lat,lon,,~a,37.5,122.5,S,E                   | part of town
        All longitudes are degrees west~id,lat,lon~a,45.5,122.5 | --positive
        `#,°N,°W~id,lat,lon~a,45.5,122.5`               | --positive
        `id,lat,lon~a,37.5,144.5~# Latitude: south`     | --positive
        `# Longitude: west positive, east negative~id,lat,lon~a,45.5,122.5` | --positive
        `# Longitude: negative east, positive west~id,lat,lon~a,45.5,122.5` | --positive
        `# Longitude: east is negative~id,lat,lon~a,45.5,122.5` | --positive
        `# Longitudes are in degrees west, e.g. 122.6~id,lat,lon~a,45.5,122.5` | --positive
        `# Latitude in degrees south, N/A if unknown~id,lat,lon~a,45.5,122.5` | --positive
        `# East bank docks, in degrees west~id,lat,lon~a,45.5,122.5` | --positive
        `# In degrees west, with no minus sign~id,lat,lon~a,45.5,122.5` | --positive
        id,lat,N/S,lon,district,East/West~a,52.5,N,13.3,Mitte,West | part of town
        id,lat,side,lon,wind~a,52.5,N,13.3,W            | part of town
        id,lat,lon,dir1,dir2~a,33.5,70.5,S,W            | part of town
        id,dir,lat,dir,lon~a,S,33.5,W,70.5              | part of town
        Coordinates: positive north and west~id,lat,lon~a,45.5,122.5 | --positive
        Longitude: +W~id,lat,lon~a,45.5,122.5           | --positive
        Longitude is positive west~id,lat,lon~a,48.8,-2.3 | --positive
        id,lat,lon~,°N,°W~a,45.5,122.5~id,lat,lon~b,45.5,122.6 | only some headers
        """)
    void aFileThatYieldsNothingSureFails(String file, String cause) {
        assertThatThrownBy(() -> load(file)).isInstanceOf(BadFile.class).hasMessageContaining(cause);
    }

    @Test
    void aMarkdownFenceIsNamed() {
        assertThatThrownBy(() -> load("```json~[]~```")).hasMessageContaining("Markdown fence");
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
        id,lat (WGS 84),lon (°W)~a,37.5,122.5 E              | 37.5  | 122.5
        id,lat,lat_dir,lon,E/W~a,37.5,S,122.5,west           | -37.5 | -122.5
        id,lat (surveyed),lon (surveyed)~a,37.5,122.5        | 37.5  | 122.5
        id,lat (U.S. Census),lon (o)~a,37.5,122.5            | 37.5  | 122.5
        id,lat (S),lon (W)~a,-37.5,-122.5                    | -37.5 | -122.5
        id,lat,dir,lon,dir~a,37.5,S,122.5,W                  | -37.5 | -122.5
        id,lon,side1,lat,side2~a,122.5,West,37.5,South       | -37.5 | -122.5
        id,lat,N/S,lon,district~a,52.5,N,13.3,West           | 52.5  | 13.3
        id,lat,lon,size,wind~a,52.5,13.3,S,W                 | 52.5  | 13.3
        South London docks~id,lat,lon~a,37.5,122.5           | 37.5  | 122.5
        Latest list of the West Bank~id,lat,lon~a,37.5,122.5 | 37.5  | 122.5
        Coordinates from the U.S. Census~id,lat,lon~a,37.5,122.5 | 37.5 | 122.5
        First 24/7 docks~id,lat,lon~a,37.5,122.5             | 37.5  | 122.5
        Tested positive in the South West~id,lat,lon~a,37.5,122.5 | 37.5 | 122.5
        id,lat,,lon,~a,37.5,S,122.5,W                        | -37.5 | -122.5
        id,lat,lon,hemisphere,lon_sign~a,37.5,122.5,S,W      | -37.5 | -122.5
        id,lat,lon,hemisphere~a,37.5,122.5,Southern          | -37.5 | 122.5
        id,lat,lon,hemisphere~a,37.5,122.5,W.                | 37.5  | -122.5
        id,lat,lon,ns,direction~a,37.5,122.5,city,W          | 37.5  | 122.5
        id,lat,lon,latest_wind,long_name~a,37.5,122.5,S,West  | 37.5  | 122.5
        id,lat,lon,lon_dir~a,37.5,-122.5,W                   | 37.5  | -122.5
        id,lat,lon~#,°S,°W~a,37.5,122.5                      | -37.5 | -122.5
        lat,lon,id~# [deg N], [deg W]~37.5,122.5,a           | 37.5  | -122.5
        id,lat,N/S,lon,E/W~a,37.5,S,122.5,W                  | -37.5 | -122.5
        id,lat,lon,north_south,E/W~a,51.5,-0.12,North,W      | 51.5  | -0.12
        id,lat,lon,hemisphere~a,37.5,122.5,Southern Hemisphere | -37.5 | 122.5
        In degrees west~id,lat,lon (°W)~a,37.5,122.5         | 37.5  | -122.5
        From the western hemisphere~id,lat,lon (°E)~a,37.5,122.5 | 37.5 | 122.5
        In degrees west~id,lat,lon~a,37.5,-122.5             | 37.5  | -122.5
        Each dock’s latitude in degrees~id,lat,lon~a,37.5,122.5 | 37.5 | 122.5
        id,lat,lon~,°S,degrees_west~a,37.5,122.5             | -37.5 | -122.5
        """)
    void aHemisphereCountsWhereverItIsStated(String file, double lat, double lon) throws IOException {
        load(file);
        assertThat(desk.sensor("a")).extracting(Sensor::lat, Sensor::lon).containsExactly(lat, lon);
    }

    @ParameterizedTest
    @ValueSource(strings = {"hemisphere~a,33.8,151.2,Sud", "E/O~a,48.4,4.5,O", "est_ouest~a,48.4,4.5,Ouest"})
    void aSideInAnotherLanguageIsNotPassedOver(String rest) throws IOException {
        assertThatThrownBy(() -> load("id,lat,lon," + rest)).hasMessageContaining("may hold a hemisphere");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        id,lat (+N/-S),lon (+W/-E)~a,-37.5,122.5                           | NW | -37.5 | -122.5
        id,lat (ZB),lon (W) (e.g. 1.5)~a,37.5,122.5                        | SW | -37.5 | -122.5
        id,lat (south - decimal),lon (east negative)~a,37.5,-122.5         | SW | -37.5 | 122.5
        id,lat,lon (positive east negative west)~a,37.5,122.5              | NE | 37.5  | 122.5
        id,lat,height,lon,facing~a,52.5,30,13.3,W                          | NE | 52.5  | 13.3
        id,lat,lon,north_south~a,51.5,-0.12,South                          | NE | 51.5  | -0.12
        Longitude in degrees east (negative west)~id,lat,lon~a,37.5,122.5  | NE | 37.5  | 122.5
        Latitude south negative, east positive~id,lat,lon~a,37.5,122.5     | NE | 37.5  | 122.5
        Longitude: west or east~id,lat,lon~a,37.5,122.5                    | NE | 37.5  | 122.5
        South West docks out to 5°W~id,lat,lon~a,37.5,122.5                | NE | 37.5  | 122.5
        west positive, east negative~id,lat,lon~a,45.5,122.5               | NW | 45.5  | -122.5
        positive north and west~id,lat,lon~a,45.5,122.5                    | NW | 45.5  | -122.5
        In degW~id,lat,lon~a,45.5,122.5                                    | NW | 45.5  | -122.5
        In ºS~id,lat,lon~a,45.5,122.5                                      | SE | -45.5 | 122.5
        id,lat,lon (-W)~a,45.5,122.5                                       | NE | 45.5  | 122.5
        id,lat,lon (-E)~a,45.5,122.5                                       | NW | 45.5  | -122.5
        All longitudes are degrees west~id,lat,lon~a,45.5,122.5            | NW | 45.5  | -122.5
        """)
    void aHemisphereInDoubtNeedsTheOption(String file, String positive, double lat, double lon) throws IOException {
        assertThatThrownBy(() -> load(file)).hasMessageContaining("--positive");
        desk.options = new SensorImport.Options(
                "bike-dock", "g", false, false, SensorImport.Swapped.REFUSE, false, null, List.of(), positive);
        load(file);
        assertThat(desk.sensor("a")).extracting(Sensor::lat, Sensor::lon).containsExactly(lat, lon);
    }

    @Test
    void aColumnOfHemispheresCanBeNamed() throws IOException {
        String file = "id,lat,lon,N/S~a,33.8,151.2,S~b,1,2,N~";
        assertThatThrownBy(() -> load(file)).hasMessageContaining("--column lat_hemisphere=");
        desk.columns.put(Column.LAT_HEMISPHERE, "N/S");
        load(file);
        assertThat(desk.registry.sensors.values()).map(Sensor::lat).containsExactly(-33.8, 1.0);
    }

    @Test
    void aSignThatContradictsItsHemisphereIsRefused() throws IOException {
        assertThat(load("id,lat,lon,lon_dir~a,45,-122,E").summary()).contains("1 refused: lon is negative");
    }

    @Test
    void aFeatureWithNoIdIsRefusedEvenIfItComesFirst() throws IOException {
        String feature = "{'type':'Feature','id':%d,'properties':{%s},'geometry':{'type':'Point','coordinates':[2,1]}}";
        String first = feature.formatted(1, "'name':'Planned'");
        load("{'features':[" + first + "," + feature.formatted(2, "'station_id':1,'name':'Quay'") + "]}");
        assertThat(desk.registry.sensors.values()).map(Sensor::name).containsExactly("Quay");
        load("{'features':[" + feature.formatted(5, "'id':null") + "]}");
        assertThat(desk.registry.sensors).containsOnlyKeys("1", "5");
        assertThat(load("{'features':[" + feature.formatted(1, "'station_id':null,'name':'Planned'") + "]}")
                        .refused())
                .isOne();
        assertThat(desk.sensor("1").name()).isEqualTo("Quay");
    }

    @Test
    void aJsonNumberKeepsItsDigits() throws IOException {
        load("{'id':'a','lat':1,'lon':2,'name':1.10,'fee':2.50,'serial':12345678901234567.5,'gains':[0.00000005]}");
        assertThat(desk.sensor("a").name()).isEqualTo("1.10");
        assertThat(desk.sensor("a").attributes())
                .isEqualTo(Map.of("fee", "2.50", "serial", "12345678901234567.5", "gains", "0.00000005"));
        load("{'id':'b','lat':1,'lon':2,'k':[{'gain':0.00000005}]}");
        assertThat(desk.sensor("b").attributes()).containsValue("{\"gain\":0.00000005}");
        load("id,lat,lon,attributes~c,1,2,'{''k'':0.0005}'");
        assertThat(desk.sensor("c").attributes()).containsValue("0.0005");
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

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        id,lat,lon,capacity~1,1,2,20~2,2,2,20~ | id,lat,lon,capacity~1,1.003,2,9~2,2.003,2,9~
        id,lat,lon,name~1,1,2,A~2,2,2,B~       | id,lat,lon,name~1,1.003,2,X~7,3,2,Y~8,4,2,Z~
        """)
    void norDoesOneWithoutNamesOrWithOneIdInCommon(String first, String second) throws IOException {
        load(first);
        assertThatThrownBy(() -> load(second)).hasMessageContaining("--id-prefix");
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

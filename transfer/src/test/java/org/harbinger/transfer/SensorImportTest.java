package org.harbinger.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.harbinger.api.Sensor;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class SensorImportTest {
    private static final Sensor CAFE = new Sensor("7", "bike-dock", "g", 48.8566, 2.3522, "Café", 1200, 30, false);

    private final Desk desk;

    SensorImportTest(@TempDir Path folder) {
        desk = new Desk(folder);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "\"id\";\"name\";\"lat\";\"lon\";\"capacity\"\n\"7\";\"Café\";\"48.8566\";\"2.3522\";\"1200\"",
                "id,name,lat,lon,capacity\n7,Café,48.8566,2.3522,1200",
                "\uFEFFsep=;\r\nStation ID;Name;Longitude (deg);Latitude;Capacity\r\n\r\n7; Café ;2,3522;48,8566;1.200\r\n;;;;\r\n",
                "Docks, by id\n\nid\tname\tlat\tlng\tcapacity\t\r=\"7\"\tCafé\t48.8566° N\t2.3522E\t1,200",
                "id,note,name,lat,lon,capacity\n7,\"two\nlines\",Café,\"48,8566\",2.3522,1200.0\nid,note,name,lat,lon,capacity",
                "{\"data\":{\"stations\":[{\"station_id\":7,\"name\":\"Café\",\"lat\":\"48.8566\",\"lon\":2.3522,\"capacity\":1200}]}}",
                "{\"data\":{\"stations\":[\n{\"station_id\":\"7\",\"name\":[{\"text\":\"Café\",\"language\":\"fr\"}],"
                        + "\"lat\":48.8566,\"lon\":2.3522,\"capacity\":1.2e3}\n]},\"version\":\"3.0\"}",
                "{\"features\":[{\"type\":\"Feature\",\"id\":0,\"geometry\":{\"type\":\"Point\",\"coordinates\":[2.3522,48.8566,35]},"
                        + "\"properties\":{\"id\":7.0,\"name\":\"Café\",\"capacity\":1200}}]}",
                "id,name,geom,capacity\n7,Café,POINT (2.3522 48.8566),1200",
                "id, name, geom, capacity\n7, Café, Point (2.3522 48.8566), 1200",
                "id,station_id,name,WKT,capacity\n7,7,Café,SRID=4326;Point Z(2.3522 48.8566 35),1200",
                "id,lat,lon\nname,lon,lat,capacity,station_id\nCafé,2.3522,48.8566,1200,7",
                "{\"station\":{\"id\":7,\"name\":\"Café\"},\"position\":{\"lat\":48.8566,\"lng\":2.3522},\"capacity\":1200}",
                "{\"data\":{\"id\":7},\"name\":\"Café\",\"capacity\":1200,\"owner\":{\"id\":3},"
                        + "\"location\":{\"type\":\"Point\",\"coordinates\":[2.3522,48.8566]}}",
                "[{\"id\":7,\"name\":\"Café\",\"lat\":48.8566,\"lon\":2.3522,\"capacity\":1200}]",
                "\n{\"id\":7,\"name\":\"Café\",\"lat\":48.8566,\"lon\":2.3522,\"capacity\":1200,\"other\":[]}\r\n\r\n"
            })
    void everySpellingGivesTheSameSensor(String file) throws IOException {
        assertThat(desk.load(file).refused()).isZero();
        assertThat(desk.registry.sensors.values())
                .map(sensor -> sensor.withAttributes(Map.of()))
                .containsExactly(CAFE);
    }

    @Test
    void anEncodingIsMarkedOrNamedButNeverGuessed() throws IOException {
        String file = "id,name,lat,lon,capacity\n7,Café,48.8566,2.3522,1200";
        Charset windows = Charset.forName("windows-1252");
        assertThatThrownBy(() -> desk.load(file.getBytes(windows))).hasMessageContaining("--encoding windows-1252");
        desk.encoding = windows;
        desk.load(file.getBytes(windows));
        assertThat(desk.load(("\uFEFF" + file).getBytes(StandardCharsets.UTF_16LE))
                        .summary())
                .contains("1 unchanged");
        assertThat(desk.registry.sensors.values()).containsExactly(CAFE);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        id,x,y~a,1,2                             | --column lat=NAME
        site_id,device_id,lat,lon~a,b,1,2        | --id-column
        id,station_id,lat,lon~1,b,1,2            | --id-column
        {"owner":{"id":3},"lat":1,"lon":2}       | [owner.id, lat, lon]
        id,lat,lat,lon~a,1,2,3                   | could be the lat
        id,lat,lon~a,1,2~"b,1,2~c,1,2            | never closed
        [{"id":1,"lat":1,"lon":2},~{"id":2,      | line 2: the JSON is damaged
        {"data":{"en":{"feeds":[]}}}             | station_information
        {"features":[],"crs":{"name":"EPSG:3857"}} | WGS 84
        ~                                        | empty
        """)
    void anAmbiguousOrDamagedFileNamesItsCauseAndChangesNothing(String file, String cause) {
        assertThatThrownBy(() -> desk.load(file.replace('~', '\n')))
                .isInstanceOf(BadFile.class)
                .hasMessageContaining(cause);
        assertThat(desk.registry.sensors).isEmpty();
    }

    @Test
    void damageAfterManyBatchesChangesNothing() {
        assertThatThrownBy(() -> desk.load(rows(25_000) + "\"x,1,2")).isInstanceOf(BadFile.class);
        assertThat(desk.registry.sensors).isEmpty();
    }

    @Test
    void aRowHasALimit() {
        assertThatThrownBy(() -> desk.load("[{\"id\":\"" + "x".repeat(Text.MAX_ROW_CHARS + 100_000) + "\"}]"))
                .hasMessageContaining("characters long");
    }

    @Test
    void aGbfsStationGoesByItsStationIdAndAValetHasNoLimit() throws IOException {
        desk.load("""
                {"data":{"stations":[{"_id":"5f3a","station_id":"7","lat":1,"lon":2,"capacity":20,"is_valet_station":true},
                {"station_id":"8","lat":1,"lon":2,"capacity":20,"is_valet_station":false}]}}""");
        assertThat(desk.sensor("7").capacity()).isZero();
        assertThat(desk.sensor("8").capacity()).isEqualTo(20);
    }

    @Test
    void aPublishersOwnFieldsDoNotHideTheStandardOnes() throws IOException {
        desk.load("""
                {"data":{"stations":[{"station_id":"7","_site_id":"x","name":"Quay","_name":"QUAY",
                "lat":1,"lon":2,"capacity":20,"_capacity":{"bikes":15}}]}}""");
        assertThat(desk.sensor("7"))
                .isEqualTo(new Sensor("7", "bike-dock", "g", 1, 2, "Quay", 20, 30, false)
                        .withAttributes(Map.of("_site_id", "x", "_name", "QUAY", "_capacity.bikes", "15")));
    }

    @Test
    void aSecondFeedWithTheSameIdsDoesNotReplaceTheFirst() throws IOException {
        desk.load(feed(51.5, 51.6, 51.7));
        assertThatThrownBy(() -> desk.load(feed(48.8, 48.9)))
                .isInstanceOf(BadFile.class)
                .hasMessageContaining("--id-prefix");
        assertThat(desk.load(feed(51.5, 51.601, 51.9)).summary())
                .contains("1 updated, 1 unchanged, 1 refused", "--allow-replace");

        desk.idPrefix = "paris:";
        desk.load(feed(48.8, 48.9));
        assertThat(desk.registry.sensors).containsOnlyKeys("0", "1", "2", "paris:0", "paris:1");

        desk.options = new SensorImport.Options("bike-dock", "g", false, true, SensorImport.Swapped.REFUSE, false);
        assertThat(desk.load(feed(45.7, 45.8)).summary()).contains("2 updated");
    }

    @ParameterizedTest
    @EnumSource
    void noFormatReplacesAnotherTownsSensors(Export.Format format, @TempDir Path folder) throws IOException {
        Desk other = new Desk(folder);
        other.register(Sensor.of("9001", "bike-dock", "g", 12, 30), Sensor.of("new", "bike-dock", "g", 12, 30));
        for (Sensor ours :
                List.of(Sensor.of("9001", "bike-dock", "g", 9, 30), Sensor.of("9001", "parking-bay", "g", 12, 30))) {
            desk.register(ours);
            assertThatThrownBy(() -> desk.load(other.export(format)))
                    .hasMessageContainingAll("9001", "--id-prefix", "--allow-replace");
            assertThat(desk.registry.sensors.values()).containsExactly(ours);
        }
    }

    @Test
    void anIdThatIsTakenIsRefusedHoweverLateInTheFile() throws IOException {
        Sensor ours = Sensor.of("s10500", "bike-dock", "g", 9, 30);
        desk.register(ours);
        assertThat(desk.load(rows(11_000)).summary()).contains("10,999 created", "line 10502, id s10500");
        assertThat(desk.sensor("s10500")).isEqualTo(ours);
    }

    @Test
    void aNestedIdCanBeNamedAndRowsChosen() throws IOException {
        desk.columns.put(Column.ID, "owner.id");
        desk.where.put("town", Set.of("a"));
        String row = "{\"owner\":{\"id\":%d},\"town\":\"%s\",\"lat\":1,\"lon\":2}\n";
        assertThat(desk.load(row.formatted(3, "a") + row.formatted(4, "b")).summary())
                .contains("Columns: id from owner.id, lat, lon.", "left out 1 rows");
        assertThat(desk.registry.sensors).containsOnlyKeys("3");
    }

    private static String feed(double... lats) {
        return IntStream.range(0, lats.length)
                .mapToObj(n -> "{\"station_id\":\"" + n + "\",\"lat\":" + lats[n] + ",\"lon\":2}")
                .collect(Collectors.joining(",", "{\"data\":{\"stations\":[", "]}}"));
    }

    @Test
    void aThresholdWithADecimalCommaIsNamed() throws IOException {
        assertThat(desk.load("id;lat;lon;warning_m;river\na;50,93877;6,96;1,80;Rhein, Köln")
                        .summary())
                .contains("Warning: warning_m has numbers with a comma");
    }

    @Test
    void otherColumnsAreKeptOrNamedInTheSummary() throws IOException {
        assertThat(desk.load("id,lat,lon,Step free,zone,story,\na,1,2,yes,A," + "x".repeat(300) + ",9")
                        .summary())
                .contains("Kept as attributes: ", "Step free", "story in 1 rows, an unnamed column in 1 rows");
        assertThat(desk.sensor("a").attributes()).isEqualTo(Map.of("Step free", "yes", "zone", "A"));

        desk.options = new SensorImport.Options(
                "bike-dock", "g", false, false, SensorImport.Swapped.REFUSE, false, List.of("zone", "fee"));
        assertThat(desk.load("id,lat,lon,zone,fee,colour\na,1,2,,2.50,red").summary())
                .contains("Not kept: colour.");
        assertThat(desk.sensor("a").attributes()).isEqualTo(Map.of("Step free", "yes", "fee", "2.50"));
        assertThatThrownBy(() -> desk.load("id,lat,lon,zone\na,1,2,B")).hasMessageContaining("'fee'");
    }

    @Test
    void aDevicesAddressIsNotShownToApps() throws IOException {
        assertThat(desk.load("id,lat,lon,URL\na,1,2,coap://a/x").summary()).contains("Not kept: URL.");
        assertThat(desk.sensor("a").attributes()).isEmpty();
    }

    @Test
    void aRowWithTooManyColumnsKeepsItsShortest() throws IOException {
        String names = IntStream.range(0, 40).mapToObj(n -> ",c" + n).collect(Collectors.joining());
        String cells =
                IntStream.range(0, 40).mapToObj(n -> "," + "x".repeat(n + 1)).collect(Collectors.joining());
        assertThat(desk.load("id,lat,lon" + names + "\na,1,2" + cells).summary())
                .contains("c39 in 1 rows", "c32 in 1 rows");
        assertThat(desk.sensor("a").attributes()).hasSize(32).containsKey("c31");
    }

    @Test
    void aRowThatHoldsAColumnsNameIsNoHeader() throws IOException {
        assertThat(desk.load("id,geom,type\nw1, POINT (9 48),sensor\nw2,,sensor\nw3")
                        .summary())
                .contains("1 created", "1 refused: row has no place", "1 refused: row has fewer cells");
    }

    @Test
    void columnsCanBeMapped() throws IOException {
        desk.columns.putAll(Map.of(Column.ID, "code", Column.LAT, "Y", Column.LON, "X"));
        desk.load("id,X,Y,code\n1,144.963,-37.814,m");
        assertThat(desk.registry.sensors.values())
                .containsExactly(
                        Sensor.of("m", "bike-dock", "g", -37.814, 144.963).withAttributes(Map.of("id", "1")));
    }

    @Test
    void numericIdsKeepTheirDigits() throws IOException {
        desk.load(Stream.of("7", "\"7\"", "\"007\"", "19335882998", "123456789012345678901", "1.5e30")
                .map(id -> "{\"id\":" + id + ",\"lat\":1,\"lon\":2}\n")
                .collect(Collectors.joining()));
        assertThat(desk.load("id,lat,lon\n1.93359E+10,1,2\n007,1,2").summary())
                .contains("rounded by a spreadsheet", "1 unchanged");
        assertThat(desk.load("id,lat,lon\n7.0,1,2\n'8.0,1,2").summary()).contains("gained .0", "1 created");
        assertThat(desk.registry.sensors).containsOnlyKeys("7", "8.0", "007", "19335882998", "123456789012345678901");
    }

    @Test
    void aSharedIdIsReportedAcrossBatches() throws IOException {
        ImportReport report = desk.load(rows(12_000) + "s0,3,4\ns1,1,2\nAa,1,2\nBB,3,4\n");
        assertThat(report.summary())
                .contains("12,002 created", "1 refused", "line 12002, id s0: conflicts with line 2");
        assertThat(desk.sensor("s0").lat()).isEqualTo(1);
    }

    @Test
    void aRerunKeepsALoweredBudgetAndAPause() throws IOException {
        Sensor tended = new Sensor("a", "bike-dock", "g", 1, 2, "Weak battery", 9, 4, true);
        desk.register(tended);
        assertThat(desk.load("id,lat,lon,reads_per_hour\na,1,2,").summary()).contains("1 unchanged");
        assertThat(desk.sensor("a")).isEqualTo(tended);
    }

    @Test
    void onlyAFileThatHasGatewaysTakesOneAway() throws IOException {
        desk.register(new Sensor("a", "bike-dock", "g", 1, 2, "Weir", 0, 0, false));
        desk.options = new SensorImport.Options("bike-dock", null, false, false, SensorImport.Swapped.REFUSE, false);

        desk.load("id,lat,lon,name,reads_per_hour\na,1,2,Upper weir,0\nnew,1,2,,0\n");
        assertThat(desk.sensor("a").gateway()).isEqualTo("g");
        assertThat(desk.sensor("a").name()).isEqualTo("Upper weir");
        assertThat(desk.sensor("new").gateway()).isEmpty();

        desk.load("id,lat,lon,gateway,reads_per_hour\na,1,2,,0\n");
        assertThat(desk.sensor("a").gateway()).isEmpty();
    }

    @Test
    void aRerunFinishesAnInterruptedImport() throws IOException {
        desk.registry.writesLeft = 1;
        assertThatThrownBy(() -> desk.load(rows(20_000))).hasMessageContaining("no leader");
        desk.registry.writesLeft = 2;
        assertThat(desk.load(rows(20_000)).summary()).contains("10,000 created, 0 updated, 10,000 unchanged");
        assertThat(desk.registry.expected.get("bike-dock").sensors()).isEqualTo(20_000);
    }

    @Test
    void aDryRunChangesNothing() throws IOException {
        desk.options = new SensorImport.Options("bike-dock", "g", false, false, SensorImport.Swapped.REFUSE, true);
        assertThat(desk.load(rows(10_000)).summary()).contains("10,000 created");
        assertThat(desk.registry.expected).isEmpty();
        assertThat(desk.registry.sensors).isEmpty();
    }

    @Test
    void anUnknownPlaceNeverBecomesZero() throws IOException {
        ImportReport report =
                desk.load("id,lat,lon\na,0,0\nb,,\nc,5\nd,n/a,5\ne,51.4769,0\nf,48,85,2,35\ng,144.963,-37.814");
        assertThat(report.summary())
                .contains("2 refused: row has no place", "fewer cells", "is at 0,0", "more cells", "look swapped");
        desk.load("{\"id\":\"h\",\"lat\":null,\"lon\":3}\n{\"type\":\"Feature\",\"id\":\"i\",\"geometry\":null}");
        assertThat(desk.registry.sensors).containsOnlyKeys("e");
    }

    @Test
    void aSwappedRowThatStaysInRangeIsRefusedUntilTheOperatorDecides() throws IOException {
        String file = "id,lat,lon\nodd,2.35,48.86\nfar,-37.8,14.9\n"
                + IntStream.range(0, 20)
                        .mapToObj(i -> "p" + i + ",48.8" + i + ",2.3\n")
                        .collect(Collectors.joining());
        assertThat(desk.load(file).summary())
                .contains("line 2, id odd", "--fix-swapped")
                .doesNotContain("id far");
        assertThat(desk.registry.sensors).hasSize(21).doesNotContainKey("odd");
        desk.options = new SensorImport.Options("bike-dock", "g", false, false, SensorImport.Swapped.KEEP, false);
        assertThat(desk.load(file).summary()).contains("1 created", "taken as written");
        desk.options = new SensorImport.Options(null, null, false, false, SensorImport.Swapped.REFUSE, false);
        for (Export.Format format : Export.Format.values()) {
            assertThat(desk.load(desk.export(format)).summary()).contains("22 unchanged");
        }
        desk.options = new SensorImport.Options("bike-dock", "g", false, true, SensorImport.Swapped.EXCHANGE, false);
        assertThat(desk.load(file).summary()).contains("1 updated, 21 unchanged");
        assertThat(desk.sensor("odd")).isEqualTo(Sensor.of("odd", "bike-dock", "g", 48.86, 2.35));
    }

    @Test
    void aDamagedLineDoesNotStopTheOthers() throws IOException {
        assertThat(desk.load("{\"id\":1,\"la\n{\"id\":2,\"lat\":1,\"lon\":2}\n[]")
                        .summary())
                .contains("1 created", "not valid JSON\n    line 1", "not a JSON object\n    line 3");
    }

    @Test
    void manyRefusalsFitOnAScreenAndAreAllListed() throws IOException {
        ImportReport report = desk.load("id,lat,lon,gateway\n" + "=x\33[0m,,\n".repeat(5000) + "a,1,2,unknown");
        assertThat(report.summary())
                .contains("5,000 refused", "line 5002, id a")
                .doesNotContain("\33")
                .hasLineCount(9);
        assertThat(desk.refused.toString()).hasLineCount(5002).doesNotContain(",=x");
    }

    private static String rows(int count) {
        return "id,lat,lon\n"
                + IntStream.range(0, count).mapToObj(i -> "s" + i + ",1,2\n").collect(Collectors.joining());
    }
}

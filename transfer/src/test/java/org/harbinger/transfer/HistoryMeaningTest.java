package org.harbinger.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.harbinger.api.Sensor;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A history is learnt as it is meant, or refused with advice that works. In the tables, ~ ends a line and T is a time. */
class HistoryMeaningTest {
    private static final String TIME = "2026-07-01T08:00:00Z";

    private final Path folder;

    HistoryMeaningTest(@TempDir Path folder) {
        this.folder = folder;
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
        id,station_id,time,value~1,air,T,8                     | --id-column | id=station_id        | air,T,8
        id,gauge,time,value~1,air,T,8~2,river,T,2~3,1,T,0      | count the rows | id=gauge          | air,T,8~river,T,2~1,T,0
        id,time,pm1.0,pm2.5,pm10.0~air,T,3,9,60                | pm10.0      | value=pm10.0         | air,T,60
        id,parameter,value,datetime~air,pm1,3,T~air,pm25,8,T   | --where 'parameter=pm1' | where parameter=pm25 | air,T,8
        id,time,value,Value Type~air,T,8,P2~1,T,91,humidity    | --where     | where value_type=P2  | air,T,8
        id,time,value,unit~air,T,91,%                          | reads in ug/m3 | convert %=1       | air,T,91
        id,time,value,unit~river,T,341,cm                      | --convert cm=0.01 | convert cm=0.01 | river,T,3.41
        id,time,Value [feet]~river,T,10                        | --convert feet=0.3048 | convert ft=0.3048 | river,T,3.048
        id,time,value~1,T,5~id,time,value (cm)~river,T,341     | line 4      | convert cm=0.01      | 1,T,5~river,T,3.41
        id,time,value~,UTC,[cm]~river,T,341                    | in cm       | convert cm=0.01      | river,T,3.41
        id,time,value,validity~air,T,80,1~1,T,0,-1             | --where 'validity=1' | where validity=1 | air,T,80
        id,time,value,QC flag~air,T,80,~1,T,0,X                | --where     | where QC flag=       | air,T,80
        id,time,value,is_valid~air,T,0,false                   | bad reading | ignore is_valid      | air,T,0
        {"id":"air","time":"T","value":8,"parameter":{"units":"ppm"}} | ppm  | convert ppm=2+1      | air,T,17
        id,time,zone,value~air,2026-07-01 02:00,CST,8          | America/Chicago | zone America/Chicago | air,T,8
        id,time,value (cm NAP)~river,T,341                     | --convert cm=0.01 | convert cm=0.01 | river,T,3.41
        id,time,value (level in ft above datum)~river,T,10     | --convert ft= | convert ft=0.3048  | river,T,3.048
        id,time,value (AQI)~air,T,50                           | in AQI      | convert AQI=0.5      | air,T,25
        id,time,value (fathoms)~river,T,2                      | may be in fathoms | convert fathoms=2 | river,T,4
        id,time,value (m s-1)~river,T,2                        | m s-1       | convert m s-1=2      | river,T,4
        id,time,value (°F)~air,T,68                            | °F          | convert F=0.5-4      | air,T,30
        id,time,value (F)~air,T,68                             | in F        | convert F=0.5-4      | air,T,30
        id,time,value,level_unit~river,T,341,cm                | in cm       | convert cm=0.01      | river,T,3.41
        id,time,value~,UTC,cm NAP~river,T,341                  | in cm       | convert cm=0.01      | river,T,3.41
        id,time,value (m),unit~river,T,3.41,cm                 | each of     | ignore unit          | river,T,3.41
        {"unit":"cm","data":[{"id":"river","time":"T","value":341}]} | in cm | convert cm=0.01      | river,T,3.41
        id,time,value,offset~air,2026-07-01 08:00,7,0          | may or may not | zone UTC          | air,T,7
        id,time,value,zone~air,2026-07-01 09:00,7,WEST         | may or may not | zone Europe/Lisbon | air,T,7
        id,date,value~air,2026-07-01,7                         | --zone      | zone -08:00          | air,T,7
        id,time,value (0.01 m)~river,T,341                     | in 0.01 m   | convert 0.01 m=0.01  | river,T,3.41
        id,time,value (m x 100)~river,T,341                    | m x 100     | convert m x 100=0.01 | river,T,3.41
        id,time,value,unité~river,T,341,cm                     | in cm       | convert cm=0.01      | river,T,3.41
        id,time,value,parameter~river,T,341,Water level (cm)   | in cm       | convert cm=0.01      | river,T,3.41
        id,time,value~,,Avg~,,dm~river,T,34                    | in dm       | convert dm=0.1       | river,T,3.4
        id,time,value (cm)~,,m~river,T,341                     | cm m        | convert cm m=0.01    | river,T,3.41
        `# All values in cm.~id,time,value~river,T,341`        | --convert 0.01 | convert 0.01      | river,T,3.41
        LEVELS IN CM~id,time,value~river,T,341                 | line 1      | convert 0.01         | river,T,3.41
        Units,cm~id,time,value~river,T,341                     | line 1      | convert 0.01         | river,T,3.41
        {"data":[{"id":"river","time":"T","value":341}],"units":{"value":"cm"}} | in cm | convert cm=0.01 | river,T,3.41
        id,time (CST),value~air,2026-07-01 02:00,8             | America/Chicago | zone America/Chicago | air,T,8
        """)
    void aRefusalChangesNothingAndItsAdviceWorks(String file, String cause, String option, String meant)
            throws IOException {
        Desk desk = desk();
        assertThatThrownBy(() -> desk.loadHistory(text(file)))
                .isInstanceOf(BadFile.class)
                .hasMessageContaining(cause);
        assertThat(desk.registry.models).isEmpty();

        give(desk, option);
        assertLearns(desk, file, meant);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
        id,time,value,battery~air,T,1.5,88~id,time,battery,value~river,T,91,2.5     | air,T,1.5~river,T,2.5
        id,time,value~air,T,1.5~battery,reading,timestamp,sensor,x~91,2.5,T,river,y | air,T,1.5~river,T,2.5
        id,sensor_id,time,value~air,air,T,8                                         | air,T,8
        id,time,value,parameter,unit,qc~air,T,8,pm25,µg/m³,0~river,T,2,level,Metres,1 | air,T,8~river,T,2
        id,time,value,battery_status,unit_id~air,T,8,low,5~1,T,9,ok,6               | air,T,8~1,T,9
        {"sensor":{"id":"air"},"reading":{"taken_at":"T","value":8}}                | air,T,8
        site_no,datetime,tz_cd,value~air,2026-07-01 04:00,EDT,1~1,2026-07-01 03:00,EST,2 | air,T,1~1,T,2
        id,time (UTC),value~air,2026-07-01 08:00,1                                  | air,T,1
        id,time,value (hourly mean),business_unit~air,T,8,North                     | air,T,8
        id,time,value (m above datum),battery,battery_unit~river,T,2,90,%           | river,T,2
        id,zone,time,tz,value~air,3,2026-07-01 08:00,UTC,1                          | air,T,1
        id,zone,time,value~air,Asia/Tokyo,2026-07-01 17:00,1                        | air,T,1
        {"id":"air","time":"T","value":8,"data":[1,2]}                              | air,T,8
        `# Times as YYYY-MM hh:mm~id,time,value (15-min mean)~river,T,2`   | river,T,2
        id,time,value (mNAP),business_unit~river,T,2,C                              | river,T,2
        id,time,value,type~air,T,8,M                                                | air,T,8
        id,time,value (PM2.5 ug m-3)~air,T,8                                        | air,T,8
        {"data":[{"id":"river","time":"2026-07-01 08:00","value":2}],"timezone":"UTC","unit":"m"} | river,T,2
        id,time (UTC),timezone,value~air,2026-07-01 08:00,America/New_York,1        | air,T,1
        id,time,utc_offset_hours,value~air,2026-07-01 03:00,-5,1                    | air,T,1
        id,time,value~,UTC,m~river,2026-07-01 08:00,2                               | river,T,2
        id,Date,Time,value~air,2026-07-01,10:00,7                                   | air,T,7
        id,date,timestamp,value~air,2026-07-01,T,7                                  | air,T,7
        """)
    void aFileThatSaysWhatItMeansIsReadSo(String file, String meant) throws IOException {
        Desk desk = desk();
        give(desk, "zone Europe/Paris");
        assertLearns(desk, file, meant);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        id,time,value~river,T,341                   | convert cm=0.01    | applies to no row
        id,time,value~river,T,341                   | convert mm=0.001   | [no unit]
        id,time,value,zone~air,2026-07-01 08:00,7,3 | zone Europe/London | --ignore-column 'zone'
        id,time,value,zone~air,2026-07-01 08:00,7,Z | zone Europe/Paris  | --ignore-column 'zone'
        id,time,value,unit~river,T,341,cm~river,2026-07-01T09:00Z,34, | convert cm=0.01 | has no unit
        id,time,value,tz,utc_offset~air,2026-07-01 08:00,7,UTC,-5 | zone UTC | disagree
        id,time,value,tz~air,2026-07-01 08:00,7,5.30 | zone UTC          | is unknown
        id,time,value                               | zone UTC           | no rows
        """)
    void anOptionThatTheFileDoesNotBearOutStopsTheImport(String file, String option, String cause) {
        Desk desk = desk();
        give(desk, option);
        assertThatThrownBy(() -> desk.loadHistory(text(file)))
                .isInstanceOf(BadFile.class)
                .hasMessageContaining(cause);
        assertThat(desk.registry.models).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"cm", "cm_level", "levelcm", "level_cm2026", "level_cm_per_gauge"})
    void aUnitCountsAnywhereInTheValuesName(String name) {
        Desk desk = desk();
        give(desk, "value=" + name);
        assertThatThrownBy(() -> desk.loadHistory(text("id,time," + name + "~river,T,341")))
                .hasMessageContaining("--convert cm=0.01");
    }

    @ParameterizedTest
    @CsvSource({"utc_time, 08:00", "est_time, 10:00", "Date Time GMT-05:00, 03:00", "time_west, 10:00"})
    void soDoesAZoneInTheTimes(String name, String time) throws IOException {
        Desk desk = desk();
        give(desk, "zone Europe/Paris");
        desk.columns.put(Column.TIME, name);
        assertLearns(desk, "id," + name + ",value~air,2026-07-01 " + time + ",8", "air,T,8");
    }

    @Test
    void aConversionMustSayOneThingThatKeepsTheValues() {
        assertThatThrownBy(() -> new Units(List.of("cm=0.01", "centimetres=1"))).hasMessageContaining("two rules");
        assertThatThrownBy(() -> new Units(List.of("cm=0"))).hasMessageContaining("factor of 0");
    }

    @Test
    void aJsonNumberIsNeverGrouped() throws IOException {
        Desk desk = desk();
        desk.historyOptions = new HistoryImport.Options(desk.historyOptions.times(), ',', false, false);
        assertLearns(desk, "{\"id\":\"air\",\"time\":\"T\",\"value\":1.234}", "air,T,1.234");
    }

    @Test
    void theSummaryNamesTheColumnOfZones() throws IOException {
        assertThat(desk().loadHistory(text("id,time,tz,value~air,2026-07-01 08:00,UTC,8"))
                        .summary())
                .contains("Zones of times: from tz.");
    }

    @Test
    void aColumnIsNotTakenForOneThatDiffersInItsDigitsOrItsUnit() {
        for (String asked : List.of("pm10", "temp (F)")) {
            Desk desk = desk();
            give(desk, "value=" + asked);
            assertThatThrownBy(() -> desk.loadHistory(text("id,time,pm1.0,pm10.0,temp (C)~air,T,3,60,5")))
                    .hasMessageContaining("no column is named");
        }
    }

    @Test
    void aSecondSitesOtherQuantityIsNotReadByTheFirstHeader() throws IOException {
        String site = "# a site~site_no,datetime,%1$s,%1$s_cd~15s,20d,14n,10s~%2$s,T,%3$s,P~".replace(',', '\t');
        String first = site.formatted("11_00065", "river", "1.5");
        Desk desk = desk();
        give(desk, "value=11_00065");
        assertThatThrownBy(() -> desk.loadHistory(text(first + site.formatted("22_00060", "1", "310"))))
                .hasMessageContaining("line 6 is another header");
        assertLearns(desk, first, "river,T,1.5");
    }

    @Test
    void aFaultCodeInsideTheRangeIsNoReadingInAnyUnit() throws IOException {
        Desk desk = desk();
        desk.register(new Sensor("dock", "bike-dock", "g", 1, 2, "", 20, 30, false));
        for (String row : List.of(
                "air,T,-1,",
                "air,T,9999,",
                "air,T,false,",
                "river,T,-99,",
                "river,T,-999,cm",
                "dock,T,255,",
                "dock,T,90,")) {
            give(desk, row.endsWith("cm") ? "convert cm=0.01" : "zone UTC");
            assertThat(desk.loadHistory(text("id,time,value,unit~" + row)).refused())
                    .as(row)
                    .isOne();
        }
        assertThat(desk.registry.models).isEmpty();
        assertThat(desk.loadHistory(text("id,time,value~dock,T,23~air,T,-0.25")).accepted())
                .isEqualTo(2);
    }

    @Test
    void ofTwoValuesAtOneTimeNeitherIsLearnt() throws IOException {
        Desk desk = desk();
        assertThat(desk.loadHistory(text("id,time,value,what~air,T,3,a~air,T,8,b"))
                        .summary())
                .contains("2 refused", "--where", "line 2, id air: conflicts with line 3");
        assertThat(desk.registry.models).isEmpty();
    }

    @Test
    void aRowForEachChangeIsTakenForALog() throws IOException {
        Desk desk = desk();
        desk.register(Sensor.of("dock", "bike-dock", "g", 1, 2));
        StringBuilder file = new StringBuilder("id,time,value\n");
        SplittableRandom random = new SplittableRandom(1);
        long seconds = Instant.parse(TIME).getEpochSecond();
        for (int change = 0; change < 200; change++) {
            seconds += random.nextInt(60, 7200);
            file.append("dock," + seconds + "," + change % 2 + "\n");
        }
        assertThat(desk.loadHistory(file.toString()).summary()).contains("bike-dock rows are a log of changes");
    }

    @Test
    void theSummaryNamesTheColumns() throws IOException {
        assertThat(desk().loadHistory(text("Sensor,timestamp,value,battery~air,T,8,90"))
                        .summary())
                .contains("Columns: id from Sensor, time from timestamp, value.", "Other columns: battery.");
    }

    @Test
    void aGzippedFileLoadsUnlessItIsCutShort() throws IOException {
        ByteArrayOutputStream packed = new ByteArrayOutputStream();
        try (OutputStream out = new GZIPOutputStream(packed)) {
            out.write(text("\uFEFFid,time,value~air,T,8").getBytes(StandardCharsets.UTF_8));
        }
        Desk desk = desk();
        for (int length = 3; length < packed.size(); length++) {
            byte[] cut = Arrays.copyOf(packed.toByteArray(), length);
            assertThatThrownBy(() -> desk.loadHistory(cut)).hasMessageContaining("cut short");
        }
        desk.loadHistory(packed.toByteArray());
        assertThat(desk.registry.models).containsOnlyKeys("air");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
        2026-07-01 08:00 EST          |                              | 2026-07-01T13:00:00Z
        2026-07-01 08:00 EST          | yyyy-MM-dd HH:mm z           | 2026-07-01T13:00:00Z
        2026-07-01 08:00 BST          | yyyy-MM-dd HH:mm zzz         | 2026-07-01T07:00:00Z
        2026-07-01 08:00 PDT          | yyyy-MM-dd HH:mm             | 2026-07-01T15:00:00Z
        Wed Jul 1 08:00:00 BST 2026   | EEE MMM d HH:mm:ss z yyyy    | 2026-07-01T07:00:00Z
        7/1/2026 8:00 PM EDT          | M/d/yyyy h:mm a z            | 2026-07-02T00:00:00Z
        2026-07-01 08:00 GMT+2        |                              | 2026-07-01T06:00:00Z
        2026-07-01 08:00 Asia/Tokyo   |                              | 2026-06-30T23:00:00Z
        2026-07-01T08:00+02:00[Europe/Paris] |                       | 2026-07-01T06:00:00Z
        2026-07-01 24:00:00           |                              | 2026-07-01T22:00:00Z
        01.07.2026 24:00              | dd.MM.yyyy kk:mm             | 2026-07-01T22:00:00Z
        2026-7-1 8:24:00              |                              | 2026-07-01T06:24:00Z
        2026-07-01                    |                              | 2026-06-30T22:00:00Z
        20260701                      | yyyyMMdd                     | 2026-06-30T22:00:00Z
        202607010830                  | yyyyMMddHHmm                 | 2026-07-01T06:30:00Z
        """)
    void aTimeIsReadInTheZoneThatItStates(String text, @Nullable String format, Instant meant) {
        assertThat(Instant.ofEpochMilli(inParis(format, text))).isEqualTo(meant);
    }

    @Test
    void anHourThatMayBeMorningOrEveningIsNotMidnight() {
        assertThatThrownBy(() -> inParis("yyyy-MM-dd hh:mm", "2026-07-01 08:00"))
                .hasMessageContaining("not a date");
    }

    private static long inParis(@Nullable String format, String text) {
        return new Times(format, ZoneId.of("Europe/Paris"), Desk.NOW_MILLIS)
                .millisOf(new Row(1, Map.of(Column.TIME, text), false, null));
    }

    private void assertLearns(Desk desk, String file, String meant) throws IOException {
        assertThat(desk.loadHistory(text(file)).refused())
                .as("%s", desk.refused)
                .isZero();
        Desk clean = desk();
        clean.loadHistory(text("id,time,value~" + meant));
        assertThat(desk.registry.models).isNotEmpty().usingRecursiveComparison().isEqualTo(clean.registry.models);
    }

    private static void give(Desk desk, String option) {
        String verb = option.split("[ =]", 2)[0];
        String rest = option.substring(verb.length() + 1);
        Times times = new Times(null, verb.equals("zone") ? ZoneId.of(rest) : null, Desk.NOW_MILLIS);
        Units units = new Units(verb.equals("convert") ? List.of(rest) : List.of());
        desk.historyOptions = new HistoryImport.Options(null, times, units, null, null, false, false);
        switch (verb) {
            case "id" -> desk.columns.put(Column.ID, rest);
            case "value" -> desk.columns.put(Column.VALUE, rest);
            case "ignore" -> desk.ignored.add(rest);
            case "where" ->
                desk.where
                        .computeIfAbsent(rest.split("=", 2)[0], _ -> new HashSet<>())
                        .add(rest.split("=", 2)[1]);
            default -> {}
        }
    }

    private Desk desk() {
        Desk desk = new Desk(folder);
        desk.register(
                Sensor.of("air", "air-monitor", "g", 1, 2),
                Sensor.of("1", "air-monitor", "g", 1, 2),
                Sensor.of("river", "river-gauge", "g", 1, 2));
        return desk;
    }

    private static String text(String table) {
        return table.replace('~', '\n').replaceAll("\\bT\\b", TIME);
    }

    @Test
    void aRemarkInTheKindsUnitDoesNotHideTheValuesOwn() throws IOException {
        Desk desk = desk();
        String file = text("# Levels in cm~# Gauge zero (m): 80.1~id,time,value~river,T,152");
        assertThatThrownBy(() -> desk.loadHistory(file)).isInstanceOf(BadFile.class);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        river | Gauge zero in m, levels in cm
        river | Stage in Ft. Source: the survey
        river | Gage height, Ft Above Datum
        river | Unit: foot NAVD88
        river | UNITS: CM
        river | Stage (in)
        river | Levels in 0.01 m
        river | Levels in 0.1 mm
        air   | PM2.5 mg/m3
        air   | All values are in ppb
        air   | Units: mg m-3
        air   | CO (mg·m⁻³)
        air   | In milligrams per cubic metre
        air   | Unit of measure: ppb
        air   | NO2 in ppb
        air   | NO2 (ppbv)
        air   | CO [ppmV]
        air   | O3 in parts per billion
        air   | NO2 (nmol/mol)
        air   | Values in degrees F
        air   | Values in "%"
        river | unit: 'cm'
        river | Level/cm
        river | Stage (ft-NAVD88)
        river | Level [cm+NAP]
        river | UOM: FT
        river | Einheit: CM
        river | Units: in
        river | Levels in in.
        river | GAGE HEIGHT (IN)
        river | Pegel in Zentimeter
        river | Niveau en centimètres
        river | Values in cfs
        air   | Values in AQI
        air   | CO in mgm3
        """)
    void aUnitThatOnlyARemarkStatesNeedsAFactor(String id, String remark) throws IOException {
        Desk desk = desk();
        String file = "# " + "From the archive. ".repeat(30) + remark + "~id,time,value~" + id + ",T,8";
        assertThatThrownBy(() -> desk.loadHistory(text(file))).hasMessageContaining("--convert 1");
        give(desk, "convert 0.5");
        assertLearns(desk, file, id + ",T,4");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Temp [K]",
                "Temperatures in kelvin",
                "T/K",
                "air_temperature_K",
                "Air, deg K",
                "Temp (F)",
                "Temp [°C]",
                "Gauge 4711 cm",
                "HEAD (IN)",
                "Gauge at Ft. Collins",
                "Poudre River, Ft Collins",
                "Gauge at the foot bridge",
                "Levels in m, battery in %",
                "Levels in the river (in spring), in (m)",
                "Accuracy 0.01 m, at 12.5 km, zero at 350 cm",
                "Times as DD MM YYYY (c) the city",
                "Levels in \"m\"",
                "Wabash River (IN), levels in m",
                "Readings (c) TfL",
                "All values in",
                "Readings: in, out",
                "At the 'foot' of the hill",
                "Dates as dd/mm/yyyy or yyyy-mm-dd, conductivity in uS/cm, rain in mm/h",
                "From https://example.org/level/ft/in-situ"
            })
    void aCommentWithTheNameOfAUnitNeedsTheHeaderOrTheOptionToSettleIt(String remark) throws IOException {
        Desk desk = desk();
        String file = "# " + remark + "~id,time,value~river,T,2";
        assertThatThrownBy(() -> desk.loadHistory(text(file))).hasMessageContaining("--convert 1");
        assertLearns(desk(), "# " + remark + "~id,time,value (m)~river,T,2", "river,T,2");
        give(desk, "convert 1");
        assertLearns(desk, file, "river,T,2");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Gauges in Bonn, exported 2026-07-02",
                "It's the city's data",
                "Dates as dd/mm/yyyy",
                "Potomac at Washington, D.C.",
                "Exported from the DB at 9 a.m.",
                "(c) 2026 the city"
            })
    void anyOtherCommentStopsNothing(String remark) throws IOException {
        assertLearns(desk(), "# " + remark + "~id,time,value~river,T,2", "river,T,2");
    }

    @Test
    void aFractionOfMolesMayHaveAnExponent() {
        assertThatThrownBy(() -> desk().loadHistory(text("# NO2 in nmol mol-1~id,time,value~air,T,8")))
                .hasMessageContaining("--convert 1");
    }

    @Test
    void aHeaderMaySpellOutItsCubicMetre() throws IOException {
        assertLearns(desk(), "id,time,value (Micrograms/cubic meter (LC))~air,T,8", "air,T,8");
        assertThatThrownBy(() -> desk().loadHistory(text("id,time,value,parameter~air,T,8,CO in mg per m3")))
                .hasMessageContaining("is in mg/m3");
    }

    @ParameterizedTest
    @ValueSource(strings = {"_field", "key", "Messgröße"})
    void twoQuantitiesAreToldApartWhateverTheirColumnIsCalled(String column) throws IOException {
        Desk desk = desk();
        String file = "id,time,value," + column + "\n" + rows(24, 3600, _ -> "3.6,battery")
                + rows(144, 601, _ -> "0.4,level");

        assertThatThrownBy(() -> desk.loadHistory(file)).hasMessageContaining("--where '" + column + "=");
        assertThat(desk.registry.models).isEmpty();

        give(desk, "where " + column + "=level");
        desk.loadHistory(file);
        assertThat(desk.registry.models).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"band", "firmware", "receiver", "key", "field", "daylight"})
    void otherWordsBesideOneQuantityStopNothing(String column) throws IOException {
        Desk desk = desk();
        desk.loadHistory("id,time,value," + column + "\n"
                + rows(1000, 3600, n -> {
                    double level = 2 + Math.sin(n * Math.PI / 12) + (n < 500 ? 0 : 0.1);
                    return level + ","
                            + switch (column) {
                                case "band" -> level > 2.8 ? "high" : level > 1.5 ? "normal" : "low";
                                case "firmware" -> n < 500 ? "v1" : "v2";
                                case "receiver" -> "mast" + n % 2;
                                case "key" -> "row" + n;
                                case "daylight" -> n % 24 < 12 ? "day" : "night";
                                default -> "Long meadow";
                            };
                }));

        assertThat(desk.registry.models).hasSize(1);
    }

    @Test
    void theLastRowsOfTwoFieldsAndTopicsWithASlashAreTwoQuantities() throws IOException {
        Desk desk = desk();
        String fields = "id,time,value,_field\n" + rows(1, 5, _ -> "3.6,battery") + rows(1, 300, _ -> "0.4,level");
        String topics =
                "id,time,value,topic\n" + rows(24, 3600, _ -> "3.6,/battery") + rows(144, 601, _ -> "0.4,/level");

        assertThatThrownBy(() -> desk.loadHistory(fields)).hasMessageContaining("--where '_field=");
        assertThatThrownBy(() -> desk.loadHistory(topics)).hasMessageContaining("--where 'topic=");
    }

    @Test
    void keysTellQuantitiesApartInSingleRowsAndAfterADigit() throws IOException {
        Desk desk = desk();
        String keys = "id,time,value,key\n" + rows(1, 5, _ -> "3.6,battery") + rows(1, 300, _ -> "0.4,level");
        String topics =
                "id,time,value,topic\n" + rows(24, 3600, _ -> "3.6,70b/battery") + rows(144, 601, _ -> "0.4,70b/level");

        assertThatThrownBy(() -> desk.loadHistory(keys)).hasMessageContaining("--where 'key=");
        assertThatThrownBy(() -> desk.loadHistory(topics)).hasMessageContaining("--where 'topic=");
    }

    @ParameterizedTest
    @CsvSource({"key,5700,5601", "_field,1,2", "topic,3319/0/5700,3316/0/5700", "topic,/3319/0/5700,/3316/0/5700"})
    void numbersTellQuantitiesApartUnderAKnownName(String column, String level, String battery) throws IOException {
        Desk desk = desk();
        String file = "id,time,value," + column + "\n" + rows(24, 3600, _ -> "3.6," + battery)
                + rows(144, 601, _ -> "0.4," + level);

        assertThatThrownBy(() -> desk.loadHistory(file)).hasMessageContaining("--where '" + column + "=");
        assertThat(desk.registry.models).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"signal", "measurement", "key"})
    void numbersThatNameNoQuantityStopNothing(String column) throws IOException {
        Desk desk = desk();
        desk.loadHistory("id,time,value," + column + "\n"
                + rows(1000, 3600, n -> {
                    double level = Math.round(20 + 10 * Math.sin(n * Math.PI / 12)) / 10.0;
                    return level + ","
                            + switch (column) {
                                case "signal" -> n % 7 == 0 ? "unknown" : -70 - n * n % 11;
                                case "measurement" -> level;
                                default -> n / 100;
                            };
                }));

        assertThat(desk.registry.models).hasSize(1);
    }

    @Test
    void aChannelsNumberCountsThoughSomeOfItsValuesEqualIt() throws IOException {
        Desk desk = desk();
        String file = "id,time,value,key\n" + rows(144, 600, n -> n * n % 5 + ",1")
                + rows(144, 601, n -> (90 + n % 9) + ",2");

        assertThatThrownBy(() -> desk.loadHistory(file)).hasMessageContaining("--where 'key=");
    }

    private static String rows(int count, int gapSeconds, IntFunction<String> rest) {
        return IntStream.rangeClosed(1, count)
                .mapToObj(n ->
                        "river," + Instant.parse(TIME).minusSeconds((long) n * gapSeconds) + "," + rest.apply(n) + "\n")
                .collect(Collectors.joining());
    }
}

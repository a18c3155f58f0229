package org.harbinger.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.harbinger.api.Sensor;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Each file here is misread, and could as well be a good one that must load. See journal/bug-lookalike-files.md. */
class LookalikeFilesTest {
    private static final String READING = "\nid,time,value\nriver,1790000000,8\n";

    private final Desk desk;

    LookalikeFilesTest(@TempDir Path folder) {
        desk = new Desk(folder);
        desk.register(Sensor.of("river", "river-gauge", "g", 1, 2));
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aFileThatBrokeOffBetweenTwoRowsIsRefused() {
        String whole = docks("capacity", "12");
        assertRefused(whole.substring(0, whole.indexOf("s100")));
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void joinedGzipFilesThatLackTheirLastPartAreRefused() throws IOException {
        ByteArrayOutputStream firstPart = new ByteArrayOutputStream();
        try (OutputStream out = new GZIPOutputStream(firstPart)) {
            out.write(docks("capacity", "12").getBytes(StandardCharsets.UTF_8));
        }
        assertThatThrownBy(() -> desk.load(firstPart.toByteArray())).isInstanceOf(BadFile.class);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aCellThatIsCutToTheLengthOfTheOthersIsRefused() throws IOException {
        assertLastRowRefused(docks("capacity", "24") + "z,1,2,120", "0");
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aCellThatIsCutToAnotherWordOfItsColumnIsRefused() throws IOException {
        assertLastRowRefused(docks("town", "Bonn") + "z,1,2,Bonnau", "au");
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aCellThatIsCutBetweenDoubledQuotesIsRefused() throws IOException {
        assertLastRowRefused(docks("name", "Quay") + "z,1,2,\"Pier\"\"A\"\"\"", "\"A\"\"\"");
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aNameThatStartsLikeAPlainCommentIsTaken() throws IOException {
        desk.load("name,id,lat,lon\n# 1 Mill St,a,1,2\nPark,b,1,3\n");
        assertThat(desk.registry.sensors).containsKey("a");
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void thePagesOfTwoListingsDoNotMakeUpOne() {
        assertRefused(page("'page':1,'has_more':true", "a") + page("'page':2,'has_more':false", "x"));
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void norDoTheirFirstPagesIfTheyAddUpToASharedTotal() {
        assertRefused(page("'total':2", "a") + page("'total':2", "x"));
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aListingFromZeroThatLacksItsFirstPageIsRefused() {
        assertRefused(page("'page':1,'pages':2", "b") + "{\"page\":2,\"pages\":2,\"data\":[]}");
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aTotalSizeThatCountsRecordsIsHeeded() {
        assertRefused(page("'totalSize':4096", "a"));
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void anotherFeedWithTheSameIdsNamesAndGatewayIsRefused() throws IOException {
        String feed = "id,name,lat,lon\n1,Dock 1,%1$s,2.1\n2,Dock 2,%1$s,2.2\n3,Dock 3,%1$s,2.3\n";
        desk.load(feed.formatted("48.850"));
        assertRefused(feed.formatted("48.853"));
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aHemisphereThatOnlyAForeignTitleStatesIsHeeded() {
        assertRefused("Longitudes en degrés ouest\nid,lat,lon\na,45.5,73.6\n");
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aUnitAfterANumberIsHeeded() {
        assertHistoryRefused("# Gauge 4711 cm");
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void anUnknownUnitInARemarkIsHeeded() {
        assertHistoryRefused("# Levels in spans");
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void inchesInCapitalsAfterAnUnknownWordAreHeeded() {
        assertHistoryRefused("# HEAD (IN)");
    }

    private void assertLastRowRefused(String whole, String lost) throws IOException {
        desk.load(whole.substring(0, whole.length() - lost.length()));
        assertThat(desk.registry.sensors).doesNotContainKey("z");
    }

    private void assertRefused(String file) {
        assertThatThrownBy(() -> desk.load(file)).isInstanceOf(BadFile.class);
    }

    private void assertHistoryRefused(String remark) {
        assertThatThrownBy(() -> desk.loadHistory(remark + READING)).isInstanceOf(BadFile.class);
    }

    private static String docks(String lastColumn, String lastCell) {
        return IntStream.range(0, 200)
                .mapToObj(n -> "s" + n + ",1,2," + lastCell + "\n")
                .collect(Collectors.joining("", "id,lat,lon," + lastColumn + "\n", ""));
    }

    private static String page(String envelope, String id) {
        return "{%s,'data':[{'id':'%s','lat':1,'lon':2}]}\n"
                .formatted(envelope, id)
                .replace('\'', '"');
    }
}

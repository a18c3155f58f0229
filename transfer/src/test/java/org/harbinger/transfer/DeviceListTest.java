package org.harbinger.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.URI;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.harbinger.transfer.DeviceList.Declared;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("fast")
class DeviceListTest {
    private final Path file;

    DeviceListTest(@TempDir Path folder) {
        file = folder.resolve("devices.csv");
    }

    @Test
    void aSpreadsheetsFileGivesTheIdsThatAnImportDoes() throws IOException {
        String text = "Station ID;lat;lon;URL\r\n'007;1;2;coap://a/x\r\n d2 ;1;2;http://b\r\n;;;\r\n";
        Desk desk = new Desk(file.resolveSibling(""));
        desk.load(text);

        assertThat(read(text, StandardCharsets.UTF_8))
                .containsOnlyKeys(desk.registry.sensors.keySet())
                .containsEntry("007", URI.create("coap://a/x"));
    }

    @Test
    void devicesThatSendAreFoundByTheNameInTheirMessages() throws IOException {
        Source list = source("id,device\nbikes,a8\ndocks,a8\nweir,\n", StandardCharsets.UTF_8);

        var senders = DeviceList.readSenders(list, Declared.NOTHING, (id, _) -> id);

        assertThat(senders).containsOnlyKeys("a8", "weir");
        assertThat(senders.get("a8")).containsExactlyInAnyOrder("bikes", "docks");
    }

    @Test
    void anImportOfTheListShowsNoLoginToApps() throws IOException {
        Desk desk = new Desk(file.resolveSibling(""));

        desk.load("id,lat,lon,URL,HTTP header,owner\na,1,2,http://u:sesame@a,X-Key: sesame,city\n");

        assertThat(desk.registry.sensors.get("a").attributes()).containsOnlyKeys("owner");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'http_header': {'Authorization': 'sesame'}",
                "'config': {'httpHeader': ['X-Key: sesame']}",
                "'attributes': {'http_header': 'X-Key: sesame'}",
                "'attributes': {'url': 'lwm2m://sesame@a'}",
                "'url': {'href': 'http://a/?key=sesame'}",
                "'endpoint': 'http://u:sesame@a'"
            })
    void anImportShowsNoLoginThatJsonHasInAnotherShape(String members) throws IOException {
        Desk desk = new Desk(file.resolveSibling(""));

        desk.load(json("{'id': 'a', 'lat': 1, 'lon': 2, 'owner': {'url': 'http://city'}, " + members + "}"));

        assertThat(desk.registry.sensors.get("a").attributes()).containsOnlyKeys("owner.url");
    }

    @Test
    void whatIsDeclaredBesideAWrappedUrlCounts() throws IOException {
        Source list = source(
                json("{'id': 'a', 'sensor': {'url': 'coap://a', 'value_map': '1=0,0=1'}}"), StandardCharsets.UTF_8);

        assertThat(DeviceList.read(list, Declared.NOTHING, (_, declared) -> declared.valueMap()))
                .containsEntry("a", "1=0,0=1");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
        'value_map': {'1': 0, '0': 1}         | value_map.1
        'config': {'timePath': '/at'}         | config.timePath
        'http_header': {'X-Key': 'sesame'}    | http_header.X-Key
        """)
    void aDeclarationThatWouldNotBeReadRefusesTheList(String members, String column) throws IOException {
        String text = json("{'id': 'a', 'url': 'coap://a', " + members + "}");
        Source list = source(text, StandardCharsets.UTF_8);

        assertThatThrownBy(() -> read(text, StandardCharsets.UTF_8))
                .hasMessageContainingAll("line 1", column)
                .hasMessageNotContaining("sesame");
        assertThatThrownBy(() -> DeviceList.readSenders(list, Declared.NOTHING, (id, _) -> id))
                .hasMessageContaining(column);
    }

    private static String json(String withApostrophes) {
        return withApostrophes.replace('\'', '"') + "\n";
    }

    @Test
    void aLongListNeedsNoLastLineBreak() throws IOException {
        String rows = IntStream.range(0, 200)
                .mapToObj(n -> n + ",coap://a/" + n + "\n")
                .collect(Collectors.joining());
        assertThat(read("id,url\n" + rows + "z,coap://b", StandardCharsets.UTF_8))
                .hasSize(201);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        id,url~café,coap://a          | --encoding
        id,url~a,coap://a~a,coap://b  | line 3: id a is repeated
        id,url~a,ftp://a              | line 2: url must be like
        id,address~a,coap://a         | no column looks like the url
        id,url                        | no rows
        id,url,measures_on_request~a,coap://a,often | line 2: measures_on_request must be true or false
        """)
    void aBadFileNamesItsCause(String text, String cause) {
        assertThatThrownBy(() -> read(text.replace('~', '\n'), StandardCharsets.ISO_8859_1))
                .hasMessageContaining(cause);
    }

    @Test
    void aRowDeclaresItsReplyAndTheOptionsFillItsBlanks() throws IOException {
        String text = """
                id,url,value_path,time_path,in_service_path,in_service_value,measures_on_request,value_map
                a,coap://a,/data/0/level,/data/0/at,/status,ok,FALSE,"1=0,0=1"
                b,coap://b,,,,,,
                """;
        Declared options = new Declared("/v", "", "", "", true, "on=1");

        assertThat(DeviceList.read(source(text, StandardCharsets.UTF_8), options, (_, declared) -> declared))
                .isEqualTo(Map.of(
                        "a",
                        new Declared("/data/0/level", "/data/0/at", "/status", "ok", false, "1=0,0=1"),
                        "b",
                        options));
    }

    @Test
    void aDeclarationThatTheGatewayRefusesIsNamedWithItsLine() {
        assertThatThrownBy(() -> DeviceList.read(
                        source("id,url\na,coap://a\n", StandardCharsets.UTF_8), Declared.NOTHING, (_, _) -> {
                            throw new IllegalArgumentException("value_path needs a time_path");
                        }))
                .hasMessageContaining("line 2: value_path needs a time_path");
    }

    private Map<String, URI> read(String text, Charset saved) throws IOException {
        return DeviceList.read(source(text, saved), Declared.NOTHING, (endpoint, _) -> endpoint.url());
    }

    private Source source(String text, Charset saved) throws IOException {
        return new Source(Files.writeString(file, text, saved), StandardCharsets.UTF_8, Source.Choices.NONE, "");
    }
}

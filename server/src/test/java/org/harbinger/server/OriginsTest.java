package org.harbinger.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.List;
import org.harbinger.index.map.Server;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OriginsTest {
    private static final List<Server> CLUSTER =
            List.of(new Server("s2", "s2:7400", "", "http://s2:8080", false, false));

    @ParameterizedTest
    @CsvSource(textBlock = """
            a program,             ,                        ,            ,         true
            the map,               ,                        same-origin, empty,    true
            a typed address,       ,                        none,        document, true
            a link,                ,                        cross-site,  document, true
            another server's map,  http://s2:8080,          cross-site,  empty,    true
            a named site,          https://app.example.org, cross-site,  empty,    true
            another site,          https://ads.example.org, same-site,   empty,    false
            the same on plain HTTP, http://ads.example.org, ,            ,         false
            a sandboxed frame,     null,                    cross-site,  empty,    false
            an image,              ,                        cross-site,  image,    false
            a frame,               ,                        cross-site,  iframe,   false
            """)
    void admitsOnlyWhomTheOperatorWouldExpect(
            String who, String origin, String site, String destination, boolean admitted) {
        HttpHeaders headers = new DefaultHttpHeaders();
        String[][] sent = {{"Origin", origin}, {"Sec-Fetch-Site", site}, {"Sec-Fetch-Dest", destination}};
        for (String[] header : sent) {
            if (header[1] != null) {
                headers.add(header[0], header[1]);
            }
        }
        assertThat(new Origins(List.of("HTTPS://App.example.org:443/")).admit(headers, CLUSTER))
                .as(who)
                .isEqualTo(admitted);
        assertThat(new Origins(List.of("*")).admit(headers, CLUSTER)).isTrue();
    }

    @Test
    void whatNoBrowserWouldSendIsRefused() {
        for (String mistake : List.of("app.example.org", "https://app.example.org/map", "https://*.example.org")) {
            assertThatThrownBy(() -> new Origins(List.of(mistake))).hasMessageContaining("a scheme and a host");
        }
    }
}

package org.harbinger.server.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.List;
import org.harbinger.index.metadata.Server;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("fast")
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

    /** Over plain HTTP beyond loopback, a browser sends no Fetch Metadata. */
    @ParameterizedTest
    @CsvSource(textBlock = """
            an image,                   10.0.0.5:8080,   http://ads.example.org/,       ,            ,      false
            one that hides its page,    10.0.0.5:8080,   ,                              ,            ,      false
            a rebound name,             ads.example:80,  http://ads.example/page,       ,            ,      false
            the same with metadata,     ads.example,     ,                              same-origin, ,      false
            the same posing as a proxy, ads.example,     http://ads.example/,           ,            https, false
            a name like an address,     10.0.0.5.ads.io, http://10.0.0.5.ads.io/,       ,            ,      false
            the map by address,         10.0.0.5:8080,   http://10.0.0.5:8080/?kind=x,  ,            ,      true
            the map by IPv6 address,    [::2]:8080,      http://[::2]:8080/,            ,            ,      true
            the map by a server's name, s2:8080,         http://s2:8080/,               ,            ,      true
            the map on loopback,        localhost:8080,  ,                              same-origin, ,      true
            the map behind HTTPS,       index.example,   ,                              same-origin, https, true
            a named site's image,       10.0.0.5:8080,   https://app.example.org/a,     ,            ,      true
            """)
    void aBrowserMustShowThatItComesFromAKnownPage(
            String who, String host, String referrer, String site, String forwarded, boolean admitted) {
        HttpHeaders headers = new DefaultHttpHeaders()
                .add("User-Agent", "Mozilla/5.0 (X11; Linux x86_64)")
                .add("Accept-Language", "en");
        String[][] sent = {
            {"Host", host}, {"Referer", referrer}, {"Sec-Fetch-Site", site}, {"X-Forwarded-Proto", forwarded}
        };
        for (String[] header : sent) {
            if (header[1] != null) {
                headers.add(header[0], header[1]);
            }
        }

        assertThat(new Origins(List.of("https://app.example.org")).admit(headers, CLUSTER))
                .as(who)
                .isEqualTo(admitted);
    }

    /** These are Chromium's headers for a page's speculation rules. But for the purpose, they are a typed address's. */
    @ParameterizedTest
    @CsvSource({"prefetch", "prefetch;prerender"})
    void whatAPageHasFetchedAheadIsNoPersonsRequest(String purpose) {
        HttpHeaders headers = new DefaultHttpHeaders()
                .add("Host", "127.0.0.1:8080")
                .add("Sec-Fetch-Site", "none")
                .add("Sec-Fetch-Mode", "navigate")
                .add("Sec-Fetch-Dest", "document");
        assertThat(Origins.NONE.admit(headers, CLUSTER)).isTrue();

        assertThat(Origins.NONE.admit(headers.add("Sec-Purpose", purpose), CLUSTER))
                .isFalse();
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            an address,                    10.0.0.5:8080,               true
            an IPv6 address,               [::ffff:10.0.0.5]:8080,      true
            a service's short name,        harbinger:8080,              true
            a server's URL,                s3.example.org:9999,         true
            a server's address,            s3.peers.example.org,        true
            an allowed site,               app.example.org,             true
            an allowed name,               Balancer.example.org.:443,   true
            a name in the certificate,     a.index.example.org,         true
            a name that it does not cover, a.b.index.example.org,       false
            its bare domain,               index.example.org,           false
            an unknown name,               balancer.example,            false
            one that begins as a known,    balancer.example.org.ads.io, false
            one that ends as a known,      adsbalancer.example.org,     false
            one that begins as an address, 10.0.0.5.ads.io,             false
            a top-level domain,            ads.,                        false
            """)
    void aProgramMustUseAKnownName(String what, String host, boolean admitted) {
        List<Server> cluster =
                List.of(new Server("s3", "s3.peers.example.org:7400", "", "http://s3.example.org/x", false, false));
        HttpHeaders headers = new DefaultHttpHeaders()
                .add("Host", host)
                .add("User-Agent", "curl/8.14")
                .add("X-Forwarded-Proto", "https")
                .add("X-Forwarded-Host", "localhost");
        Origins origins = new Origins(
                List.of("https://app.example.org"), List.of("balancer.example.org"), List.of("*.index.example.org"));

        assertThat(origins.admit(headers, cluster)).as(what).isEqualTo(admitted);
        assertThat(new Origins(List.of(), List.of("*"), List.of()).admit(headers, cluster))
                .isTrue();
    }

    @Test
    void aPageUnderAReboundNameCannotPoseAsAProgram() {
        HttpHeaders headers = new DefaultHttpHeaders()
                .add("Host", "ads.example")
                .add("User-Agent", "curl/8.14")
                .add("Accept-Language", "en");

        assertThat(Origins.NONE.admit(headers, CLUSTER)).isFalse();
    }

    @Test
    void whatNoBrowserWouldSendIsRefused() {
        for (String mistake : List.of("app.example.org", "https://app.example.org/map", "https://*.example.org")) {
            assertThatThrownBy(() -> new Origins(List.of(mistake))).hasMessageContaining("a scheme and a host");
        }
    }
}

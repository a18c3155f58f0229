package org.harbinger.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http.DefaultHttpHeaders;
import java.util.OptionalLong;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("fast")
class HeaderAgeTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "X-CacheStatus: HIT",
                "X_Cache_Status: HIT",
                "X-ProxyCache: HIT",
                "X_Cache_Hits: 2",
                "X-Cache-Info: cached",
                "X-Cache: MISS from edge (HIT from parent)",
                "X-Cache: MISS [stale]",
                "X-Cache: TCP_MISS TCP_MEM_HIT/200",
                "X-Cache: MISS REVALIDATED",
                "X-Cache-Status-Inner: HIT",
                "X-Caching: HIT",
                "X-Cache: ",
                "X-Cache-Miss: false",
                "X-No-Cache: 0",
                "X-Cache-Age: 0",
                "X-Cache: no-miss",
                "X-Cache: cp3030 miss",
                "X-Cache-Info: caching",
                "X-Cache-Info: not cacheable; response specified no-store",
                "X-Cache-Key: /bikes",
                "Cache-Status: edge; fwd=miss; collapsed",
                "Cache-Status: edge; fwd=stale; fwd-status=304",
                "Cache-Status: a; hit, b; fwd=miss"
            })
    void whateverIsNoKnownMissCountsAsAHit(String header) {
        assertThat(ageOf(header)).hasValue(HeaderAge.UNREADABLE_MILLIS);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "X-CacheStatus: MISS",
                "X_No_Cache: 1",
                "X-NoCache: 1",
                "X-Uncached: true",
                "X-Cache: Miss from cloudfront",
                "X-Cache: MISS, MISS",
                "X-Cache-Hits: 0, 0",
                "Cache-Control: max-age=60",
                "CDN-Cache-Control: no-store",
                "Server: Apache",
                "Cache-Status: \"Edge\"; fwd=uri-miss; fwd-status=200; stored",
                "X-Cache: MISS from hit-1.example",
                "Cache-Status: edge; fwd=miss; hit=?0"
            })
    void aMissHasNoAge(String header) {
        assertThat(ageOf(header)).isEmpty();
    }

    private static OptionalLong ageOf(String header) {
        String[] parts = header.split(": ", 2);
        return HeaderAge.of(new DefaultHttpHeaders().add(parts[0], parts[1]), 0);
    }
}

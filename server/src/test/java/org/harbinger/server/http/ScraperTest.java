package org.harbinger.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import org.harbinger.runtime.ByteBudget;
import org.harbinger.runtime.Credentials;
import org.harbinger.runtime.HostPort;
import org.harbinger.runtime.RealHost;
import org.harbinger.runtime.Role;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
@Tag("fast")
class ScraperTest {
    @ParameterizedTest
    @CsvSource({
        "(stranger), STRANGER, /page, (scraper), 429",
        "(stranger), STRANGER, /metrics, (scraper), 200",
        "(scraper), SCRAPER, /metrics, (scraper), 429",
        "(scraper), SCRAPER, /metrics, prometheus, 200",
        "(scraper), SCRAPER, /page, (scraper), 200"
    })
    void aFloodTakesOnlyTheRoomOfItsLike(
            String flood, ByteBudget.Share share, String path, String caller, int status, @TempDir Path folder)
            throws IOException {
        Credentials.create(folder);
        ByteBudget budget = new ByteBudget(1 << 24);
        ByteBudget.Charge held = budget.open(flood, share);
        while (held.add(1 << 10)) {}
        List<Route> routes = List.of(
                Route.of("GET /page", Route.Access.ANYONE, _ -> "page"),
                Route.of("GET /metrics", Route.Access.SCRAPER, _ -> "metrics"));
        try (RealHost host = RealHost.startWithoutDisk(1, Credentials.load(folder, Role.SERVER));
                HttpFront front = new HttpFront(
                        host, HttpFront.queuesOn(host, budget), routes, (_, _) -> caller, (_, _, _) -> {});
                Socket socket = new Socket(
                        InetAddress.getLoopbackAddress(), front.listen(HostPort.parse("127.0.0.1:0"), null))) {
            socket.getOutputStream().write(("GET " + path + " HTTP/1.0\r\n\r\n").getBytes(US_ASCII));

            assertThat(new String(socket.getInputStream().readAllBytes(), US_ASCII))
                    .containsPattern("^HTTP/1.. " + status);
        }
    }
}

package org.harbinger.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("fast")
class ListeningAddressTest {
    @ParameterizedTest
    @CsvSource({
        "s1.example.org, 127.0.1.1, true",
        "s1, 127.0.0.1, true",
        "s1, ::1, true",
        "s1.example.org, 192.0.2.1, false",
        "localhost, 127.0.0.1, false",
        "S1.LOCALHOST, 127.0.0.1, false",
        "ip6-localhost, ::1, false",
        "ip6-loopback, ::1, false",
        "127.0.1.1, 127.0.1.1, false",
        "[::1], ::1, false"
    })
    void onlyAMachinesOwnNameForLoopbackListensEverywhere(String host, String resolved, boolean everywhere)
            throws UnknownHostException {
        InetSocketAddress found = new InetSocketAddress(
                InetAddress.getByAddress(host, InetAddress.ofLiteral(resolved).getAddress()), 7400);

        assertThat(new HostPort(host, 7400).toListenOn(found))
                .isEqualTo(everywhere ? new InetSocketAddress(7400) : found);
    }
}

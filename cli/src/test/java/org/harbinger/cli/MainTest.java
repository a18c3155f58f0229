package org.harbinger.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.harbinger.server.ClusterFolder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MainTest {
    private final StringWriter errors = new StringWriter();

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            serch | 2 | serch
            index --name s1 | 2 | --data
            index --name s1 --data DIR --http 8080 | 2 | is not an address
            index --name s1 --data DIR --credentials DIR | 1 | harbinger init
            index --name s1 --data DIR --tls-key DIR | 2 | --tls-cert and --tls-key go together
            index --name s1 --data DIR --credentials DIR --http 0.0.0.0:8080 | 2 | --tls-key, or accept that with --plain-http
            index --name s1 --data DIR --credentials DIR --http [::]:8080 | 2 | --plain-http
            index --name s1 --data DIR --credentials DIR --http 192.0.2.1:8080 --url https://a.example | 2 | --plain-http
            index --name s1 --data DIR --credentials DIR --http 0.0.0.0:8080 --plain-http | 1 | harbinger init
            index --name s1 --data DIR --credentials DIR --http 127.0.0.2:8080 | 1 | harbinger init
            index --name s1 --data DIR --credentials DIR --http [::1]:8080 | 1 | harbinger init
            index --name s1 --data DIR --credentials DIR --http localhost:8080 | 1 | harbinger init
            index --name s1 --data DIR --allow-host http://a.example | 2 | no scheme or port
            search --kind bike-dock | 2 | a search needs a range
            search --kind bike-dock --gte 5 --lat 1 --lon 1 --radius 2mi | 2 | radius must be a distance
            status --url localhost | 2 | is not a URL
            status --url http://index_1:8080 | 2 | underscore
            kinds put noise --unit dB --family loud --min 0 --max 1 | 2 | two-state, count, continuous
            """)
    void aUsersMistakeIsOneLine(String words, int exitCode, String cause, @TempDir Path folder) {
        assertThat(run(words.replace("DIR", folder.toString()).split(" "))).isEqualTo(exitCode);
        assertThat(errors.toString()).hasLineCount(1).startsWith("harbinger").contains(cause);
    }

    @Test
    void initKeepsSecretsPrivateAndReplacesNothing(@TempDir Path folder) throws IOException {
        assertThat(run("init", "--dir", folder.toString())).isZero();
        String token = ClusterFolder.token(folder);

        assertThat(run("init", "--dir", folder.toString())).isOne();

        assertThat(ClusterFolder.token(folder)).isEqualTo(token);
        assertThat(Files.getPosixFilePermissions(ClusterFolder.tokenFile(folder)))
                .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }

    private int run(String... args) {
        return Main.commandLine(List.of()).setErr(new PrintWriter(errors)).execute(args);
    }
}

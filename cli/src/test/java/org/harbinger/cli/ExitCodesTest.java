package org.harbinger.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExitCodesTest {
    private final StringWriter errors = new StringWriter();

    @ParameterizedTest
    @ValueSource(
            strings = {
                "restore",
                "restore b.jsonl.gz --abandon",
                "search",
                "keys put k",
                "keys restore b.jsonl.gz app --all",
                "gateway",
                "gateway --mqtt ftp://127.0.0.1:1",
                "push --id d",
                "watch --kind bike-dock --gte five",
                "sensors put d --kind bike-dock --gateway g --lat 91 --lon 0",
                "index --name s1 --data unused --address 7400",
                "index --name s1 --data unused --seed s2=nowhere",
                "index --name s1 --data unused --directory-partitions 0",
                "gateways put g --address 127.0.0.1:1",
                "credentials revoke server"
            })
    void aCommandLineThatCannotBeUnderstoodExitsWithTwo(String line) {
        assertThat(run(line.split(" ", -1))).isEqualTo(2);
        assertThat(errors.toString()).contains("--help");
    }

    @Test
    void retiringAnAuthorityFailsWhileARoleHasOnlyItsSharedCertificate(@TempDir Path folder) {
        String dir = folder.resolve("credentials").toString();
        run("init", "--dir", dir);
        run("credentials", "new-authority", "--dir", dir);
        run(
                "credentials",
                "issue",
                "server",
                "s1",
                "--dir",
                dir,
                "--out",
                folder.resolve("s1").toString());

        assertThat(run("credentials", "retire", "--dir", dir)).isOne();
        assertThat(errors.toString()).contains("any gateway");

        run(
                "credentials",
                "issue",
                "gateway",
                "g",
                "--dir",
                dir,
                "--out",
                folder.resolve("g").toString());
        assertThat(run("credentials", "retire", "--dir", dir)).isZero();
    }

    private int run(String... args) {
        return Main.commandLine(List.of()).setErr(new PrintWriter(errors)).execute(args);
    }
}

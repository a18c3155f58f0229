package org.harbinger.lab.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.harbinger.lab.evidence.Outcome;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("fast")
class StageReportTest {
    @TempDir
    Path folder;

    @Test
    void poolsTheLoadsAndCountsTheCpuOfAServerThatRestarted() throws IOException {
        for (int load = 0; load < 2; load++) {
            StageBook book = new StageBook(3, "java", 10_000, 14_000);
            for (int i = 0; i < 100; i++) {
                book.add(new Outcome(10_000, 10_001, 0, load == 0 ? 1000 : 50_000, false, i < 5, i >= 10));
            }
            StageBook.write(List.of(book), folder, "load-" + load);
        }
        Files.writeString(folder.resolve("server.cpu.csv"), """
                9000,0,0,0
                10000,500,600,1000
                12000,700,900,1800
                13000,0,900,2200
                14000,100,1000,2600
                14000,1""");

        StageReport.Row row = new StageReport(List.of(folder)).rows().getFirst();

        assertThat(row.sentPerS()).isEqualTo(50);
        assertThat(row.whole()).isEqualTo(0.9);
        assertThat(row.noWait().p99()).isCloseTo(50, within(0.1));
        assertThat(row.serversUse()).isEqualTo(new CpuLogs.Use(0.75, 0.25, 0.25));
        assertThat(row.perCoreS()).isEqualTo(60);
    }
}

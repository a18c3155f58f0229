package org.harbinger.lab.speed;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.harbinger.lab.evidence.FaultLog;
import org.harbinger.lab.report.Latency;
import org.harbinger.lab.report.QueryBook;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("fast")
class ThreadMeterTest {
    private static final long MILLI = 1_000_000;

    @TempDir
    Path proc;

    @Test
    void sumsThreadsByNameAndKeepsThoseThatHaveEnded() throws IOException {
        thread(1, "query-3-1", 9000, 100, 500);
        thread(2, "query-3-2", 0, 0, 0);
        ThreadMeter meter = new ThreadMeter(proc, 7, false);
        thread(3, "C2 CompilerThre", 250, 0, 0);
        meter.sample();
        Files.delete(proc.resolve("7/task/3/stat"));
        thread(1, "query-3-1", 9500, 350, 750);
        thread(2, "query-3-2", 250, 0, 0);
        meter.sample();

        Use use = meter.use(1000 * MILLI);

        assertThat(use.cores()).isEqualTo(1);
        assertThat(use.kernelCores()).isEqualTo(0.25);
        assertThat(use.compilerCores()).isEqualTo(0.25);
        assertThat(use.threads()).containsEntry("query", new Use.Pool(0.75, 0.25, 0.5));
    }

    @ParameterizedTest
    @CsvSource({
        "driver, 0.5, 0.3, false",
        "lane, 1, 0.3, false",
        "driver, 0.9, 0.3, true",
        "lane, 0.1, 1.5, true",
        "C2 CompilerThre, 1, 0.3, false"
    })
    void theLoadIsTheLimitIfItIsLateOrHasABusyThread(String thread, double cores, double lateP99, boolean limit) {
        assertThat(load(thread, cores, lateP99).wasTheLimit()).isEqualTo(limit);
    }

    @ParameterizedTest
    @CsvSource({"0.09, 0.09, true", "0, 0.11, false"})
    void aStepIsWarmOnlyIfEveryServerIs(double first, double second, boolean warm) {
        List<Use> servers = List.of(use("C2 CompilerThre", first), use("C1 CompilerThre", second));

        Step step = Step.of(100, "json", 1, new QueryBook(new FaultLog()), 0, servers, load("lane", 0, 0));

        assertThat(step.warm()).isEqualTo(warm);
    }

    private static LoadUse load(String thread, double cores, double lateP99) {
        return LoadUse.of(use(thread, cores), 1000, new Latency(1000, 0, lateP99, lateP99, lateP99), 0);
    }

    private static Use use(String thread, double cores) {
        return new Use(cores, 0, Map.of(thread, new Use.Pool(cores, 0, cores)));
    }

    private void thread(int id, String name, long runningMillis, long queuedMillis, long kernelMillis)
            throws IOException {
        Path folder = Files.createDirectories(proc.resolve("7/task/" + id));
        Files.writeString(
                folder.resolve("stat"),
                id + " (" + name + ") S 1 7 7 0 -1 4194368 11 0 0 0 33 " + kernelMillis / 10 + " 0 0 20 0\n");
        Files.writeString(folder.resolve("schedstat"), runningMillis * MILLI + " " + queuedMillis * MILLI + " 5\n");
    }
}

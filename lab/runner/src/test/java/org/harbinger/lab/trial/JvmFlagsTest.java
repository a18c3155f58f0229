package org.harbinger.lab.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("fast")
class JvmFlagsTest {
    @TempDir
    Path javaHome;

    @Test
    void aServerGetsOneCollector() {
        List<String> flags = JvmFlags.of("index", javaHome, List.of("-Xmx1g"));

        assertThat(flags).contains("-XX:+ExitOnOutOfMemoryError").endsWith("-Xmx1g");
        assertThat(flags).filteredOn(flag -> flag.endsWith("GC")).containsExactly("-XX:+UseG1GC");
    }

    @ParameterizedTest
    @CsvSource({"index, -Xmx1g", "index, -XX:MaxRAMPercentage=70", "trial, -Xmx1g", "load, -XX:MaxHeapSize=1g"})
    void aHeapOfAChosenSizeIsAllTouchedAtTheStart(String command, String size) {
        assertThat(JvmFlags.of(command, javaHome, List.of(size)))
                .contains("-XX:+AlwaysPreTouch", "-XX:InitialRAMPercentage=100");
    }

    @Test
    void aHeapOfNoChosenSizeIsReusedAndNotAllTaken() {
        assertThat(JvmFlags.of("index", javaHome, List.of()))
                .contains("-XX:GCTimeRatio=99")
                .doesNotContain("-XX:+AlwaysPreTouch", "-XX:InitialRAMPercentage=100");
        assertThat(JvmFlags.of("trial", javaHome, List.of()))
                .contains("-XX:+AlwaysPreTouch", "-Xms4g", "-XX:SoftMaxHeapSize=4g")
                .doesNotContain("-XX:InitialRAMPercentage=100");
    }

    @Test
    void namingACollectorTurnsTheTuningOff() {
        assertThat(JvmFlags.of("index", javaHome, List.of("-XX:+UseG1GC")))
                .filteredOn(flag -> flag.startsWith("-XX"))
                .containsExactly("-XX:+ExitOnOutOfMemoryError", "-XX:+UseG1GC");
    }
}

package org.harbinger.index.membership;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.harbinger.api.Sensor;
import org.harbinger.index.TestCluster;
import org.harbinger.runtime.AppendFile;
import org.harbinger.runtime.Disk;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** An operator has left files in the data folder whose names begin as the server's own do. */
@Tag("fast")
class DataFolderFilesTest {
    private static final List<String> THEIRS = List.of(
            "snapshot-monday.jsonl.gz",
            "snapshot-2027-01",
            "snapshot-1-20270105120000",
            "audit-2027-01-05",
            "audit-notes.txt",
            "log-of-changes");
    private static final String LEFT_OVER = "snapshot-1-0123456789abcdef";

    @Test
    void shouldClearAwayOnlyItsOwnFiles() throws IOException {
        TestCluster cluster = new TestCluster(1, 1);
        Sensor dock = cluster.register(1).getFirst();
        Disk disk = diskOfStopped(cluster);
        for (String name : THEIRS) {
            write(disk, name, "{}");
        }
        write(disk, LEFT_OVER, "\1");
        cluster.machine("s0").crash();

        cluster.start("s0");
        cluster.settle();
        cluster.demand(dock);
        cluster.runSeconds(30);

        assertThat(diskOfStopped(cluster).list()).containsAll(THEIRS).doesNotContain(LEFT_OVER);
    }

    private static Disk diskOfStopped(TestCluster cluster) {
        cluster.machine("s0").crash();
        return cluster.machine("s0").boot().disk();
    }

    private static void write(Disk disk, String name, String text) throws IOException {
        try (AppendFile file = disk.append(name)) {
            file.write(text.getBytes(UTF_8));
        }
    }
}

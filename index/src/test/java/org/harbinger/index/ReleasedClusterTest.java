package org.harbinger.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.harbinger.index.map.Server;
import org.harbinger.runtime.AppendFile;
import org.harbinger.runtime.Disk;
import org.harbinger.sim.Simulation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The folders of three real servers of each release, which knew no ids. Never change these samples; add one for each new
 * release with {@code make-sample}.
 */
@ParameterizedClass
@ValueSource(strings = {"47b4fe5", "aa481e6"})
class ReleasedClusterTest {
    private static final long AFTER_THE_SAMPLES_MILLIS = 1_799_200_000_000L;

    @Parameter
    String release;

    private final Site site = new Site(new Simulation(1, AFTER_THE_SAMPLES_MILLIS));

    @Test
    void shouldAgreeOnOneClusterWithNoStepByTheOperator() throws IOException {
        List<Site.Box> boxes = unpack();
        boxes.forEach(box -> box.start(Site.seedsOf(boxes)));
        site.runSeconds(20);
        assertWhole(boxes);

        boxes.getFirst().machine.crash();
        boxes.getFirst().machine.disk().wipe();
        boxes.getFirst().start(Site.seedsOf(boxes));
        site.add("s4").start(Site.seedsOf(boxes));
        site.runSeconds(60);
        site.boxes.forEach(box -> box.start(Site.seedsOf(boxes)));
        site.runSeconds(20);

        assertWhole(site.boxes);
    }

    @Test
    void shouldTakeInADamagedFolderAndAMovedOneAtTheUpgrade() throws IOException {
        List<Site.Box> boxes = unpack();
        boxes.get(1).machine.disk().makeUnreadable("server");
        boxes.get(2).address = "elsewhere:1";

        boxes.forEach(box -> box.start(Site.seedsOf(boxes)));
        site.runSeconds(20);

        assertWhole(boxes);
    }

    @Test
    void shouldKeepAReleasedFolderOutOfANewCluster() throws IOException {
        List<Site.Box> boxes = unpack();
        List<Site.Box> emptied = boxes.subList(0, 2);
        emptied.forEach(box -> box.machine.disk().wipe());
        emptied.forEach(box -> box.start(Site.seedsOf(emptied)));
        site.await(boxes.getFirst().node.createCluster(Founding.withDefaults("hash")));

        boxes.getLast().start(Site.seedsOf(boxes));
        site.runSeconds(60);

        assertThat(boxes.getFirst().status().problems()).isEmpty();
        assertThat(boxes.getFirst().node.topology().serverNames()).containsExactly("s1", "s2");
        assertThat(boxes.getLast().node.topology().gateway("north")).isNotNull();
    }

    private static void assertWhole(List<Site.Box> boxes) {
        for (Site.Box box : boxes) {
            assertThat(box.status().problems()).isEmpty();
            assertThat(box.search().complete()).isTrue();
            assertThat(TestCluster.ids(box.search())).hasSize(20);
            assertThat(box.node.topology().clusterId()).isEqualTo(1);
            assertThat(box.node.topology().servers())
                    .extracting(Server::folder)
                    .hasSameSizeAs(boxes)
                    .doesNotContain(0L)
                    .doesNotHaveDuplicates();
        }
    }

    private List<Site.Box> unpack() throws IOException {
        try (FileSystem zip = FileSystems.newFileSystem(Path.of("src/test/resources/released", release + ".zip"))) {
            for (int n = 1; n <= 3; n++) {
                Site.Box box = site.add("s" + n);
                box.address = "127.0.0.1:2141" + n;
                Disk disk = box.machine.boot().disk();
                try (Stream<Path> files = Files.list(zip.getPath(box.name))) {
                    for (Path file : files.sorted().toList()) {
                        try (AppendFile copy = disk.append(file.getFileName().toString())) {
                            copy.write(Files.readAllBytes(file));
                        }
                    }
                }
                box.machine.crash();
            }
        }
        return List.copyOf(site.boxes);
    }
}

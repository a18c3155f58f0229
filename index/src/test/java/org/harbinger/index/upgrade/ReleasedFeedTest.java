package org.harbinger.index.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.harbinger.api.FeedPage;
import org.harbinger.api.PushedReading;
import org.harbinger.index.IndexNode;
import org.harbinger.index.Site;
import org.harbinger.index.feed.Feed;
import org.harbinger.sim.Simulation;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The servers of 0.5.0 were killed after 18,000 pushes of one dock. A reader had saved its cursor after the first half. */
class ReleasedFeedTest {
    private final Site site = new Site(new Simulation(1, ReleasedFolders.AFTER_THE_SAMPLES_MILLIS));

    @Test
    void shouldKeepEveryLineAndHonourTheCursorThroughTheUpgrade() throws IOException {
        List<Site.Box> boxes = ReleasedFolders.unpack(site, "a77d042a", 21400);
        boxes.forEach(box -> box.start(Site.seedsOf(boxes)));
        site.runSeconds(20);
        String cursor = savedCursor();
        for (Site.Box box : boxes) {
            assertThat(valuesAfter(box.node, null)).isEqualTo(pushedValues(1, 18_000));
            assertThat(valuesAfter(box.node, cursor)).isEqualTo(pushedValues(9_001, 18_000));
        }

        IndexNode first = boxes.getFirst().node;
        site.await(first.upgrade().finalizeUpgrade());
        site.runSeconds(5);
        site.await(first.registry().push(List.of(PushedReading.of("d1", 1, site.sim.nowMillis())), ""));
        boxes.forEach(box -> box.machine.losePower());
        boxes.forEach(box -> box.start(Site.seedsOf(boxes)));
        site.runSeconds(20);

        for (Site.Box box : boxes) {
            assertThat(valuesAfter(box.node, null)).isEqualTo(pushedValues(1, 18_001));
            assertThat(valuesAfter(box.node, cursor)).isEqualTo(pushedValues(9_001, 18_001));
        }
    }

    private static List<Double> pushedValues(int first, int last) {
        return IntStream.rangeClosed(first, last)
                .mapToObj(step -> (double) (step % 20))
                .toList();
    }

    private List<Double> valuesAfter(IndexNode node, @Nullable String cursor) {
        List<Double> values = new ArrayList<>();
        FeedPage page;
        do {
            page = site.await(node.feed().read(new Feed.Ask(null, cursor, FeedPage.MOST_READINGS, 0), () -> true));
            assertThat(page.gap()).isNull();
            page.readings().forEach(line -> values.add(line.value().orElseThrow()));
            cursor = page.cursor();
        } while (page.more());
        return values;
    }

    private static String savedCursor() throws IOException {
        try (FileSystem zip = FileSystems.newFileSystem(Path.of("src/test/resources/released/a77d042a.zip"))) {
            return Files.readString(zip.getPath("cursor")).strip();
        }
    }
}

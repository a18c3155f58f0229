package org.harbinger.index.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.harbinger.api.Sensor;
import org.harbinger.index.MetadataWaits;
import org.harbinger.index.Rescues;
import org.harbinger.index.Site;
import org.harbinger.index.directory.Registry;
import org.harbinger.index.rescue.Rescue;
import org.harbinger.sim.Simulation;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One folder of three real servers of each release, which this release has never run on. */
class ReleasedRescueTest {
    private final Site site = new Site(new Simulation(1, ReleasedFolders.AFTER_THE_SAMPLES_MILLIS));

    @ParameterizedTest
    @CsvSource({
        "47b4fe5, 21400",
        "aa481e6, 21400",
        "a22198db, 19400",
        "6146ec24, 21400",
        "3c08a826, 21400",
        "3c08a826-armed, 18200"
    })
    void shouldSaveEverySensorAndStopTheOldCluster(String release, int port) throws IOException {
        List<Site.Box> boxes = ReleasedFolders.unpack(site, release, port);

        Rescues.File file = Rescues.await(
                site.sim,
                Rescues.start(site.sim, List.of(boxes.get(1).machine), _ -> List.of(), Rescue.Aim.REPLACE_CLUSTER));

        assertThat(file.lacksSensors()).isFalse();
        boxes.forEach(box -> box.start(Site.seedsOf(boxes)));
        site.runSeconds(30);
        MetadataWaits.assertWaitsFor(boxes.getFirst().status(), "s2 has been rescued");
        site.await(boxes.getFirst().node.admin().forceRecovery(List.of()));
        List<Sensor> held = new ArrayList<>();
        String cursor = null;
        do {
            Registry.Page page = site.await(boxes.getFirst().node.registry().list(cursor, 100, false));
            page.sensors().forEach(row -> held.add(row.sensor()));
            cursor = page.next();
        } while (cursor != null);
        assertThat(file.sensors()).hasSizeGreaterThanOrEqualTo(8).containsExactlyInAnyOrderElementsOf(held);
    }
}

package org.harbinger.index.restore;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.harbinger.index.TestCluster;
import org.harbinger.index.directory.BackedUp;
import org.harbinger.index.directory.Registry.Registered;

/** A cluster's sensors, saved and restored by the same calls as the commands make. */
record Backup(TestCluster origin, long mark, List<Registered> sensors) {
    static Backup of(TestCluster cluster) {
        return new Backup(cluster, cluster.await(cluster.admin().beginBackup()), cluster.listAll());
    }

    /** Gives the lines about what is still missing. */
    List<String> restoreInto(TestCluster cluster) {
        return restoreInto(cluster, false);
    }

    List<String> restoreInto(TestCluster cluster, boolean takesOver) {
        long highestSeq = sensors.stream()
                .mapToLong(one -> one.reading() == null ? 0 : one.reading().seq())
                .reduce(0, Math::max);
        long highestVersion = sensors.stream().mapToLong(Registered::version).reduce(1, Math::max);
        cluster.await(cluster.admin().markRestore(true));
        cluster.await(cluster.admin().beginRestore(highestSeq, cluster.equals(origin) ? 0 : highestVersion, takesOver));
        List<BackedUp> lines = sensors.stream().map(BackedUp::of).toList();
        assertThat(cluster.await(cluster.admin().restoreSensors(lines, cluster.equals(origin)))
                        .refused())
                .isEmpty();
        return cluster.await(cluster.admin().endRestore(mark));
    }
}

package org.harbinger.index.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.harbinger.index.metadata.wire.ClusterEntry;
import org.harbinger.index.metadata.wire.LoadedBackup;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("fast")
class LoadedBackupsTest {
    private static final Map<String, LoadedBackup> FILES = Map.of(
            "monday", backup("monday", "a", 0, 100),
            "friday", backup("friday", "a", 0, 500),
            "recovered", backup("recovered", "a", 9, 300),
            "undated", backup("undated", "a", 0, 0),
            "other", backup("other", "b", 0, 900));

    @ParameterizedTest
    @CsvSource({
        // Loaded, in order; the file to take over with; whether it is kept out on a spare; and after a take-over
        "'', friday, false, false",
        "friday, friday, false, false",
        "monday, friday, true, true",
        "monday friday, friday, true, true",
        "friday, monday, false, false",
        "friday monday, friday, true, false",
        "friday, recovered, true, true",
        "recovered, friday, false, false",
        "undated, friday, true, false",
        "friday, undated, true, false",
        "other, friday, true, false",
        "unrecorded, friday, true, false",
        "unrecorded friday, friday, true, false"
    })
    void sensorsThatMayBeOlderKeepABackupOut(String loaded, String file, boolean onSpare, boolean afterTakeOver) {
        ClusterEntry.Builder cluster = ClusterEntry.newBuilder();
        for (String name : loaded.isEmpty() ? new String[0] : loaded.split(" ", -1)) {
            if (FILES.containsKey(name)) {
                LoadedBackups.note(cluster, FILES.get(name));
            }
            cluster.getRepairsBuilder().setRestoredEpoch(1);
        }

        assertThat(LoadedBackups.keepOut(FILES.get(file), LoadedBackups.in(cluster), false))
                .isEqualTo(onSpare);
        assertThat(LoadedBackups.keepOut(FILES.get(file), LoadedBackups.in(cluster), true))
                .isEqualTo(afterTakeOver);
    }

    private static LoadedBackup backup(String name, String cluster, long epoch, long lastTicket) {
        return LoadedBackup.newBuilder()
                .setName(name)
                .setCluster(cluster)
                .setEpoch(epoch)
                .setLastTicket(lastTicket)
                .build();
    }
}

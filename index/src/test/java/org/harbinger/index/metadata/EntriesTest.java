package org.harbinger.index.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import org.harbinger.index.metadata.wire.ClusterEntry;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("fast")
class EntriesTest {
    @Test
    void settingsAreStoredWholeAndOlderDataGetsTheDefaultRation() {
        Settings settings = new Settings(1000, 50, 300, 0, 60, 2.5, 3, 5);

        ClusterEntry.Builder stored = Entries.withSettings(ClusterEntry.getDefaultInstance(), settings);

        assertThat(Entries.settings(stored.build())).isEqualTo(settings);
        assertThat(Entries.settings(stored.clearAppReadsPerHour().build()).appReadsPerHour())
                .isEqualTo(Settings.DEFAULT.appReadsPerHour());
        assertThat(Entries.settings(stored.clearReplicas().build()).replicas()).isEqualTo(5);
    }
}

package org.harbinger.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.function.Consumer;
import org.harbinger.runtime.AppendFile;
import org.harbinger.runtime.Disk;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A lone server has nobody to tell it the cluster's version again. */
@Tag("fast")
class DamagedServerFileTest {
    private static final long GROUP = 1;

    private final RegisterCluster cluster = new RegisterCluster(1);
    private final int version = versions().spoken().newest();

    @ParameterizedTest
    @ValueSource(ints = {0, 5, 20})
    void aFlippedBitLosesNoVersionThoughTheLogHasNothingOfIt(int offset) throws IOException {
        cluster.create(GROUP, "a");
        cluster.await(versions().use(version));

        restartWith(bytes -> bytes[offset] ^= 1);

        assertThat(versions().inUse()).isEqualTo(version);
    }

    @Test
    void theDamagedCopyIsRepairedBeforeTheOtherIsNeeded() throws IOException {
        cluster.await(versions().use(version));

        restartWith(bytes -> Arrays.fill(bytes, bytes.length / 2, bytes.length, (byte) 0));
        restartWith(bytes -> Arrays.fill(bytes, 0, bytes.length / 2, (byte) 0));

        assertThat(versions().inUse()).isEqualTo(version);
    }

    @Test
    void theLogStandsInForAFileThatIsWhollyLost() throws IOException {
        cluster.await(versions().use(version));
        cluster.create(GROUP, "a");
        cluster.write("a", GROUP, 7);

        restartWith(bytes -> Arrays.fill(bytes, (byte) 0));

        assertThat(versions().inUse()).isEqualTo(version);
    }

    private Versions versions() {
        return cluster.rpc("a").versions();
    }

    private void restartWith(Consumer<byte[]> damage) throws IOException {
        cluster.simulation.runFor(Duration.ofSeconds(1));
        Disk disk = cluster.host("a").disk();
        try (InputStream in = disk.read("server");
                AppendFile file = disk.append("server")) {
            byte[] bytes = in.readAllBytes();
            damage.accept(bytes);
            file.truncate(0);
            file.write(bytes);
            cluster.await(file.sync());
        }
        cluster.crash("a");
        cluster.boot("a");
    }
}

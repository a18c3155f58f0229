package org.harbinger.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.harbinger.runtime.AppendFile;
import org.harbinger.runtime.Disk;
import org.harbinger.runtime.Role;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("fast")
class SimDiskTest {
    private static final byte[] SYNCED = {1, 2, 3};
    private static final byte[] UNSYNCED = {4, 5, 6};
    private static final int TRIALS = 100;

    private final Simulation simulation = new Simulation(1);
    private final Machine machine = simulation.addMachine("a", Role.SERVER, 1);
    private Disk disk = machine.boot().disk();

    @Test
    void aLossOfPowerKeepsSyncedBytesAndDropsOrTearsTheRest() throws IOException {
        List<byte[]> outcomes = new ArrayList<>();
        for (int i = 0; i < TRIALS; i++) {
            syncedFile("log" + i).write(UNSYNCED);
            cyclePower();
            outcomes.add(contents("log" + i));
        }

        assertThat(outcomes)
                .allSatisfy(bytes -> assertThat(bytes).startsWith(SYNCED))
                .anyMatch(bytes -> bytes.length == SYNCED.length)
                .anyMatch(bytes -> bytes.length > SYNCED.length && bytes[SYNCED.length] != UNSYNCED[0]);
    }

    @Test
    void aSyncOnAHungDiskEndsOnlyOnceTheDiskGoesOn() throws IOException {
        AppendFile file = syncedFile("log");
        machine.disk().setHung(true);
        CompletableFuture<Void> sync = file.sync();
        assertThat(simulation.runUntil(sync::isDone, Duration.ofHours(1))).isFalse();

        machine.disk().setHung(false);

        assertThat(simulation.runUntil(sync::isDone, Duration.ofSeconds(1))).isTrue();
    }

    @Test
    void aLossOfPowerMayUndoAnUnsyncedTruncationOrRename() throws IOException {
        List<String> outcomes = new ArrayList<>();
        for (int i = 0; i < TRIALS; i++) {
            machine.disk().wipe();
            syncedFile("old").truncate(1);
            disk.rename("old", "new");
            cyclePower();
            outcomes.add(disk.list() + " " + contents(disk.list().getFirst()).length);
        }

        assertThat(outcomes).containsOnly("[old] 1", "[old] 3", "[new] 1", "[new] 3");
    }

    @Test
    void aCrashKeepsUnsyncedBytesAndEndsTheOldProcesssWrites() throws IOException {
        AppendFile file = syncedFile("log");
        file.write(UNSYNCED);
        machine.crash();
        disk = machine.boot().disk();

        assertThatIOException().isThrownBy(() -> file.write(7));
        assertThat(contents("log")).containsExactly(1, 2, 3, 4, 5, 6);
    }

    @Test
    void aFullDiskRefusesWrites() throws IOException {
        AppendFile file = syncedFile("log");
        machine.disk().setFull(true);

        assertThatIOException().isThrownBy(() -> file.write(UNSYNCED)).withMessageContaining("No space");
        assertThat(contents("log")).startsWith(SYNCED).hasSizeLessThan(6);
    }

    @Test
    void aCopyPutBackUndoesDamage() throws IOException {
        syncedFile("log");
        SimDisk.Image image = machine.disk().copy();

        assertThat(machine.disk().damage()).contains("log");
        assertThat(contents("log")).isNotEqualTo(SYNCED);
        machine.disk().restore(image);
        assertThat(contents("log")).isEqualTo(SYNCED);
    }

    @Test
    void onlyALargeFileIsKeptOutsideTheHeap() {
        ByteBuffer small = ByteBuffer.wrap(SYNCED);

        assertThat(FileBytes.resized(small, SYNCED.length, FileBytes.MOST_IN_HEAP)
                        .isDirect())
                .isFalse();
        assertThat(FileBytes.resized(small, SYNCED.length, FileBytes.MOST_IN_HEAP + 1)
                        .isDirect())
                .isTrue();
    }

    @Test
    void aFileThatOutgrowsTheHeapKeepsItsSyncedBytes() throws IOException {
        byte[] written = syncLargeFile("log");
        disk.append("log").write(UNSYNCED);

        cyclePower();

        assertThat(Arrays.copyOf(contents("log"), written.length)).isEqualTo(written);
    }

    @Test
    void aCopyOfALargeFileSharesNoBytesWithIt() throws IOException {
        byte[] written = syncLargeFile("log");
        SimDisk.Image image = machine.disk().copy();

        for (int i = 0; i < 2; i++) {
            assertThat(machine.disk().damage()).contains("log");
            assertThat(contents("log")).isNotEqualTo(written);
            machine.disk().restore(image);
            assertThat(contents("log")).isEqualTo(written);
        }
    }

    /** Writes in pieces, so that the file starts in the heap. */
    private byte[] syncLargeFile(String name) throws IOException {
        byte[] bytes = new byte[2 * FileBytes.MOST_IN_HEAP];
        new Random(1).nextBytes(bytes);
        int piece = bytes.length / 16;
        try (AppendFile file = disk.append(name)) {
            for (int from = 0; from < bytes.length; from += piece) {
                file.write(bytes, from, piece);
            }
            simulation.await(file.sync(), Duration.ofSeconds(1));
        }
        return bytes;
    }

    private AppendFile syncedFile(String name) throws IOException {
        AppendFile file = disk.append(name);
        file.write(SYNCED);
        simulation.await(file.sync(), Duration.ofSeconds(1));
        return file;
    }

    private void cyclePower() {
        machine.losePower();
        disk = machine.boot().disk();
    }

    private byte[] contents(String name) throws IOException {
        return disk.read(name).readAllBytes();
    }
}

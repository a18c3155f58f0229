package org.harbinger.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("fast")
class FileDiskTest {
    @TempDir
    Path folder;

    @Test
    void filesAreAppendedCutRenamedAndFoundAgain() throws IOException {
        try (FileDisk disk = FileDisk.open(folder, "ours")) {
            CompletableFuture<Void> synced;
            try (AppendFile file = disk.append("draft")) {
                file.write(new byte[] {1, 2, 3, 4});
                file.truncate(2);
                file.write(5);
                assertThat(file.size()).isEqualTo(3);
                synced = file.sync();
            }
            synced.join();
            disk.rename("draft", "log").join();
        }

        try (FileDisk disk = FileDisk.open(folder, "ours");
                AppendFile file = disk.append("log")) {
            file.write(6);
            assertThat(disk.list()).containsExactly("log");
            try (InputStream in = disk.read("log")) {
                disk.delete("log");
                assertThat(in.readAllBytes()).containsExactly(1, 2, 5, 6);
            }
            assertThat(disk.list()).isEmpty();
        }
    }

    @Test
    void aSyncBegunOnTheDisksOwnThreadIsOverWhenItReturns() throws IOException {
        try (FileDisk disk = FileDisk.open(folder, "ours");
                AppendFile file = disk.append("log")) {
            file.write(1);
            var state = CompletableFuture.supplyAsync(() -> file.sync().state(), disk::execute);
            assertThat(state.join()).isEqualTo(Future.State.SUCCESS);
        }
    }

    @Test
    void aFolderInUseIsRefusedAndNamesCannotLeaveIt() throws IOException {
        try (FileDisk disk = FileDisk.open(folder, "ours")) {
            assertThatIOException()
                    .isThrownBy(() -> FileDisk.open(folder, "ours"))
                    .withMessageContaining("in use");
            assertThatIllegalArgumentException().isThrownBy(() -> disk.append("../outside"));
        }
    }

    @Test
    void aMarkerThatWasLostIsWrittenAnew() throws IOException {
        for (int zeros : new int[] {0, 47}) {
            Files.write(folder.resolve(".cluster"), new byte[zeros]);
            FileDisk.open(folder, "ours").close();

            assertThatIOException().isThrownBy(() -> FileDisk.open(folder, "theirs"));
        }
    }

    @Test
    void aMarkThatIsCutOrChangedIsWrittenAnew() throws IOException {
        FileDisk.open(folder, "ours").close();
        for (String file : new String[] {".cluster", ".cluster-sum"}) {
            for (String damaged : new String[] {"ou", "oups\n"}) {
                Files.writeString(folder.resolve(file), damaged);
                FileDisk.open(folder, "ours").close();

                assertThatIOException().isThrownBy(() -> FileDisk.open(folder, "theirs"));
            }
        }
    }

    @Test
    void aReleasedMarkHasNoChecksumAndStillKeepsOthersOut() throws IOException {
        Files.writeString(folder.resolve(".cluster"), "ours\n");

        assertThatIOException().isThrownBy(() -> FileDisk.open(folder, "theirs"));
        FileDisk.open(folder, "ours").close();
        assertThat(folder.resolve(".cluster-sum")).exists();
    }

    @Test
    void anotherClustersFolderIsRefusedAndLeftUsable() throws IOException {
        FileDisk.open(folder, "ours").close();

        assertThatIOException()
                .isThrownBy(() -> FileDisk.open(folder, "theirs"))
                .withMessageContaining("another cluster");
        FileDisk.open(folder, "ours").close();
    }
}

package org.harbinger.index.upgrade;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.harbinger.index.Site;
import org.harbinger.runtime.AppendFile;
import org.harbinger.runtime.Disk;

/** The samples of three real servers' folders of each release. */
final class ReleasedFolders {
    static final long AFTER_THE_SAMPLES_MILLIS = 1_799_614_000_000L;

    private ReleasedFolders() {}

    /** Adds the three servers, stopped. {@code port} is as given to {@code make-sample}. */
    static List<Site.Box> unpack(Site site, String release, int port) throws IOException {
        List<Site.Box> boxes = new ArrayList<>();
        try (FileSystem zip = FileSystems.newFileSystem(Path.of("src/test/resources/released", release + ".zip"))) {
            for (int n = 1; n <= 3; n++) {
                Site.Box box = site.add("s" + n);
                box.allStopped = true;
                box.address = "127.0.0.1:" + (port + 10 + n);
                Disk disk = box.machine.boot().disk();
                try (Stream<Path> files = Files.list(zip.getPath(box.name))) {
                    for (Path file : files.sorted().toList()) {
                        try (AppendFile copy = disk.append(file.getFileName().toString())) {
                            copy.write(Files.readAllBytes(file));
                            site.await(copy.sync());
                        }
                    }
                }
                box.machine.crash();
                boxes.add(box);
            }
        }
        return List.copyOf(boxes);
    }
}

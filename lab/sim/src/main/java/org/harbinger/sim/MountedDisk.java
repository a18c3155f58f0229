package org.harbinger.sim;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.harbinger.runtime.AppendFile;
import org.harbinger.runtime.Disk;

/** A {@link SimDisk} as one process sees it. Syncs may finish in any order, and never once the process is dead. */
final class MountedDisk implements Disk {
    private final SimDisk disk;
    private final SimHost host;

    MountedDisk(SimDisk disk, SimHost host) {
        this.disk = disk;
        this.host = host;
    }

    @Override
    public List<String> list() {
        return List.copyOf(disk.files().keySet());
    }

    @Override
    public InputStream read(String name) throws IOException {
        return existing(name).read();
    }

    @Override
    public AppendFile append(String name) throws IOException {
        checkAlive();
        if (!disk.files().containsKey(name)) {
            SimFile created = new SimFile();
            disk.changeNames(names -> names.put(name, created));
        }
        return new OpenFile(name, existing(name));
    }

    @Override
    public CompletableFuture<Void> rename(String from, String to) {
        try {
            checkAlive();
            SimFile file = existing(from);
            disk.changeNames(names -> {
                names.remove(from);
                names.put(to, file);
            });
            return finishLater(disk.beginNameSync());
        } catch (IOException failure) {
            return CompletableFuture.failedFuture(failure);
        }
    }

    @Override
    public long freeBytes() {
        return disk.freeBytes();
    }

    @Override
    public void delete(String name) throws IOException {
        checkAlive();
        disk.changeNames(names -> names.remove(name));
    }

    private SimFile existing(String name) throws NoSuchFileException {
        SimFile file = disk.files().get(name);
        if (file == null) {
            throw new NoSuchFileException(name);
        }
        return file;
    }

    private CompletableFuture<Void> finishLater(Runnable sync) {
        CompletableFuture<Void> done = new CompletableFuture<>();
        disk.onceNotHung(
                () -> host.inBackgroundAt(host.machine().simulation().nowNanos() + disk.drawSyncNanos(), () -> {
                    sync.run();
                    done.complete(null);
                }));
        return done;
    }

    private void checkAlive() throws IOException {
        if (!host.isAlive()) {
            throw new IOException(host + " has ended");
        }
    }

    private final class OpenFile extends AppendFile {
        private final String name;
        private final SimFile file;
        private final Runnable nameSync = disk.beginNameSync();
        private boolean closed;

        OpenFile(String name, SimFile file) {
            this.name = name;
            this.file = file;
        }

        @Override
        public long size() {
            return file.size();
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
            checkOpen();
            int room = disk.roomFor(name, length);
            file.append(bytes, offset, room);
            if (room < length) {
                throw new IOException("No space left on device");
            }
        }

        @Override
        public void truncate(long sizeBytes) throws IOException {
            checkOpen();
            file.truncate(Math.toIntExact(sizeBytes));
        }

        @Override
        public CompletableFuture<Void> sync() {
            if (closed) {
                return CompletableFuture.failedFuture(new IOException("the file is closed"));
            }
            if (disk.isFailingSyncs()) {
                file.failSync();
                return finishLater(() -> {})
                        .thenCompose(_ -> CompletableFuture.failedFuture(new IOException("Input/output error")));
            }
            Runnable contentSync = file.beginSync();
            return finishLater(() -> {
                contentSync.run();
                nameSync.run();
            });
        }

        @Override
        public void close() {
            closed = true;
            file.trim();
        }

        private void checkOpen() throws IOException {
            checkAlive();
            if (closed) {
                throw new IOException("the file is closed");
            }
        }
    }
}

package org.harbinger.runtime;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A {@link Disk} in a folder, which it locks against other processes and marks as one cluster's. */
public final class FileDisk implements Disk, Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(FileDisk.class);
    private static final Pattern NAME = Pattern.compile("[\\w-][\\w.-]*");
    private static final String LOCK_FILE = ".lock";
    private static final String CLUSTER_FILE = ".cluster";
    private static final int READ_BUFFER_BYTES = 64 << 10;

    /** More than one, so that a small file's sync does not wait behind a snapshot's. */
    private static final int SYNC_THREADS = 4;

    /** One writes the next block while the other tells those who waited for the last. */
    private static final int WRITER_THREADS = 2;

    /** Closing any descriptor of a file drops the process's lock on it, so a second opener must not get that far. */
    private static final Set<Path> OPEN_FOLDERS = ConcurrentHashMap.newKeySet();

    private static final ScopedValue<Boolean> MAY_BLOCK = ScopedValue.newInstance();

    private final Path folder;
    private final @Nullable FileChannel lock;
    private final ExecutorService syncs =
            Executors.newFixedThreadPool(SYNC_THREADS, new DefaultThreadFactory("sync", true));
    private final ExecutorService writers =
            Executors.newFixedThreadPool(WRITER_THREADS, new DefaultThreadFactory("sync-log", true));

    private interface Work {
        void run() throws IOException;
    }

    private FileDisk(Path folder, @Nullable FileChannel lock) {
        this.folder = folder;
        this.lock = lock;
    }

    /** Opens {@code folder}, creating it if need be. Fails if it is in use or belongs to another cluster. */
    public static FileDisk open(Path folder, String clusterId) throws IOException {
        PrivateFiles.createFolder(folder);
        Path real = folder.toRealPath();
        if (OPEN_FOLDERS.contains(real)) {
            throw inUse(folder);
        }
        FileChannel lock =
                FileChannel.open(real.resolve(LOCK_FILE), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        FileDisk disk = new FileDisk(real, lock);
        OPEN_FOLDERS.add(real);
        try {
            if (lock.tryLock() == null) {
                throw inUse(folder);
            }
            disk.claimFor(clusterId);
            return disk;
        } catch (IOException failure) {
            disk.close();
            throw failure;
        }
    }

    /** Opens a folder as it is, whichever cluster's, and keeps servers from starting on it. Fails if one runs there. */
    public static FileDisk openStopped(Path folder) throws IOException {
        Path real = folder.toRealPath();
        if (OPEN_FOLDERS.contains(real)) {
            throw inUse(folder);
        }
        // A shared lock needs no right to write. Without the file, no server has run on this folder where it is.
        Path lockFile = real.resolve(LOCK_FILE);
        FileChannel lock = Files.exists(lockFile) ? FileChannel.open(lockFile, StandardOpenOption.READ) : null;
        FileDisk disk = new FileDisk(real, lock);
        OPEN_FOLDERS.add(real);
        if (lock != null && lock.tryLock(0, Long.MAX_VALUE, true) == null) {
            disk.close();
            throw new IOException("a server is running on the data folder " + folder + "; stop it first");
        }
        return disk;
    }

    /** The {@linkplain Credentials#clusterId id} of the credentials that the folder is marked for, unless that mark is missing or damaged. */
    public Optional<String> credentialsId() throws IOException {
        String owner = readMark(folder.resolve(CLUSTER_FILE));
        String ownerSum = readMark(folder.resolve(CLUSTER_FILE + "-sum"));
        return Optional.of(owner)
                .filter(_ -> !owner.isEmpty() && (ownerSum.isEmpty() || ownerSum.equals(sumOf(owner))));
    }

    @Override
    public List<String> list() throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.filter(Files::isRegularFile)
                    .map(file -> file.getFileName().toString())
                    .filter(NAME.asMatchPredicate())
                    .sorted()
                    .toList();
        }
    }

    @Override
    public InputStream read(String name) throws IOException {
        return new BufferedInputStream(Files.newInputStream(path(name)), READ_BUFFER_BYTES);
    }

    @Override
    public AppendFile append(String name) throws IOException {
        return new OpenFile(new RandomAccessFile(path(name).toFile(), "rw"));
    }

    @Override
    public CompletableFuture<Void> rename(String from, String to) {
        try {
            Files.move(path(from), path(to), StandardCopyOption.ATOMIC_MOVE);
            return onSyncThread(() -> PrivateFiles.syncFolder(folder));
        } catch (IOException failure) {
            return CompletableFuture.failedFuture(failure);
        }
    }

    @Override
    public void delete(String name) throws IOException {
        Files.deleteIfExists(path(name));
    }

    @Override
    public long freeBytes() throws IOException {
        return Files.getFileStore(folder).getUsableSpace();
    }

    /** Waits for the syncs under way, then unlocks the folder. */
    @Override
    public void close() throws IOException {
        writers.close();
        syncs.close();
        if (lock != null) {
            lock.close();
        }
        OPEN_FOLDERS.remove(folder);
    }

    /** Runs a task on a thread that no other file's sync can block. Its own syncs run in place. A closed disk drops it. */
    void execute(Runnable task) {
        try {
            writers.execute(() -> ScopedValue.where(MAY_BLOCK, true).run(task));
        } catch (RejectedExecutionException closed) {
            // The process is ending.
        }
    }

    private void claimFor(String clusterId) throws IOException {
        Path marker = folder.resolve(CLUSTER_FILE);
        Path sum = folder.resolve(CLUSTER_FILE + "-sum");
        // A copy that was cut short by a power loss is empty, or all zeros. It names no owner.
        String owner = readMark(marker);
        String ownerSum = readMark(sum);
        boolean damaged = !ownerSum.isEmpty() && !ownerSum.equals(sumOf(owner));
        if (!owner.isEmpty() && !damaged && !owner.equals(clusterId)) {
            throw new IOException("the data folder " + folder + " belongs to another cluster (" + owner
                    + "); these credentials are for " + clusterId
                    + (ownerSum.isEmpty() ? ". If that is only damage, delete " + marker : ""));
        }
        if (!owner.equals(clusterId) || !ownerSum.equals(sumOf(clusterId))) {
            PrivateFiles.write(marker, clusterId + "\n");
            PrivateFiles.write(sum, sumOf(clusterId) + "\n");
            PrivateFiles.syncFolder(folder.resolve(".."));
        }
    }

    private static String sumOf(String clusterId) {
        return Integer.toHexString(Checksum.crc32c(clusterId.getBytes(StandardCharsets.UTF_8)));
    }

    /** Empty if there is none. */
    private static String readMark(Path marker) throws IOException {
        try {
            return Files.readString(marker, StandardCharsets.ISO_8859_1).trim();
        } catch (NoSuchFileException none) {
            return "";
        } catch (AccessDeniedException notOurs) {
            throw notOurs;
        } catch (IOException damaged) {
            LOG.warn("{} cannot be read, and is written anew: {}", marker, damaged.getMessage());
            Files.delete(marker);
            return "";
        }
    }

    private Path path(String name) {
        if (!NAME.matcher(name).matches()) {
            throw new IllegalArgumentException("'" + name + "' is not a plain file name");
        }
        return folder.resolve(name);
    }

    private CompletableFuture<Void> onSyncThread(Work work) {
        CompletableFuture<Void> done = new CompletableFuture<>();
        Executor executor = MAY_BLOCK.isBound() ? Runnable::run : syncs;
        try {
            executor.execute(() -> {
                try {
                    work.run();
                    done.complete(null);
                } catch (IOException failure) {
                    done.completeExceptionally(failure);
                }
            });
        } catch (RejectedExecutionException closed) {
            done.completeExceptionally(new IOException("the disk is closed", closed));
        }
        return done;
    }

    private static IOException inUse(Path folder) {
        return new IOException("the data folder " + folder + " is in use by another server");
    }

    private final class OpenFile extends AppendFile {
        private final RandomAccessFile file;
        private long size;
        private volatile boolean nameSynced;
        private CompletableFuture<Void> allSyncs = CompletableFuture.completedFuture(null);

        OpenFile(RandomAccessFile file) throws IOException {
            this.file = file;
            this.size = file.length();
            file.seek(size);
        }

        @Override
        public long size() {
            return size;
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
            try {
                file.write(bytes, offset, length);
                size += length;
            } catch (IOException partlyWritten) {
                size = file.getFilePointer();
                throw partlyWritten;
            }
        }

        @Override
        public void truncate(long sizeBytes) throws IOException {
            file.setLength(Math.min(size, sizeBytes));
            size = file.getFilePointer();
        }

        @Override
        public CompletableFuture<Void> sync() {
            CompletableFuture<Void> synced = onSyncThread(() -> {
                file.getChannel().force(false);
                if (!nameSynced) {
                    PrivateFiles.syncFolder(folder);
                    nameSynced = true;
                }
            });
            allSyncs = CompletableFuture.allOf(allSyncs, synced);
            return synced;
        }

        @Override
        public void close() throws IOException {
            if (allSyncs.isDone()) {
                file.close();
            } else {
                allSyncs.whenComplete((_, _) -> onSyncThread(file::close));
            }
        }
    }
}

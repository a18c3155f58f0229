package org.harbinger.runtime;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** A {@link Disk} on the heap, for data that need not outlast the process. Thread-safe. */
final class MemoryDisk implements Disk {
    private final Map<String, Contents> files = new TreeMap<>();

    @Override
    public synchronized List<String> list() {
        return List.copyOf(files.keySet());
    }

    @Override
    public synchronized InputStream read(String name) throws IOException {
        Contents contents = files.get(name);
        if (contents == null) {
            throw new NoSuchFileException(name);
        }
        return new ByteArrayInputStream(contents.toByteArray());
    }

    @Override
    public synchronized AppendFile append(String name) {
        return new OpenFile(files.computeIfAbsent(name, _ -> new Contents()));
    }

    @Override
    public synchronized CompletableFuture<Void> rename(String from, String to) {
        Contents contents = files.remove(from);
        if (contents == null) {
            return CompletableFuture.failedFuture(new NoSuchFileException(from));
        }
        files.put(to, contents);
        return CompletableFuture.allOf();
    }

    @Override
    public synchronized void delete(String name) {
        files.remove(name);
    }

    private static final class Contents extends ByteArrayOutputStream {
        synchronized void truncate(long sizeBytes) {
            count = (int) Math.min(count, sizeBytes);
        }
    }

    private static final class OpenFile extends AppendFile {
        private final Contents contents;

        OpenFile(Contents contents) {
            this.contents = contents;
        }

        @Override
        public long size() {
            return contents.size();
        }

        @Override
        public void truncate(long sizeBytes) {
            contents.truncate(sizeBytes);
        }

        @Override
        public CompletableFuture<Void> sync() {
            return CompletableFuture.allOf();
        }

        @Override
        public void write(byte[] bytes, int offset, int length) {
            contents.write(bytes, offset, length);
        }
    }
}

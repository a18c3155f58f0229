package org.harbinger.sim;

import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.random.RandomGenerator;

/** A file's bytes, and how many of them would survive a loss of power. */
final class SimFile {
    private static final int SECTOR_BYTES = 512;
    private static final byte[] NOTHING = new byte[0];

    private ByteBuffer bytes = ByteBuffer.allocate(0);
    private int size;
    private int syncedSize;
    private boolean trimmed;

    /** The synced bytes that an unsynced truncation cut off, and may bring back. They follow {@link #syncedSize}. */
    private byte[] cutOff = NOTHING;

    /** The bytes that a failed sync dropped. They can still be read, but no later sync saves them. */
    private final BitSet dropped = new BitSet();

    private int unreadableFrom = Integer.MAX_VALUE;

    private final List<Sync> syncsUnderWay = new ArrayList<>();

    /** A sync that has begun. A truncation during it takes bytes out of its reach. */
    private static final class Sync {
        int size;
        boolean overtaken;
    }

    int size() {
        return size;
    }

    InputStream read() {
        if (unreadableFrom >= size) {
            return FileBytes.stream(bytes, size);
        }
        return new SequenceInputStream(FileBytes.stream(bytes, unreadableFrom), new InputStream() {
            @Override
            public int read() throws IOException {
                throw new IOException("Input/output error");
            }

            @Override
            public int read(byte[] into, int offset, int length) throws IOException {
                return read();
            }
        });
    }

    void append(byte[] source, int offset, int length) {
        if (size + length > bytes.capacity()) {
            bytes = FileBytes.resized(bytes, size, Math.max(size + length, size + size / (trimmed ? 8 : 2)));
        }
        bytes.put(size, source, offset, length);
        size += length;
    }

    void truncate(int newSize) {
        if (newSize < syncedSize) {
            byte[] longer = new byte[syncedSize - newSize + cutOff.length];
            bytes.get(newSize, longer, 0, syncedSize - newSize);
            System.arraycopy(cutOff, 0, longer, syncedSize - newSize, cutOff.length);
            cutOff = longer;
            syncedSize = newSize;
        }
        if (newSize < size) {
            dropped.clear(newSize, size);
            unreadableFrom = newSize <= unreadableFrom ? Integer.MAX_VALUE : unreadableFrom;
            size = newSize;
            for (Sync sync : syncsUnderWay) {
                sync.size = Math.min(sync.size, newSize);
                sync.overtaken = true;
            }
        }
    }

    /** Begins a sync of the bytes so far. Running the result finishes it. */
    Runnable beginSync() {
        Sync sync = new Sync();
        sync.size = size;
        syncsUnderWay.add(sync);
        return () -> {
            syncsUnderWay.remove(sync);
            if (!sync.overtaken || sync.size > syncedSize) {
                syncedSize = Math.max(syncedSize, sync.size);
                cutOff = NOTHING;
            }
        };
    }

    /** Fails a sync as Linux does, which marks the pages clean without having written them. */
    void failSync() {
        dropped.set(syncedSize, size);
    }

    /** Keeps the synced bytes and a prefix of the rest, whose last sector may be zeros or noise. */
    void losePower(RandomGenerator random) {
        dropped.stream().forEach(index -> bytes.put(index, (byte) 0));
        dropped.clear();
        if (cutOff.length > 0 && random.nextBoolean()) {
            size = syncedSize;
            append(cutOff, 0, cutOff.length);
        } else if (size > syncedSize) {
            size = random.nextBoolean() ? syncedSize : random.nextInt(syncedSize, size + 1);
            int tornFrom = Math.max(syncedSize, size - random.nextInt(SECTOR_BYTES));
            boolean noise = random.nextBoolean();
            for (int i = tornFrom; i < size; i++) {
                bytes.put(i, noise ? (byte) random.nextInt() : 0);
            }
        }
        syncedSize = size;
        cutOff = NOTHING;
    }

    void flipBit(RandomGenerator random) {
        int index = random.nextInt(size);
        bytes.put(index, (byte) (bytes.get(index) ^ (1 << random.nextInt(Byte.SIZE))));
    }

    void makeUnreadable(RandomGenerator random) {
        unreadableFrom = random.nextInt(size);
    }

    /** Gives back the room that was kept for growth. A file that is opened again keeps a little from then on. */
    void trim() {
        if (!trimmed) {
            trimmed = true;
            bytes = FileBytes.resized(bytes, size, size);
        }
    }

    /** A copy in which every byte is synced. */
    SimFile copy() {
        SimFile copy = new SimFile();
        copy.bytes = FileBytes.resized(copy.bytes, 0, size).put(0, bytes, 0, size);
        copy.size = size;
        copy.syncedSize = size;
        return copy;
    }
}

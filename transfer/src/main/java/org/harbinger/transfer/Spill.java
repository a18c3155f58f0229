package org.harbinger.transfer;

import it.unimi.dsi.fastutil.HashCommon;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Groups readings by sensor without holding them all: they go to scratch files by the hash of their id, and come back
 * one file at a time. The files do not outlive the process.
 */
final class Spill implements Closeable {
    private static final long SOURCE_BYTES_PER_PART = 32 << 20;
    private static final int MAX_PARTS = 512;

    private static final class Part {
        final FileChannel file;
        final DataOutputStream out;
        long readings;

        Part() throws IOException {
            file = FileChannel.open(
                    Files.createTempFile("harbinger-history-", ".part"),
                    StandardOpenOption.READ,
                    StandardOpenOption.WRITE,
                    StandardOpenOption.DELETE_ON_CLOSE);
            out = new DataOutputStream(new BufferedOutputStream(Channels.newOutputStream(file)));
        }
    }

    private final List<Part> parts = new ArrayList<>();

    Spill(long sourceBytes) throws IOException {
        for (int i = Math.clamp(Math.ceilDiv(sourceBytes, SOURCE_BYTES_PER_PART), 1, MAX_PARTS); i > 0; i--) {
            parts.add(new Part());
        }
    }

    int parts() {
        return parts.size();
    }

    void add(String id, long line, long timeMillis, double value, int meaning, int[] labels) {
        Part part = parts.get(Math.floorMod(HashCommon.murmurHash3(id.hashCode()), parts.size()));
        try {
            part.out.writeUTF(id);
            part.out.writeLong(line);
            part.out.writeLong(timeMillis);
            part.out.writeDouble(value);
            part.out.writeShort(meaning);
            part.out.writeByte(labels.length);
            for (int label : labels) {
                part.out.writeInt(label);
            }
            part.readings++;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** All readings of some of the sensors, by id. Nothing may be added afterwards. */
    Map<String, Series> read(int index) throws IOException {
        Part part = parts.get(index);
        part.out.flush();
        DataInputStream in =
                new DataInputStream(new BufferedInputStream(Channels.newInputStream(part.file.position(0))));
        Map<String, Series> series = new LinkedHashMap<>();
        for (long i = 0; i < part.readings; i++) {
            Series own = series.computeIfAbsent(in.readUTF(), _ -> new Series());
            own.add(in.readLong(), in.readLong(), in.readDouble(), in.readShort());
            for (int column = 0, columns = in.readByte(); column < columns; column++) {
                own.label(column, in.readInt());
            }
        }
        return series;
    }

    @Override
    public void close() throws IOException {
        for (Part part : parts) {
            part.file.close();
        }
    }
}

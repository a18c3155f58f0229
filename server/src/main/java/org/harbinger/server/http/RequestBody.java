package org.harbinger.server.http;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import org.harbinger.api.Refusal;

/** Collects one request's body. It refuses the request if its route's limit or its caller's memory is too small for that. */
final class RequestBody {
    /** A handler takes about this many times a body's size to parse it and carry it out. */
    private static final int WORK_PER_BYTE = 6;

    /** One that takes a larger body works through it in batches. */
    private static final int MOST_WORK_BYTES = 32 << 20;

    private static final byte[] EMPTY = {};

    private final int mostBytes;
    private final ExchangeMemory memory;
    private byte[] bytes = EMPTY;
    private int size;

    /** Takes room for a declared length at once, so that of several bodies that do not fit together, the first goes through. */
    RequestBody(Route route, long declaredBytes, ExchangeMemory memory) {
        this.mostBytes = route.maxBodyBytes();
        this.memory = memory;
        requireFits(declaredBytes);
        makeRoom((int) Math.max(0, declaredBytes));
    }

    void add(ByteBuf part) {
        int needed = size + part.readableBytes();
        requireFits(needed);
        if (needed > bytes.length) {
            makeRoom((int) Math.min(2L * needed, mostBytes));
        }
        part.getBytes(part.readerIndex(), bytes, size, part.readableBytes());
        size = needed;
    }

    byte[] whole() {
        return size == bytes.length ? bytes : Arrays.copyOf(bytes, size);
    }

    private void requireFits(long length) {
        if (length > mostBytes) {
            throw new Refusal(Refusal.Code.TOO_LARGE, "body", "body must be at most " + mostBytes + " bytes here");
        }
    }

    private void makeRoom(int length) {
        if (length > bytes.length) {
            memory.require(withWork(length) - withWork(bytes.length));
            bytes = Arrays.copyOf(bytes, length);
        }
    }

    private static long withWork(long length) {
        return length + Math.min(WORK_PER_BYTE * length, MOST_WORK_BYTES);
    }
}

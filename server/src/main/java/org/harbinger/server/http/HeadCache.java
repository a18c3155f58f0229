package org.harbinger.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The parsed headers of one loop's recent GET requests, by their bytes. An app's requests usually differ only in their query
 * strings, and equal bytes parse alike, so this needs no parser of its own. Confined to its loop.
 *
 * <p>It belongs to a loop and not to a connection, so that a flood on thousands of connections reads one entry, which stays in
 * the processor's cache. See journal/http-fixed-cost.md.
 */
final class HeadCache {
    // Together these bound the cache at about 2 MB.
    private static final int SLOTS = 256;
    static final int MOST_REQUEST_BYTES = 2 << 10;
    private static final int MOST_HEADERS = 32;

    private static final byte[] START = "GET /".getBytes(ISO_8859_1);
    private static final byte[] VERSION = " HTTP/1.1\r\n".getBytes(ISO_8859_1);

    /** What the requests that differ only in their query strings share. */
    static final class Entry {
        private final int checksum;
        private final byte[] beforeQuery;
        private final byte[] afterQuery;
        /** Nobody may change these. */
        private final HttpHeaders headers;
        /** The last overload for which one of those requests was refused, if any. */
        @Nullable
        Overload overload;

        private Entry(int checksum, byte[] beforeQuery, byte[] afterQuery, HttpHeaders headers) {
            this.checksum = checksum;
            this.beforeQuery = beforeQuery;
            this.afterQuery = afterQuery;
            this.headers = headers;
        }
    }

    /** The head of one of an entry's requests. */
    static final class Head extends DefaultHttpRequest {
        final Entry entry;

        Head(Entry entry, String target) {
            super(HttpVersion.HTTP_1_1, HttpMethod.GET, target, entry.headers, false);
            this.entry = entry;
        }
    }

    private final @Nullable Entry[] entries = new Entry[SLOTS];
    private final CRC32C crc = new CRC32C();

    // The request that was loaded last.
    private final byte[] request = new byte[MOST_REQUEST_BYTES];
    private int length;
    private int pathEnd;
    private int targetEnd;
    private int checksum;

    /** Copies some bytes for the other methods to work on. False if they cannot be a request that this keeps. */
    boolean load(ByteBuf bytes) {
        length = bytes.readableBytes();
        if (length > MOST_REQUEST_BYTES) {
            return false;
        }
        bytes.getBytes(bytes.readerIndex(), request, 0, length);
        if (!hasAt(0, START)) {
            return false;
        }
        int at = START.length;
        while (at < length && isVisible(request[at]) && request[at] != '?') {
            at++;
        }
        pathEnd = at;
        while (at < length && isVisible(request[at])) {
            at++;
        }
        targetEnd = at;
        crc.reset();
        crc.update(request, 0, pathEnd);
        crc.update(request, targetEnd, length - targetEnd);
        checksum = (int) crc.getValue();
        return hasAt(targetEnd, VERSION);
    }

    /** The checksum is compared first, so the time that this takes says nothing about another caller's key. */
    @Nullable
    Entry find() {
        Entry entry = entries[checksum & (SLOTS - 1)];
        return entry != null
                        && entry.checksum == checksum
                        && equals(0, pathEnd, entry.beforeQuery)
                        && equals(targetEnd, length, entry.afterQuery)
                ? entry
                : null;
    }

    /** Call it only if the loaded bytes were exactly one valid request, with no body and with these headers. */
    Entry remember(HttpHeaders headers) {
        Entry entry = new Entry(
                checksum, Arrays.copyOf(request, pathEnd), Arrays.copyOfRange(request, targetEnd, length), headers);
        if (headers.size() <= MOST_HEADERS) {
            entries[checksum & (SLOTS - 1)] = entry;
        }
        return entry;
    }

    /** Does nothing if the entry is not this cache's, as when its request has come from another loop. */
    void noteOverload(Entry entry, Overload overload) {
        if (entry.equals(entries[entry.checksum & (SLOTS - 1)])) {
            entry.overload = overload;
        }
    }

    /** The loaded request's path and query. */
    String target() {
        int from = START.length - 1;
        return new String(request, from, targetEnd - from, ISO_8859_1);
    }

    private static boolean isVisible(byte letter) {
        return letter > ' ' && letter <= '~';
    }

    private boolean hasAt(int from, byte[] expected) {
        return equals(from, Math.min(length, from + expected.length), expected);
    }

    private boolean equals(int from, int to, byte[] expected) {
        return Arrays.equals(request, from, to, expected, 0, expected.length);
    }
}

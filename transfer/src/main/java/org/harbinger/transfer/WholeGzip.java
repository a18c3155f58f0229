package org.harbinger.transfer;

import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.SeekableByteChannel;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;

/**
 * Unzips a file of one part or several, and fails unless the last part ends with the file. Java's own reader takes a
 * later part's damaged header for the file's end.
 */
final class WholeGzip extends GZIPInputStream {
    private static final int BUFFER_BYTES = 1 << 16;
    private static final int TRAILER_BYTES = 8;

    private final SeekableByteChannel file;

    /** Where in the file the inflater's input ends. */
    private long filledTo;

    WholeGzip(SeekableByteChannel file) throws IOException {
        super(Channels.newInputStream(file), BUFFER_BYTES);
        this.file = file;
    }

    @Override
    protected void fill() throws IOException {
        super.fill();
        filledTo = file.position();
    }

    @Override
    public int read(byte[] into, int from, int length) throws IOException {
        int count = super.read(into, from, length);
        if (count < 0 && filledTo - inf.getRemaining() + TRAILER_BYTES != file.size()) {
            throw new ZipException("something follows the last sound part");
        }
        return count;
    }
}

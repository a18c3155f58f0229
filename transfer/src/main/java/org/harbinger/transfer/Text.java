package org.harbinger.transfer;

import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.channels.Channels;
import java.nio.channels.SeekableByteChannel;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;

/** A file's characters, unzipped and strictly decoded, with a bound on how many one row may take. */
final class Text extends Reader {
    static final int MAX_ROW_CHARS = 8 << 20;
    static final int USUAL_GZIP_RATIO = 8;

    /** Zip, old Office, xz and zstd. */
    private static final List<String> OTHER_ARCHIVES = List.of("PK\3", "\320\317\21", "\3757zX", "(\265/\375");

    private final Reader decoded;
    private final String encoding;
    private final boolean zipped;
    private long rowChars;
    private char last;

    private Text(Reader decoded, String encoding, boolean zipped) {
        this.zipped = zipped;
        this.decoded = decoded;
        this.encoding = encoding;
    }

    static Text open(Source source) throws IOException {
        Path file = source.file();
        if (OTHER_ARCHIVES.stream().anyMatch(magic(file)::startsWith)) {
            throw new BadFile("the file is a workbook, or an archive other than gzip; unpack it, or save it as CSV");
        }
        boolean zipped = isGzip(file);
        SeekableByteChannel raw = Files.newByteChannel(file);
        try {
            BOMInputStream bytes = BOMInputStream.builder()
                    .setInputStream(zipped ? new WholeGzip(raw) : Channels.newInputStream(raw))
                    .setByteOrderMarks(ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
                    .get();
            Charset charset = bytes.hasBOM() ? Charset.forName(bytes.getBOMCharsetName()) : source.encoding();
            return new Text(new InputStreamReader(bytes, charset.newDecoder()), charset.name(), zipped);
        } catch (IOException e) {
            raw.close();
            throw asDamage(e, zipped);
        }
    }

    private static BadFile asDamage(IOException failure, boolean zipped) throws IOException {
        if (!zipped) {
            throw failure;
        }
        return new BadFile("the gzipped file is damaged or cut short; fetch it again");
    }

    static boolean isGzip(Path file) throws IOException {
        return magic(file).startsWith("\37\213");
    }

    private static String magic(Path file) throws IOException {
        try (InputStream bytes = Files.newInputStream(file)) {
            return new String(bytes.readNBytes(4), StandardCharsets.ISO_8859_1);
        }
    }

    /** Whether what has been read ends with a line break or a quote, as a cell that is cut short does not. */
    boolean endsCell() {
        return last == '\n' || last == '\r' || last == '"';
    }

    void endRow() {
        rowChars = 0;
    }

    @Override
    public int read(char[] into, int from, int length) throws IOException {
        if (rowChars > MAX_ROW_CHARS) {
            throw new BadFile("a row is over " + MAX_ROW_CHARS + " characters long; look for an unclosed quote");
        }
        try {
            int count = decoded.read(into, from, length);
            if (count > 0) {
                rowChars += count;
                last = into[from + count - 1];
            }
            return count;
        } catch (CharacterCodingException e) {
            throw new BadFile("the file is not " + encoding + " text; name its encoding, such as"
                    + " --encoding windows-1252 for a Western European spreadsheet, or save it as UTF-8");
        } catch (IOException e) {
            throw asDamage(e, zipped);
        }
    }

    @Override
    public void close() throws IOException {
        decoded.close();
    }
}

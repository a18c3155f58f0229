package org.harbinger.transfer;

import java.io.IOException;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;

/** A file's characters, strictly decoded, with a bound on how many one row may take. */
final class Text extends Reader {
    static final int MAX_ROW_CHARS = 8 << 20;

    private final Reader decoded;
    private final String encoding;
    private long rowChars;

    private Text(Reader decoded, String encoding) {
        this.decoded = decoded;
        this.encoding = encoding;
    }

    static Text open(Source source) throws IOException {
        BOMInputStream bytes = BOMInputStream.builder()
                .setPath(source.file())
                .setByteOrderMarks(ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
                .get();
        Charset charset = bytes.hasBOM() ? Charset.forName(bytes.getBOMCharsetName()) : source.encoding();
        return new Text(new InputStreamReader(bytes, charset.newDecoder()), charset.name());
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
            rowChars += count;
            return count;
        } catch (CharacterCodingException e) {
            throw new BadFile("the file is not " + encoding + " text; name its encoding, such as"
                    + " --encoding windows-1252 for a Western European spreadsheet, or save it as UTF-8");
        }
    }

    @Override
    public void close() throws IOException {
        decoded.close();
    }
}

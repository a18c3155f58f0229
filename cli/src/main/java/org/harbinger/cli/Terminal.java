package org.harbinger.cli;

import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import org.apache.commons.io.output.WriterOutputStream;

/** Keeps users' text from driving a terminal. A control character is written as JSON escapes it, so JSON stays exact. */
final class Terminal {
    /** For the command's own colours and redrawn lines, which hold no user's text. */
    static final PrintStream RAW_OUT = System.out;

    static final PrintStream RAW_ERR = System.err;

    private static final int FILE_TYPE_MASK = 0xF000;
    private static final int PIPE = 0x1000;
    private static final int CHARACTER_DEVICE = 0x2000;

    private Terminal() {}

    /** Guards all that is printed or logged from now on, since a log too ends up on a terminal. */
    static void guardStandardStreams() {
        System.setOut(guarded(RAW_OUT));
        System.setErr(guarded(RAW_ERR));
    }

    /** Prints data such as JSON, which is UTF-8 in any locale. */
    static void printUtf8(byte[] text) throws IOException {
        System.out.flush();
        Writer out = guarded(new OutputStreamWriter(RAW_OUT, StandardCharsets.UTF_8));
        out.write(new String(text, StandardCharsets.UTF_8));
        out.flush();
    }

    /** Whether some of standard output was lost, as on a full disk. A {@link PrintStream} throws nothing for that. */
    static boolean lostOutput() {
        System.out.flush();
        return RAW_OUT.checkError();
    }

    static boolean outputIsPipe() {
        return hasType(Path.of("/dev/stdout"), PIPE);
    }

    /** Unlike {@link System#console}, it does not ask that standard input be a terminal too. */
    static boolean mayBeOne(Path file) {
        return hasType(file, CHARACTER_DEVICE);
    }

    private static boolean hasType(Path file, int type) {
        try {
            return ((int) Files.getAttribute(file, "unix:mode") & FILE_TYPE_MASK) == type;
        } catch (IOException | UnsupportedOperationException _) {
            return false;
        }
    }

    static Writer guarded(Writer out) {
        return new Escaping(out);
    }

    private static PrintStream guarded(PrintStream raw) {
        try {
            return new PrintStream(
                    WriterOutputStream.builder()
                            .setWriter(guarded(new OutputStreamWriter(raw, raw.charset())))
                            .setCharset(raw.charset())
                            .get(),
                    true,
                    raw.charset());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static final class Escaping extends Writer {
        private final Writer out;

        /** A carriage return waits for the next character: alone, it would let a text overwrite its line. */
        private boolean returning;

        Escaping(Writer out) {
            this.out = out;
        }

        @Override
        public void write(char[] text, int from, int length) throws IOException {
            StringBuilder shown = new StringBuilder(length);
            for (int i = from; i < from + length; i++) {
                char c = text[i];
                if (returning) {
                    shown.append(c == '\n' ? "\r" : escape('\r'));
                }
                returning = c == '\r';
                if (isHarmless(c)) {
                    shown.append(c);
                } else if (!returning) {
                    shown.append(escape(c));
                }
            }
            out.append(shown);
        }

        private static boolean isHarmless(char c) {
            boolean reorders = (c >= 0x202A && c <= 0x202E) || (c >= 0x2066 && c <= 0x2069);
            return c == '\n' || c == '\t' || !(Character.isISOControl(c) || reorders);
        }

        private static String escape(char c) {
            return "\\u" + HexFormat.of().toHexDigits(c);
        }

        @Override
        public void flush() throws IOException {
            out.flush();
        }

        @Override
        public void close() throws IOException {
            out.close();
        }
    }
}

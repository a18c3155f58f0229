package org.harbinger.lab.burn;

import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Hands on what one thread writes to the standard error stream. That stream is diverted while any thread has a tap. */
public final class StandardErrorTap implements AutoCloseable {
    private static final ThreadLocal<@Nullable StandardErrorTap> OWN = new ThreadLocal<>();

    private static PrintStream real = System.err;
    private static int taps;

    private final IntConsumer reader;
    private final boolean echoes;

    private StandardErrorTap(IntConsumer reader, boolean echoes) {
        this.reader = reader;
        this.echoes = echoes;
    }

    /** Gives {@code reader} each byte of this thread's until closed. Unless it {@code echoes}, they go no further. */
    public static synchronized StandardErrorTap open(IntConsumer reader, boolean echoes) {
        if (taps++ == 0) {
            real = System.err;
            System.setErr(new PrintStream(new Fork(real), true, StandardCharsets.UTF_8));
        }
        StandardErrorTap tap = new StandardErrorTap(reader, echoes);
        OWN.set(tap);
        return tap;
    }

    @Override
    public void close() {
        OWN.remove();
        synchronized (StandardErrorTap.class) {
            if (--taps == 0) {
                System.setErr(real);
            }
        }
    }

    private static final class Fork extends OutputStream {
        private final PrintStream real;

        Fork(PrintStream real) {
            this.real = real;
        }

        @Override
        public void write(int oneByte) {
            write(new byte[] {(byte) oneByte}, 0, 1);
        }

        @Override
        public void write(byte[] bytes, int from, int count) {
            StandardErrorTap tap = OWN.get();
            for (int at = from; tap != null && at < from + count; at++) {
                tap.reader.accept(bytes[at]);
            }
            if (tap == null || tap.echoes) {
                real.write(bytes, from, count);
            }
        }

        @Override
        public void flush() {
            real.flush();
        }
    }
}

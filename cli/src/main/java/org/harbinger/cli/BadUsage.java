package org.harbinger.cli;

import java.util.function.Supplier;
import org.harbinger.api.Refusal;

/** Arguments that are missing or exclude each other, in a way that the parser cannot see. The command exits with 2. */
public final class BadUsage extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    BadUsage(String message) {
        super(message);
    }

    private BadUsage(String message, Throwable cause) {
        super(message, cause);
    }

    /** Gives what {@code reading} makes of some arguments. It must use no file and ask no server, since any fault is laid to them. */
    public static <T> T unlessUnderstood(Supplier<T> reading) {
        try {
            return reading.get();
        } catch (Refusal | IllegalArgumentException bad) {
            throw new BadUsage(String.valueOf(bad.getMessage()), bad);
        }
    }

    /** As {@link #unlessUnderstood}, for checks that give nothing. */
    static void unlessPassed(Runnable checks) {
        var _ = unlessUnderstood(() -> {
            checks.run();
            return true;
        });
    }

    /** The message is the argument's name, followed by {@code problem}. */
    public static void unless(boolean valid, String argument, String problem) {
        if (!valid) {
            throw new BadUsage(argument + " " + problem);
        }
    }
}

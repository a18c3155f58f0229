package org.harbinger.cli;

/** Arguments that are missing or exclude each other, in a way that the parser cannot see. The command exits with 2. */
final class BadUsage extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    BadUsage(String message) {
        super(message);
    }

    /** The message is the argument's name, followed by {@code problem}. */
    static void unless(boolean valid, String argument, String problem) {
        if (!valid) {
            throw new BadUsage(argument + " " + problem);
        }
    }
}

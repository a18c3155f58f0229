package org.harbinger.index.shard;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.Deque;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.shard.wire.Command;

/**
 * Parses each of a replica's commands once. A command that waits in the log is asked for its keys again whenever an earlier
 * one has been applied, and is then applied itself. Only the group's loop may use it.
 */
final class ParsedCommands {
    /** About one entry of pushes from each server, and one of contacts. */
    private static final int MOST_KEPT = 8;

    private record Parsed(ByteString bytes, Command command) {}

    /** In the order of the log. */
    private final Deque<Parsed> waiting = new ArrayDeque<>();

    /** For a command that has yet to be applied. */
    Command peek(ByteString bytes) {
        for (Parsed parsed : waiting) {
            if (parsed.bytes.equals(bytes)) {
                return parsed.command;
            }
        }
        Command command = Futures.parse(Command.parser(), bytes);
        if (waiting.size() < MOST_KEPT) {
            waiting.add(new Parsed(bytes, command));
        }
        return command;
    }

    /** For the command that is being applied. Any that were kept before it have been cut from the log. */
    Command take(ByteString bytes) {
        for (Parsed parsed = waiting.poll(); parsed != null; parsed = waiting.poll()) {
            if (parsed.bytes.equals(bytes)) {
                return parsed.command;
            }
        }
        return Futures.parse(Command.parser(), bytes);
    }
}

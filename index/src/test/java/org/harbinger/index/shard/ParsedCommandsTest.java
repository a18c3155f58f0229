package org.harbinger.index.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import org.harbinger.index.shard.wire.Command;
import org.harbinger.index.shard.wire.Observe;
import org.junit.jupiter.api.Test;

class ParsedCommandsTest {
    private final ParsedCommands commands = new ParsedCommands();

    @Test
    void commandsThatWaitTogetherAreEachParsedOnce() {
        Command first = commands.peek(bytes(1));
        Command second = commands.peek(bytes(2));

        assertThat(commands.take(bytes(1))).isSameAs(first);
        assertThat(commands.peek(bytes(2))).isSameAs(second);
        assertThat(commands.take(bytes(2))).isSameAs(second);
    }

    @Test
    void oneThatWasCutFromTheLogIsForgotten() {
        Command cut = commands.peek(bytes(1));

        assertThat(commands.take(bytes(2)).toByteString()).isEqualTo(bytes(2));
        assertThat(commands.peek(bytes(1))).isEqualTo(cut).isNotSameAs(cut);
    }

    private static ByteString bytes(long atMillis) {
        return Command.newBuilder()
                .setObserve(Observe.newBuilder().setAtMs(atMillis))
                .build()
                .toByteString();
    }
}

package org.harbinger.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("fast")
class WarningsTest implements Clock {
    private final List<String> lines = new ArrayList<>();
    private final Warnings warnings = new Warnings(this, lines::add);
    private long nanos;

    @Test
    void aFloodIsCountedAndNotLogged() {
        for (int gateway = 0; gateway < 6_000; gateway++) {
            warnings.warn("Cannot reach " + gateway);
        }
        nanos += TimeUnit.MINUTES.toNanos(1);
        warnings.warn("Cannot reach \033[2J");

        assertThat(lines).hasSize(Warnings.MOST_A_MINUTE + 1);
        assertThat(lines.getLast()).startsWith("Cannot reach ?[2J (5980 earlier");
    }

    @Override
    public long monotonicNanos() {
        return nanos;
    }

    @Override
    public long wallMillis() {
        return 0;
    }
}

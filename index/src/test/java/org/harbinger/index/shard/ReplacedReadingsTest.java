package org.harbinger.index.shard;

import static org.assertj.core.api.Assertions.assertThat;

import org.harbinger.index.shard.ReplacedReadings.Replaced;
import org.harbinger.index.shard.ReplacedReadings.Since;
import org.harbinger.index.shard.wire.Command;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplacedReadingsTest {
    private final OneDock dock = new OneDock();
    private final ReplacedReadings replaced = dock.state.replaced;
    private long entry;

    @Test
    void aRepeatReplacesNothing() {
        push(1, 0);
        push(2, 0);
        dock.push(2, dock.nowMillis);

        assertThat(replaced.since(1, entry).replaced())
                .extracting(Replaced::value)
                .containsExactly(1.0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anEditThatASealedRangeRefusesMakesNoNoteToHoldUpItsSplit(boolean isSealed) {
        push(1, 0);
        long pushEntry = entry;
        if (isSealed) {
            dock.state.setWritableToCell(dock.state.table.cell(dock.slot()));
        }
        Command.Builder edit = Command.newBuilder();
        edit.getPlaceBuilder().addRowsBuilder().setId("s");

        replaced.begin(++entry, 0);
        replaced.beforeEdits(dock.state, edit.build());

        assertThat(replaced.since(pushEntry, entry).replaced()).hasSize(isSealed ? 0 : 1);
    }

    @Test
    void aPushThatWaitsForAReadIsKeptWithoutANumber() {
        push(1, 0);
        dock.charge(false);
        push(20, 0);
        push(2, 0);

        Replaced peak = replaced.since(1, entry).replaced().getLast();
        assertThat(peak.value()).isEqualTo(20);
        assertThat(peak.isShown()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itSaysWhatItHasDroppedForLackOfRoom(boolean closes) {
        push(1, 0);
        push(closes ? OneDock.OUT : 2, 0);
        for (int n = 0; n <= ReplacedReadings.MOST_KEPT; n++) {
            push(n % 20, 0);
        }

        Since since = replaced.since(1, entry);
        assertThat(since.replaced()).hasSize(ReplacedReadings.MOST_KEPT);
        assertThat(since.isWhole()).isFalse();
        assertThat(since.lacksUnnumbered()).isEqualTo(closes);
        assertThat(replaced.since(3, entry).isWhole()).isTrue();
    }

    @Test
    void itKeepsNothingForOverFifteenSeconds() {
        push(1, 0);
        push(2, 0);
        push(3, 15_000_000_001L);

        assertThat(replaced.since(0, entry).replaced())
                .extracting(Replaced::value)
                .containsExactly(2.0);
        assertThat(replaced.since(1, entry).isWhole()).isFalse();
    }

    @Test
    void entriesThatCameInASnapshotMayHaveHeldAnything() {
        push(1, 0);
        replaced.skippedEntries();
        entry = 5;

        assertThat(replaced.since(1, entry).lacksUnnumbered()).isTrue();
        assertThat(replaced.since(5, entry).lacksUnnumbered()).isFalse();
        push(2, 0);
        assertThat(replaced.since(1, entry).lacksUnnumbered()).isTrue();
        assertThat(replaced.since(5, entry).lacksUnnumbered()).isFalse();
    }

    private void push(double value, long nanos) {
        replaced.begin(++entry, nanos);
        dock.nowMillis += 10;
        dock.push(value, dock.nowMillis);
    }
}

package org.harbinger.index.search;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RoomTest {
    private static final int MEGABYTE = 1 << 20;

    private final Room room = new Room(2 * MEGABYTE);

    @Test
    void refusesOnlyLargePartsWhileItIsFull() {
        Room.Claim first = room.claim();
        assertThat(first.tryAdd(2 * MEGABYTE)).isTrue();

        assertThat(room.claim().tryAdd(MEGABYTE)).isFalse();
        assertThat(room.claim().tryAdd(1_000)).isTrue();

        first.close();
        assertThat(room.claim().tryAdd(2 * MEGABYTE)).isTrue();
        assertThat(room.claim().tryAdd(MEGABYTE)).isFalse();
    }

    @Test
    void aPartThatComesAfterItsQueryHasEndedTakesNoRoom() {
        Room.Claim ended = room.claim();
        ended.close();

        assertThat(ended.tryAdd(MEGABYTE)).isTrue();
        assertThat(room.claim().tryAdd(2 * MEGABYTE)).isTrue();
    }
}

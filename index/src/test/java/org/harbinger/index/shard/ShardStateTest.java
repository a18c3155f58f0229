package org.harbinger.index.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.harbinger.api.Area;
import org.harbinger.api.Family;
import org.harbinger.core.geo.Cells;
import org.harbinger.core.geo.Shape;
import org.harbinger.index.shard.wire.Carried;
import org.harbinger.index.shard.wire.Charge;
import org.harbinger.index.shard.wire.Close;
import org.harbinger.index.shard.wire.Contacts;
import org.harbinger.index.shard.wire.Depart;
import org.harbinger.index.shard.wire.Ending;
import org.harbinger.index.shard.wire.Freeze;
import org.harbinger.index.shard.wire.KindSpec;
import org.harbinger.index.shard.wire.Leaver;
import org.harbinger.index.shard.wire.Open;
import org.harbinger.index.shard.wire.OpenCharge;
import org.harbinger.index.shard.wire.Place;
import org.harbinger.index.shard.wire.Registration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The rules that every replica applies, whatever its leader proposes. */
@Tag("fast")
class ShardStateTest {
    private static final long CELL = Cells.of(51.5, 0);

    private ShardState state = opened();

    @Test
    void refusesAFourthReadUntilTheBucketRefills() {
        place(1, null);
        assertThat(List.of(read(10), read(10), read(10), read(10))).containsExactly(1L, 2L, 3L, 0L);
        assertThat(read(130_009)).isZero();
        assertThat(read(130_010)).isEqualTo(4);
    }

    @Test
    void aChargeCountsFromWhenItClosesAndBlocksOthersUntilThen() {
        place(1, null);
        long seq = charge(10);
        assertThat(charge(9_000_000)).isZero();
        close(9_000_000, seq, Ending.ENDING_UNKNOWN, 0);
        assertThat(List.of(read(9_000_000), read(9_000_000), read(9_000_000))).containsExactly(2L, 3L, 0L);
    }

    @Test
    void aLateOrInvalidReplyNeverReplacesAReading() {
        place(1, null);
        read(10);
        read(20);
        close(30, 1, Ending.ENDING_READING, 3);
        close(40, charge(40), Ending.ENDING_READING, -999);
        close(900_000, charge(900_000), Ending.ENDING_STALE_READING, 4);

        assertThat(state.table.seq(0)).isEqualTo(2);
        assertThat(state.table.value(0)).isEqualTo(7);
        assertThat(state.table.misses(0)).isEqualTo(2);
    }

    @Test
    void anEntryOfAPastTermChangesNothing() {
        place(1, null);
        Accounts.apply(
                state, Contacts.newBuilder().setTerm(2).setOpensTerm(true).build(), (_, _) -> {});
        assertThat(apply(10, Contacts.newBuilder().addCharges(charge()))).isEmpty();
        assertThat(state.table.lastSeq(0)).isZero();
    }

    @Test
    void aDebtThatArrivesAtAnIdleShardIsNotForgiven() {
        place(1, null);
        List.of(10, 10, 10).forEach(this::read);
        Carried carried = new Registrar(state, 0)
                .freeze(Freeze.newBuilder().addRows(leaver(2)).build())
                .getFirst()
                .getCarried();
        assertThat(read(900_000)).as("frozen at the source").isZero();

        state = opened();
        place(2, carried);

        assertThat(read(50_000_000)).isZero();
        assertThat(read(50_130_000)).isEqualTo(4);
    }

    @Test
    void aLatePlaceDoesNotBringBackASensorThatLeft() {
        place(1, null);
        new Registrar(state, 0).depart(Depart.newBuilder().addRows(leaver(2)).build());
        place(1, null);
        assertThat(state.table.size()).isZero();
        place(3, null);
        assertThat(state.table.size()).isOne();
    }

    @Test
    void aMoveWithinTheShardLeavesAFenceForWhenItSplits() {
        place(1, null);
        place(2, null);
        new Registrar(state, 0).depart(Depart.newBuilder().addRows(leaver(2)).build());
        assertThat(state.table.size()).isOne();
        assertThat(state.fences.get("s").getVersion()).isEqualTo(2);
    }

    @Test
    void distrustSpendsTheLedgerHidesTheReadingAndRaisesTheNumber() {
        place(1, null);
        read(10);
        Accounts.distrust(state, 1L << 40, false);

        assertThat(state.table.seq(0)).isZero();
        assertThat(read(1_000_000)).isZero();
        assertThat(read(1_259_999)).isZero();
        assertThat(read(1_260_000)).isGreaterThan(1L << 40);
    }

    @Test
    void aSavedStateKeepsLedgersOpenChargesAndFences() throws IOException {
        place(1, null);
        read(10);
        read(10);
        long open = charge(10);
        new Registrar(state, 0)
                .depart(Depart.newBuilder().addRows(leaver(5).setId("gone")).build());
        ShardImage before = ShardImage.capture(state).get();
        ByteArrayOutputStream saved = new ByteArrayOutputStream();
        before.writeTo(saved);

        state = ShardImage.read(new ByteArrayInputStream(saved.toByteArray())).toState(new SplittableRandom(1), 0);

        assertThat(ShardImage.capture(state).get().rows()).isEqualTo(before.rows());
        assertThat(state.fences).containsKey("gone");
        close(20, open, Ending.ENDING_NO_REPLY, 0);
        assertThat(read(100_000)).isZero();
    }

    @Test
    void aChangePinnedAtASealedParentShowsItsChildAsItWasSealed() {
        place(1, null);
        ShardState child = ShardImage.childOf(state, CELL).get().toState(new SplittableRandom(1), 0);
        new Registrar(state, 0).place(Place.getDefaultInstance());
        long pinned = state.table.change();
        assertThat(child.table.change()).isGreaterThanOrEqualTo(pinned);

        child.writableToCell = Cells.END;
        new Registrar(child, 0).depart(Depart.newBuilder().addRows(leaver(2)).build());

        List<String> listed = new ArrayList<>();
        child.table.find(Shape.of(Area.EVERYWHERE), pinned, (slot, _) -> listed.add(child.table.id(slot)));
        assertThat(child.table.size()).isZero();
        assertThat(listed).containsExactly("s");
    }

    @Test
    void aRowForAnEarlierKindOfThatNameIsRefusedAndHaltsNothing() {
        state = opened(Family.CONTINUOUS);
        place(1, null);
        Carried carried = state.rows().registration(0, true).getCarried();

        state = opened();
        place(2, carried);

        assertThat(state.table.size()).isZero();
    }

    static ShardState opened() {
        return opened(Family.COUNT);
    }

    private static ShardState opened(Family family) {
        KindSpec.Builder kind = KindSpec.newBuilder()
                .setName("bike-dock")
                .setFamily(family.ordinal())
                .setMax(100);
        ShardState state = ShardImage.empty(
                        Open.newBuilder().setKind(kind).setToCell(Cells.END).build())
                .toState(new SplittableRandom(1), 0);
        Accounts.apply(
                state, Contacts.newBuilder().setTerm(1).setOpensTerm(true).build(), (_, _) -> {});
        return state;
    }

    private void place(long version, Carried carried) {
        Registration.Builder row = Registration.newBuilder()
                .setId("s")
                .setVersion(version)
                .setGateway("g")
                .setLat(51.5)
                .setReadsPerHour(30);
        new Registrar(state, 0)
                .place(Place.newBuilder()
                        .addRows(carried == null ? row : row.setCarried(carried))
                        .build());
    }

    private static Leaver.Builder leaver(long version) {
        return Leaver.newBuilder().setId("s").setVersion(version).setCell(CELL);
    }

    private long read(long tickMillis) {
        long seq = charge(tickMillis);
        close(tickMillis, seq, Ending.ENDING_READING, 7);
        return seq;
    }

    private static Charge.Builder charge() {
        return Charge.newBuilder()
                .setId("s")
                .setCharge(OpenCharge.newBuilder().setGateway("g").setChargedAtMs(1_800_000_000_000L));
    }

    private long charge(long tickMillis) {
        return apply(tickMillis, Contacts.newBuilder().addCharges(charge())).getFirst();
    }

    private void close(long tickMillis, long seq, Ending ending, double value) {
        apply(
                tickMillis,
                Contacts.newBuilder()
                        .addCloses(Close.newBuilder()
                                .setId("s")
                                .setSeq(seq)
                                .setEnding(ending)
                                .setValue(value)));
    }

    private List<Long> apply(long tickMillis, Contacts.Builder entry) {
        return Accounts.apply(
                state,
                entry.setTerm(1)
                        .setTickMs(tickMillis)
                        .setSeenChange(state.table.change())
                        .build(),
                (_, _) -> {});
    }
}

package org.harbinger.core.forecast;

import org.jspecify.annotations.Nullable;
import java.util.Objects;
import java.util.ArrayList;
import java.util.List;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.IntFunction;
import org.harbinger.api.Kind;
import org.harbinger.core.search.ForecastTime;

/** The models of a shard's sensors, each with its current curve, packed in pages of bytes. */
final class ModelRows {
    /** The slots of a page share a lock. */
    static final int PAGE_SLOTS = 256;

    private static final int SCRATCHES = 8;
    private static final int NO_CURVE = -1;

    private static final int MOST_KINDS_A_THREAD = 16;
private static final ThreadLocal<List<ModelScratch>> THREADS_OWN = ThreadLocal.withInitial(ArrayList::new);

    private final Kind kind;
private final Scale scale;
    private final int modelBytes;
    private final int rowBytes;
    private final ModelScratch[] scratches = new ModelScratch[SCRATCHES];
    private volatile byte[][] pages = {};

    ModelRows(Kind kind, Scale scale) {
        this.kind = kind; this.scale = scale;
        modelBytes = SensorModel.bytes(kind);
        rowBytes = modelBytes + new Curve(kind).bytes();
        Arrays.setAll(scratches, _ -> new ModelScratch(this));
    }

    /** Writer thread only. */
    void reserve(int slot) {
        while (slot / PAGE_SLOTS >= pages.length) {
            byte[][] grown = Arrays.copyOf(pages, pages.length + 1);
            grown[pages.length] = new byte[PAGE_SLOTS * rowBytes];
            pages = grown;
        }
    }

    /** How many slots there is room for. */
    int slots() {
        return pages.length * PAGE_SLOTS;
    }

    /** Writer thread only. It needs no lock, since readers write nothing but curves. */
    byte[] export(int slot) {
        return SensorModel.wrap(kind, pages[slot / PAGE_SLOTS], startOf(slot));
    }

    /** Loads a slot's last reading with no scratch, and returns whether there is one. As for {@link #export}, writer thread only. */
    boolean peekLast(int slot, Track into) {
        ByteBuffer row = ByteBuffer.wrap(pages[slot / PAGE_SLOTS]).position(startOf(slot));
        Packing.of(kind.family()).readLast(row, into);
        return !into.isEmpty();
    }

    /** As {@link #peekLast}, for the whole track. */
    Track peek(int slot) {
        Track track = new Track(kind.family());
        Packing.of(kind.family())
                .read(ByteBuffer.wrap(pages[slot / PAGE_SLOTS]).position(startOf(slot)), track);
        return track;
    }

    /** As {@link #export} for every slot, put off until it is needed. */
    IntFunction<byte[]> capture() {
        byte[][] copies = Arrays.stream(pages).map(byte[]::clone).toArray(byte[][]::new);
        return slot -> SensorModel.wrap(kind, copies[slot / PAGE_SLOTS], startOf(slot));
    }

    private int startOf(int slot) {
        return slot % PAGE_SLOTS * rowBytes;
    }

    /** Where a slot's row is unpacked. Hold its monitor while using it: that is the lock of the slot's page. */
    ModelScratch scratchOf(int slot) {
        return scratches[slot / PAGE_SLOTS % SCRATCHES];
    }

    /**
 * The calling thread's own scratch, which it must {@linkplain ModelScratch#giveBack give back}. A search uses this one, since those of
 * a hundred shards would be in no cache of its core. It still needs the monitor of {@link #scratchOf} for each slot.
 */
ModelScratch borrowScratch() {
List<ModelScratch> own = THREADS_OWN.get();
for (int i = 0; i < own.size(); i++) {
if (own.get(i).rows == null && own.get(i).model.kind.equals(kind)) {
return own.get(i).lendTo(this);
}
}
if (own.size() == MOST_KINDS_A_THREAD) { own.removeFirst(); }
own.add(new ModelScratch(this));
return own.getLast();
}

/** Working copies of one model and one curve. */
static final class ModelScratch {
        final SensorModel model;
        final Track track;
        final Predictor predictor;
        final Curve curve;
        final ShiftResponse response;
        final Sketch sketch;
        /** A curve for a later time. It must not take the place of the row's, which the next query about now needs. */
        private final ByteBuffer laterCurve;

        private int laterSlot = -1;

        /** Null while a thread's own is not in use, so that it keeps no shard. */
private @Nullable ModelRows rows;

private ModelScratch(ModelRows rows) {
this.rows = rows;
sketch = new Sketch(rows.kind);
laterCurve = ByteBuffer.allocate(rows.rowBytes - rows.modelBytes);
model = new SensorModel(rows.kind);
            track = model.track;
            predictor = new Predictor(model);
            curve = predictor.curve;
            response = ShiftResponse.of(model, curve, rows.scale); }

private ModelScratch lendTo(ModelRows borrower) {
rows = borrower;
response.useScale(borrower.scale);
return this;
}

void giveBack() { rows = null; }

private ByteBuffer row(int slot) {
ModelRows all = Objects.requireNonNull(rows);
return ByteBuffer.wrap(all.pages[slot / PAGE_SLOTS]).position(all.startOf(slot));
}

private ByteBuffer curveOf(int slot) {
ByteBuffer row = row(slot);
return row.position(row.position() + Objects.requireNonNull(rows).modelBytes);
}

        void load(int slot) {
            model.read(row(slot));
        }

        void loadTrack(int slot, Track into) {
            model.layout.read(row(slot), into);
        }

        /** Loads the last reading alone, and returns whether there is one. */
        boolean loadLast(int slot) {
laterSlot = -1; // Another scratch may have changed the row since this one held its lock.

            model.layout.readLast(row(slot), track);
            return !track.isEmpty();
        }

        void store(int slot, SensorModel changed) {
            changed.write(row(slot));
            forgetCurve(slot);
        }

        void forgetCurve(int slot) {
            curveOf(slot).putInt(NO_CURVE);
            laterSlot = -1;
        }

        /** After {@link #loadLast}, loads the curve that covers the time asked about, and makes it if none is kept. */
        void loadCurve(int slot, ForecastTime time, KindModel kindModel) {
            int stride = Curve.strideAt(track.ageMillis(time.atMillis()));
            boolean inRow = stride == Curve.strideAt(track.ageMillis(time.nowMillis()));
            ByteBuffer kept = inRow ? curveOf(slot) : laterCurve.rewind();
            int start = kept.position();
            if (kept.getInt(start) != stride || (!inRow && laterSlot != slot)) {
                load(slot);
                predictor.predict(kindModel, stride);
                curve.write(kept.position(start));
                laterSlot = inRow ? laterSlot : slot;
            }
            curve.read(kept.position(start));
        }
    }
}

package org.harbinger.core.forecast;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.harbinger.api.Kind;
import org.harbinger.core.forecast.model.Curve;
import org.harbinger.core.forecast.model.KindModel;
import org.harbinger.core.forecast.model.KindSwing;
import org.harbinger.core.forecast.model.Packing;
import org.harbinger.core.forecast.model.Predictor;
import org.harbinger.core.forecast.model.SensorModel;
import org.harbinger.core.forecast.model.Track;
import org.harbinger.core.forecast.neighbours.Neighbours;
import org.harbinger.core.forecast.neighbours.ShiftResponse;
import org.harbinger.core.forecast.neighbours.StoredModels;
import org.harbinger.core.search.ForecastTime;

/** The models of a shard's sensors, each with its current curve, packed in pages of bytes. */
final class ModelRows implements StoredModels {
    /** The slots of a page share a lock. */
    static final int PAGE_SLOTS = 256;

    private static final int SCRATCHES = 8;
    private static final int NO_CURVE = -1;

    private static final class Page {
        final byte[] bytes;
        final ByteBuffer cursor;

        Page(int size) {
            bytes = new byte[size];
            cursor = ByteBuffer.wrap(bytes);
        }
    }

    private final Kind kind;
    private final int modelBytes;
    private final int rowBytes;
    private final ModelScratch[] scratches = new ModelScratch[SCRATCHES];
    private volatile Page[] pages = {};

    ModelRows(Kind kind, Neighbours neighbours, KindSwing kindSwing) {
        this.kind = kind;
        modelBytes = SensorModel.bytes(kind);
        rowBytes = modelBytes + new Curve(kind).bytes();
        Arrays.setAll(scratches, _ -> new ModelScratch(neighbours, kindSwing));
    }

    /** Writer thread only. */
    void reserve(int slot) {
        while (slot / PAGE_SLOTS >= pages.length) {
            Page[] grown = Arrays.copyOf(pages, pages.length + 1);
            grown[pages.length] = new Page(PAGE_SLOTS * rowBytes);
            pages = grown;
        }
    }

    /** How many slots there is room for. */
    int slots() {
        return pages.length * PAGE_SLOTS;
    }

    /** Writer thread only. It needs no lock, since readers write nothing but curves. */
    byte[] export(int slot) {
        return SensorModel.wrap(kind, pages[slot / PAGE_SLOTS].bytes, startOf(slot));
    }

    /** As {@link #export}, it needs no scratch and no lock. */
    @Override
    public boolean peekLast(int slot, Track into) {
        ByteBuffer row = ByteBuffer.wrap(pages[slot / PAGE_SLOTS].bytes).position(startOf(slot));
        Packing.of(kind.family()).readLast(row, into);
        return !into.isEmpty();
    }

    @Override
    public Track peek(int slot) {
        Track track = new Track(kind.family());
        Packing.of(kind.family())
                .read(ByteBuffer.wrap(pages[slot / PAGE_SLOTS].bytes).position(startOf(slot)), track);
        return track;
    }

    @Override
    public void change(int slot, Consumer<SensorModel> action) {
        ModelScratch scratch = scratchOf(slot);
        synchronized (scratch) {
            scratch.load(slot);
            if (!scratch.track.isEmpty()) {
                action.accept(scratch.model);
                scratch.store(slot, scratch.model);
            }
        }
    }

    /** As {@link #export} for every slot, put off until it is needed. */
    IntFunction<byte[]> capture() {
        byte[][] copies = Arrays.stream(pages).map(page -> page.bytes.clone()).toArray(byte[][]::new);
        return slot -> SensorModel.wrap(kind, copies[slot / PAGE_SLOTS], startOf(slot));
    }

    private int startOf(int slot) {
        return slot % PAGE_SLOTS * rowBytes;
    }

    /** Where a slot's row is unpacked. Hold its monitor while using it: that is the lock of the slot's page. */
    ModelScratch scratchOf(int slot) {
        return scratches[slot / PAGE_SLOTS % SCRATCHES];
    }

    /** Working copies of one model and one curve. */
    final class ModelScratch {
        final SensorModel model;
        final Track track;
        final Predictor predictor;
        final Curve curve;
        final ShiftResponse response;
        final Sketch sketch = new Sketch(kind);
        /** A curve for a later time. It must not take the place of the row's, which the next query about now needs. */
        private final ByteBuffer laterCurve = ByteBuffer.allocate(rowBytes - modelBytes);

        private int laterSlot = -1;

        private ModelScratch(Neighbours neighbours, KindSwing kindSwing) {
            model = new SensorModel(kind);
            track = model.track;
            predictor = new Predictor(model, kindSwing);
            curve = predictor.curve;
            response = neighbours.responseOf(model, curve);
        }

        private ByteBuffer row(int slot, int offset) {
            return pages[slot / PAGE_SLOTS].cursor.position(startOf(slot) + offset);
        }

        void load(int slot) {
            model.read(row(slot, 0));
        }

        void loadTrack(int slot, Track into) {
            model.layout.read(row(slot, 0), into);
        }

        /** Loads the last reading alone, and returns whether there is one. */
        boolean loadLast(int slot) {
            model.layout.readLast(row(slot, 0), track);
            return !track.isEmpty();
        }

        void store(int slot, SensorModel changed) {
            changed.write(row(slot, 0));
            forgetCurve(slot);
        }

        void forgetCurve(int slot) {
            row(slot, modelBytes).putInt(NO_CURVE);
            laterSlot = -1;
        }

        /** After {@link #loadLast}, loads the curve that covers the time asked about, and makes it if none is kept. */
        void loadCurve(int slot, ForecastTime time, KindModel kindModel) {
            int stride = Curve.strideAt(track.ageMillis(time.atMillis()));
            boolean inRow = stride == Curve.strideAt(track.ageMillis(time.nowMillis()));
            ByteBuffer kept = inRow ? row(slot, modelBytes) : laterCurve.rewind();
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

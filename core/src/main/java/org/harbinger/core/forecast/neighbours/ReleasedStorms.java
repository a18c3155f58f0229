package org.harbinger.core.forecast.neighbours;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.Objects;
import org.harbinger.api.Family;
import org.harbinger.core.forecast.model.Floats;
import org.harbinger.core.forecast.model.LearningRules;
import org.harbinger.core.forecast.model.Maths;
import org.harbinger.core.forecast.model.Profile;
import org.harbinger.core.forecast.model.SensorModel;
import org.harbinger.core.forecast.model.Track;
import org.harbinger.core.table.SensorTable;
import org.jspecify.annotations.Nullable;

/**
 * The confirmed storms in version 3 of the shared state, which kept one for each square of a fixed grid, and one shift for
 * each direction. The evidence behind them is passed over.
 */
public final class ReleasedStorms {
    private static final double SQUARE_DEGREES = 0.015;
    private static final int COLUMNS = 24_000;

    // The lengths of what is passed over.
    private static final int ONSET_BYTES = Long.BYTES + 32 * Float.BYTES;
    private static final int STUDY_BYTES = Integer.BYTES + 1 + (3 * 128 + 3 * 64 + 2 * 5) * Float.BYTES;
    private static final int RISE_FITS_BYTES = 64 * Float.BYTES;
    private static final int SHARD_BYTES = 5 * (Long.BYTES + Float.BYTES) + 3 * ONSET_BYTES;
    private static final int SQUARE_BYTES = 2 * 17 * Float.BYTES + 3 * ONSET_BYTES;
    private static final int OTHER_SHARES_BYTES = 4 * Float.BYTES;

    // What a shift's size is measured in, if not in the kind's unit.
    private static final int OF_CAPACITY = 1;
    private static final int OF_LOGARITHM = 2;

    /** {@code size} is signed, and NaN if it was not known yet. {@code share} is of the sensors taken to one of two states. */
    record Shift(float size, int basis, long riseMillis, float share) {
        /** How far it takes a sensor, on a scale. */
        float distance(SensorModel model, Scale scale) {
            double calm = model.track.anchorValue;
            return model.kind.family() == Family.TWO_STATE
                    ? share
                    : switch (basis) {
                        case OF_CAPACITY -> size * model.profile.highest();
                        case OF_LOGARITHM -> scale.between(calm, calm * Maths.exp(size));
                        default -> scale.between(calm, calm + size);
                    };
        }
    }

    /** {@code departureMillis} is {@link Track#NEVER} while it lasts. */
    record Storm(Shift shift, long arrivalMillis, long departureMillis) {
        /** The same storm as moves of that distance. */
        ChangepointHypothesis hypothesis(float distance) {
            ChangepointHypothesis hypothesis = turn(new ChangepointHypothesis(1), arrivalMillis, distance);
            return departureMillis > arrivalMillis + shift.riseMillis
                    ? turn(hypothesis, departureMillis, -distance)
                    : hypothesis;
        }

        private ChangepointHypothesis turn(ChangepointHypothesis hypothesis, long millis, float distance) {
            if (shift.riseMillis == 0) {
                return hypothesis.then(Move.step(millis, distance, distance / 10), 1);
            }
            float pace = 1000 * distance / shift.riseMillis;
            return hypothesis
                    .then(Move.slope(millis, pace, pace / 10), 1)
                    .then(Move.step(millis + shift.riseMillis, 0, 0), 1);
        }
    }

    private final Shift[] shifts = new Shift[2];
    private final Int2ObjectMap<Storm> bySquare = new Int2ObjectOpenHashMap<>();

    public ReleasedStorms(ByteBuffer in) {
        for (int direction = Profile.UP; direction <= Profile.DOWN; direction++) {
            skip(in, STUDY_BYTES);
            float[] quantiles = new float[in.get()];
            int basis = in.get();
            long riseMillis = in.getLong();
            Floats.read(in, quantiles);
            float size = quantiles.length == 0 ? Float.NaN : quantiles[quantiles.length / 2];
            int sign = Profile.sign(direction);
            shifts[direction] = new Shift(sign * size, basis, riseMillis, sign * in.getFloat());
            skip(in, OTHER_SHARES_BYTES + RISE_FITS_BYTES);
        }
        skip(in, SHARD_BYTES);
        for (int squares = in.getInt(); squares > 0; squares--) {
            int square = in.getInt();
            skip(in, SQUARE_BYTES);
            Storm present = readStorm(in);
            Storm past = readStorm(in);
            skip(in, Long.BYTES + Float.BYTES + ONSET_BYTES);
            readStorm(in); // A neighbour's, which it had only borrowed.
            if (present != null || past != null) {
                bySquare.put(square, present == null ? past : present);
            }
        }
    }

    private static void skip(ByteBuffer in, int bytes) {
        in.position(in.position() + bytes);
    }

    private @Nullable Storm readStorm(ByteBuffer in) {
        int direction = in.get();
        if (direction < 0) {
            return null;
        }
        long arrivalMillis = readFront(in);
        long departureMillis = readFront(in);
        return arrivalMillis == Track.NEVER ? null : new Storm(shifts[direction], arrivalMillis, departureMillis);
    }

    /** Its moment, or {@link Track#NEVER} unless it was confirmed. */
    private static long readFront(ByteBuffer in) {
        skip(in, Float.BYTES);
        long middleMillis = in.getLong();
        skip(in, Integer.BYTES);
        return in.get() == 0 ? Track.NEVER : middleMillis;
    }

    /** Gives each district the storm over its sensors as its hypothesis, and dates their anchors before it. */
    public void carryInto(Neighbours neighbours, StoredModels rows, SensorTable table) {
        if (bySquare.isEmpty()) {
            return;
        }
        for (int slot = 0; slot < table.slots(); slot++) {
            if (table.isLive(slot)) {
                neighbours.districts.drawn(slot, LearningRules.RELEASED);
                Storm storm = over(table, slot);
                rows.change(slot, model -> {
                    Track track = model.track;
                    neighbours.learnScaleAndForget(track.anchorValue, 2 * model.profile.speed() + Float.MIN_NORMAL);
                    if (storm != null) {
                        float sinceSeconds = 1 + (track.lastMillis - storm.arrivalMillis) / 1000f;
                        track.anchorSeconds = Math.max(track.anchorSeconds, sinceSeconds);
                    }
                });
            }
        }
        neighbours.districts.all().forEach(district -> carryInto(district, neighbours.scale, rows, table));
    }

    private void carryInto(District district, Scale scale, StoredModels rows, SensorTable table) {
        // In an order that no replica's slots decide, and that mixes those inside a storm with those outside.
        int[] slots = district.slots
                .intStream()
                .boxed()
                .sorted(Comparator.comparingLong(
                        slot -> HashCommon.murmurHash3(Double.doubleToLongBits(table.lat(slot) + table.lon(slot)))))
                .mapToInt(slot -> slot)
                .toArray();
        Storm storm = Arrays.stream(slots)
                .mapToObj(slot -> over(table, slot))
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
        if (storm == null) {
            return;
        }
        DoubleSummaryStatistics distances = new DoubleSummaryStatistics();
        for (int slot : slots) {
            rows.change(slot, model -> distances.accept(storm.shift.distance(model, scale)));
        }
        float distance = (float) distances.getAverage();
        if (Float.isFinite(distance) && distance != 0) {
            ChangepointHypothesis hypothesis = storm.hypothesis(distance);
            for (int slot : slots) {
                float followed = over(table, slot) == null ? 0 : 1;
                hypothesis.uptake.witness(
                        district.eastOf(table.lon(slot)),
                        district.northOf(table.lat(slot)),
                        followed,
                        hypothesis.uptake.variety(),
                        LearningRules.RELEASED);
                hypothesis.confirm(followed);
            }
            district.hypotheses.adopt(hypothesis);
        }
    }

    private @Nullable Storm over(SensorTable table, int slot) {
        int row = (int) ((table.lat(slot) + 90) / SQUARE_DEGREES);
        return bySquare.get(row * COLUMNS + (int) ((table.lon(slot) + 180) / SQUARE_DEGREES) % COLUMNS);
    }
}

package org.harbinger.gateway.lwm2m;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.eclipse.leshan.core.node.LwM2mPath;

/**
 * Finds out how one device can be asked. There is no state from which it is never asked again, or always in a way that fails.
 * Thread-safe.
 *
 * <p>It begins with one request for all the sensors: a Read-Composite, and then a Read. After those each sensor is asked for alone, and
 * goes round its own ways, so that one whose resource is missing costs the others nothing. The failure may have been a passing one, so
 * it returns to the first way now and then.
 */
final class Ways {
    private static final int COMPOSITE = 0;
    private static final int ENCLOSING = 1;
    private static final int OWN = 2;

    /** The values that a lesser way gives before the best is tried again. Each try that fails makes the next wait four times as long. */
    private static final int LEAST_VALUES_BEFORE_RETURN = 10;

    private static final int MOST_VALUES_BEFORE_RETURN = 640;

    enum Outcome {
        VALUE,
        /** The device answered, and would answer the same again. */
        REFUSAL,
        /** Silence, or a fault of the device's own. That may pass, so only the second in a row counts against the way. */
        MISS
    }

    /** {@code turn} is how many of its own ways the sensor has been through. */
    record Way(Question question, int stage, int sensor, byte turn) {
        boolean isShared() {
            return stage != OWN;
        }
    }

    private final byte[] turns;

    /** Whether the last read was a miss: for each sensor alone, and at the end for all together. */
    private final boolean[] missed;

    private int stage = COMPOSITE;
    private int valuesBeforeReturn = LEAST_VALUES_BEFORE_RETURN;
    private int lesserValues;

    Ways(int sensors) {
        turns = new byte[sensors];
        missed = new boolean[sensors + 1];
    }

    /** Empty if the sensor's resources are in several objects, and the device's version has no Read-Composite. */
    synchronized Optional<Way> next(Registration device, List<LwM2mPath> all, int sensor, List<LwM2mPath> own) {
        Optional<Way> composite = Question.composites(device, all).stream()
                .findFirst()
                .map(question -> new Way(question, COMPOSITE, sensor, (byte) 0));
        Optional<Way> enclosing =
                Question.read(device, all).map(question -> new Way(question, ENCLOSING, sensor, (byte) 0));
        List<Question> alone = Stream.concat(
                        Question.read(device, own).stream(), Question.composites(device, own).stream())
                .toList();
        return Stream.concat(composite.stream(), enclosing.stream())
                .filter(way -> way.stage >= stage)
                .findFirst()
                .or(() -> alone.isEmpty()
                        ? Optional.empty()
                        : Optional.of(new Way(
                                alone.get(Math.floorMod(turns[sensor], alone.size())), OWN, sensor, turns[sensor])));
    }

    synchronized void note(Way way, Outcome outcome) {
        int asked = way.isShared() ? turns.length : way.sensor;
        boolean fails = outcome == Outcome.REFUSAL || (outcome == Outcome.MISS && missed[asked]);
        missed[asked] = outcome == Outcome.MISS && !fails;
        if (fails && way.isShared()) {
            stage = Math.max(stage, way.stage + 1);
        } else if (fails) {
            turns[way.sensor] = (byte) (way.turn + 1);
        } else if (outcome == Outcome.VALUE && stage == COMPOSITE) {
            valuesBeforeReturn = LEAST_VALUES_BEFORE_RETURN;
        } else if (outcome == Outcome.VALUE && ++lesserValues >= valuesBeforeReturn) {
            stage = COMPOSITE;
            lesserValues = 0;
            valuesBeforeReturn = Math.min(4 * valuesBeforeReturn, MOST_VALUES_BEFORE_RETURN);
        }
    }
}

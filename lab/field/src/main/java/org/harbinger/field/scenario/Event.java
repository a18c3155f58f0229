package org.harbinger.field.scenario;

import java.util.Locale;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.OptionalLong;

/** Something that happens during a scenario. */
public sealed interface Event {

    /** When it begins, in scenario time. */
    long atMillis();

    /**
     * A front takes {@code overMillis} to cross its sensors, and stays with each for {@code lastsMillis}.
     *
     * @param reachesMillis the kinds that it moves, and how long after the front; if empty, every kind at once
     */
    record Storm(long atMillis, int sensors, long overMillis, long lastsMillis, Map<String, Long> reachesMillis)
            implements Event {
        public Storm(long atMillis, int sensors, long overMillis, long lastsMillis) {
            this(atMillis, sensors, overMillis, lastsMillis, Map.of());
        }
    }

    /** Bursts of near-identical queries around one place. A single burst has {@code lastsMillis == repeatEveryMillis}. */
    record Herd(
            long atMillis,
            int queries,
            long overMillis,
            long repeatEveryMillis,
            long lastsMillis,
            String kind,
            double radiusMeters,
            OptionalDouble min,
            OptionalDouble max,
            double jitterMeters)
            implements Event {
        /** This herd with bursts of another size. */
        public Herd withQueries(int burst) {
            return new Herd(
                    atMillis,
                    burst,
                    overMillis,
                    repeatEveryMillis,
                    lastsMillis,
                    kind,
                    radiusMeters,
                    min,
                    max,
                    jitterMeters);
        }
    }

    /** So many lone sensors of each continuous or count kind leap past every asked edge, each at a moment of its own. */
    record Jump(long atMillis, int sensors, long overMillis, long lastsMillis) implements Event {}

    /** The query rate is multiplied for a while. */
    record Surge(long atMillis, double times, long lastsMillis) implements Event {}

    /** New sensors are registered. */
    record Register(long atMillis, int sensors, long overMillis) implements Event {}

    /** Busy sensors get a new place and gateway. */
    record Move(long atMillis, int sensors, long overMillis) implements Event {}

    /** Busy sensors are removed, then registered again. */
    record Reregister(long atMillis, int sensors, long overMillis) implements Event {}

    /** The busiest shards split. */
    record Split(long atMillis, int shards) implements Event {}

    /** A machine fails; for good if {@code lastsMillis} is empty. */
    record Fault(long atMillis, Action action, Target target, OptionalLong lastsMillis) implements Event {
        /** Whether it stops every server for a time. */
        public boolean isOutage() {
            return target == Target.ALL_INDEX && action != Action.CLOCK_JUMP && lastsMillis.isPresent();
        }

        /** When one that does not last for good is healed. */
        public long endMillis() {
            return atMillis + lastsMillis.orElseThrow();
        }
    }

    enum Action {
        KILL,
        PAUSE,
        CUT_OFF,
        WIPE,
        OLD_DISK,
        CLOCK_JUMP
    }

    enum Target {
        BUSIEST_INDEX,
        FULLEST_INDEX,
        ANY_INDEX,
        ALL_INDEX,
        ANY_GATEWAY
    }

    /** How an action or target is spelt in a scenario file. */
    static String spelling(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}

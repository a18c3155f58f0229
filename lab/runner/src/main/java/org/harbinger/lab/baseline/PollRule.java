package org.harbinger.lab.baseline;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Collections;
import java.util.List;
import org.harbinger.api.Range;

/** Each gateway goes round its sensors once a period, or as fast as it can. Answers come from the last value. */
final class PollRule extends Rule {
    private static final long TICK_MILLIS = 100;

    private final long startMillis;
    private final double periodMillis;
    private final List<IntArrayList> rounds;
    private final long[] turnsTaken;

    /** {@code stagger}, from 0 to 1, is how far into its round each gateway starts. */
    PollRule(Reader reader, double periodSeconds, double stagger) {
        super(reader);
        startMillis = nowMillis();
        periodMillis = periodSeconds * 1000;
        rounds = reader.world().gateways().stream().map(_ -> new IntArrayList()).toList();
        turnsTaken = new long[rounds.size()];
        for (int sensor = 0; sensor < reader.sensors(); sensor++) {
            rounds.get(reader.gateway(sensor)).add(sensor);
        }
        for (IntArrayList round : rounds) {
            Collections.rotate(round, (int) (stagger * round.size()));
        }
        reader.world().every(TICK_MILLIS, this::takeTurns);
    }

    @Override
    boolean readsForQueries() {
        return false;
    }

    @Override
    boolean heedsQueries() {
        return false;
    }

    @Override
    boolean outrunsMaxAge(long maxAgeMillis) {
        return periodMillis < (double) maxAgeMillis;
    }

    @Override
    float probability(int sensor, Range range) {
        return reader.lastMatch(sensor, range);
    }

    private void takeTurns() {
        double periods = (double) (nowMillis() - startMillis) / periodMillis;
        for (int gateway = 0; gateway < rounds.size(); gateway++) {
            IntArrayList round = rounds.get(gateway);
            long due = (long) (periods * round.size());
            // Turns that an outage or a full gateway held up are not made up for later.
            turnsTaken[gateway] += Math.max(0, (due - turnsTaken[gateway]) / round.size() - 1) * round.size();
            while (turnsTaken[gateway] < due && reader.hasRoom(gateway)) {
                reader.read(round.getInt((int) (turnsTaken[gateway]++ % round.size())));
            }
        }
    }
}

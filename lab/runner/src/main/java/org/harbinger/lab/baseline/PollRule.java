package org.harbinger.lab.baseline;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import org.harbinger.api.Purpose;
import org.harbinger.api.Range;

/** Each gateway goes round its sensors once a period, or as fast as it can. Answers come from the last value. */
final class PollRule extends Rule {
    private static final long TICK_MILLIS = 100;

    private final long startMillis;
    private final double periodMillis;
    private final List<IntArrayList> rounds;
    private final long[] turnsTaken;

    PollRule(Reader reader, double periodSeconds) {
        super(reader);
        startMillis = nowMillis();
        periodMillis = periodSeconds * 1000;
        rounds = reader.world().gateways().stream().map(_ -> new IntArrayList()).toList();
        turnsTaken = new long[rounds.size()];
        for (int sensor = 0; sensor < reader.sensors(); sensor++) {
            rounds.get(reader.gateway(sensor)).add(sensor);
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
    float probability(int sensor, Range range) {
        return reader.lastMatch(sensor, range);
    }

    private void takeTurns() {
        double periods = (double) (nowMillis() - startMillis) / periodMillis;
        for (int gateway = 0; gateway < rounds.size(); gateway++) {
            IntArrayList round = rounds.get(gateway);
            long due = (long) (periods * round.size());
            while (turnsTaken[gateway] < due && reader.hasRoom(gateway)) {
                reader.read(round.getInt((int) (turnsTaken[gateway]++ % round.size())), Purpose.AHEAD);
            }
        }
    }
}

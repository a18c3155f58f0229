package org.harbinger.lab.score;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.harbinger.api.Label;
import org.harbinger.api.Query;
import org.harbinger.api.SensorGroup;
import org.harbinger.lab.evidence.Blocks;
import org.harbinger.lab.evidence.Members;
import org.harbinger.lab.evidence.Roster;

/** Judges what an answer says of {@link Blocks}. A block with a sensor that has no true value is left out. Not thread-safe. */
final class BlockMarks {
    /** A listing's blocks are worked out only up to this size. */
    private static final int MOST_LISTED = 1_000;

    private final Roster roster;
    private final GroundTruth truth;
    private final long startMillis;

    BlockMarks(Roster roster, GroundTruth truth, long startMillis) {
        this.roster = roster;
        this.truth = truth;
        this.startMillis = startMillis;
    }

    /** For comparison: the Brier score of an app that lists the bays, and multiplies their chances itself. */
    void markListing(Query query, Members scope, Statement statement, KindBook book) {
        if (!query.kind().equals(Blocks.KIND) || statement.size() > MOST_LISTED) {
            return;
        }
        Share squares = Share.NONE;
        for (IntList bays :
                Blocks.among(roster.sensors(), IntStream.of(scope.certain())).values()) {
            double none = 1;
            for (int bay : bays) {
                float chance = statement.probability(statement.entryOf(bay));
                none *= chance > 0 ? 1 - chance : 1;
            }
            int matches = matches(query, bays, statement.sentMillis(Statement.ABSENT));
            squares = matches < 0 ? squares : squares.plus(square(1 - none, matches > 0));
        }
        addBrier(squares, book);
    }

    /** A group is claimed if it is likelier than not. With a limit, one is missed only if the answer is short while the scope has more. */
    ErrorSums markGroups(Query query, Members scope, List<SensorGroup> groups, long sentMillis, KindBook book) {
        Map<String, IntList> unlisted = Blocks.among(roster.sensors(), IntStream.of(scope.certain()));
        AnswerTally tally = new AnswerTally();
        Share squares = Share.NONE;
        int unsure = 0;
        for (SensorGroup group : groups) {
            IntList bays = unlisted.remove(Objects.requireNonNullElse(group.key(), ""));
            int matches = bays == null ? -1 : matches(query, bays, sentMillis);
            if (bays == null || matches < 0) {
                continue;
            }
            boolean enough = matches >= query.atLeast();
            float chance = group.probability();
            tally.add(enough || query.ranksGroups(), enough, chance > 0.5f);
            unsure += query.labelFor(chance) == Label.UNCHECKED ? 1 : 0;
            squares = squares.plus(square(chance > 0 ? chance : 0, enough));
            markCase(query, bays.getInt(0), chance, enough, sentMillis, book);
        }
        if (tally.sensors() > 0) {
            book.addUnchecked((double) unsure / tally.sensors());
        }
        unlisted.values().stream()
                .filter(bays -> matches(query, bays, sentMillis) >= query.atLeast())
                .limit(query.limit() - groups.size())
                .forEach(_ -> tally.add(true, true, false));
        if (!query.ranksGroups()) {
            addBrier(squares, book);
        }
        return tally.sensors() == 0 ? ErrorSums.NONE : tally.weighted(tally.sensors());
    }

    /** One of its bays stands for the block, so that it is a case once a minute at most. */
    private void markCase(Query query, int bay, float chance, boolean enough, long sentMillis, KindBook book) {
        if (Float.isNaN(chance) || !KindBook.takeCase(book.nextCases(query.range()), bay, sentMillis - startMillis)) {
            return;
        }
        book.calibrate(Score.Period.WHOLE_RUN, chance, enough);
        book.addForecast(chance, enough);
        long stormAgeMillis = truth.stormAgeMillis(bay, sentMillis);
        if (stormAgeMillis >= Scorer.STORM_CALIBRATED_MILLIS) {
            book.calibrate(Score.Period.STORM, chance, enough);
        } else if (stormAgeMillis >= 0 && stormAgeMillis < Scorer.MINUTE_MILLIS) {
            book.calibrate(Score.Period.STORM_ARRIVING, chance, enough);
        }
    }

    /** -1 if one of them has no true value. */
    private int matches(Query query, IntList bays, long millis) {
        int matches = 0;
        for (int bay : bays) {
            double value = truth.value(bay, millis);
            if (Double.isNaN(value) || truth.isJumping(bay, millis)) {
                return -1;
            }
            matches += query.range().contains(value) ? 1 : 0;
        }
        return matches;
    }

    private static Share square(double chance, boolean happened) {
        double error = happened ? 1 - chance : chance;
        return new Share(error * error, 1);
    }

    /** Each answer has a weight of 1. */
    private static void addBrier(Share squares, KindBook book) {
        if (squares.whole() > 0) {
            book.addForm(new Score.OfForm(Share.NONE, Share.NONE, new Share(squares.fraction(), 1)));
        }
    }
}

package org.harbinger.lab.burn;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * When which faults strike. They come in episodes: a few that overlap, then a calm in which the cluster must recover.
 * Each seed leaves out about half of the kinds, so that the rest meet one another far more often than in an even mix.
 */
record Plan(List<Episode> episodes) {
    /** How long the cluster gets to be whole again after an episode. */
    static final long RECOVERY_MILLIS = 90_000;

    private static final int MOST_STRIKES = 5;
    private static final long SHORTEST_MILLIS = 20;
    private static final long LONGEST_MILLIS = 180_000;
    private static final long LONGEST_GAP_MILLIS = 30_000;
    private static final long SLOW_BEFORE_BLACKOUT_MILLIS = 3_000;
    private static final long MOST_EXTRA_CALM_MILLIS = 90_000;

    /** One fault, in scenario time. */
    record Strike(FaultKind kind, long fromMillis, long toMillis) {}

    /** Faults in order of their start. */
    record Episode(List<Strike> strikes) {
        long fromMillis() {
            return strikes.getFirst().fromMillis();
        }

        long toMillis() {
            return strikes.stream().mapToLong(Strike::toMillis).max().orElseThrow();
        }
    }

    /** Draws episodes that, with their calm, fit into {@code durationMillis}. */
    static Plan draw(RandomGenerator random, long durationMillis) {
        List<FaultKind> kinds = new ArrayList<>(List.of(FaultKind.CRASH));
        Arrays.stream(FaultKind.values()).filter(_ -> random.nextBoolean()).forEach(kinds::add);
        List<Episode> episodes = new ArrayList<>();
        long calmFromMillis = 0;
        while (true) {
            Episode episode =
                    drawEpisode(random, kinds, calmFromMillis + random.nextLong(10_000, MOST_EXTRA_CALM_MILLIS));
            calmFromMillis = episode.toMillis() + RECOVERY_MILLIS;
            if (calmFromMillis > durationMillis) {
                return new Plan(episodes);
            }
            episodes.add(episode);
        }
    }

    boolean has(FaultKind kind) {
        return strikes().stream().anyMatch(strike -> strike.kind() == kind);
    }

    List<Strike> strikes() {
        return episodes.stream().flatMap(episode -> episode.strikes().stream()).toList();
    }

    /** A number whose order of magnitude is as likely to be one as another. */
    static long logUniform(RandomGenerator random, long least, long most) {
        return Math.round((double) least * StrictMath.pow((double) most / (double) least, random.nextDouble()));
    }

    private static Episode drawEpisode(RandomGenerator random, List<FaultKind> kinds, long fromMillis) {
        List<Strike> strikes = new ArrayList<>();
        long atMillis = fromMillis;
        for (int left = random.nextInt(MOST_STRIKES); left >= 0; left--) {
            // Leaning long, since most protocols shrug off a fault shorter than their timeouts.
            long lastsMillis = logUniform(random, logUniform(random, SHORTEST_MILLIS, LONGEST_MILLIS), LONGEST_MILLIS);
            FaultKind kind = kinds.get(random.nextInt(kinds.size()));
            if (kind == FaultKind.SLOW_DISKS_ALL) {
                strikes.add(new Strike(kind, atMillis, atMillis + SLOW_BEFORE_BLACKOUT_MILLIS + 1));
                atMillis += SLOW_BEFORE_BLACKOUT_MILLIS;
                kind = FaultKind.POWER_LOSS_ALL;
            }
            strikes.add(new Strike(kind, atMillis, atMillis + lastsMillis));
            // The next one falls during this one, or just as the cluster begins to recover from it.
            atMillis += (random.nextInt(3) == 0 ? lastsMillis : 0) + logUniform(random, 1, LONGEST_GAP_MILLIS);
        }
        return new Episode(strikes);
    }
}

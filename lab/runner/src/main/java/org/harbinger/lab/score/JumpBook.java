package org.harbinger.lab.score;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.harbinger.api.Label;
import org.harbinger.api.Mode;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.field.world.Jump;
import org.harbinger.lab.evidence.Geometry;
import org.harbinger.lab.evidence.Sensors;

/**
 * How long answers were wrong about the sensors that jumped. Not thread-safe.
 *
 * <p>Each range is followed apart, in listings and in {@code top}. A spell runs to its last wrong answer, from the jump
 * or, once its range has had a right answer, from its first wrong one. An unchecked sensor is wrong whatever its
 * probability until it shows a reading from after the jump, since turning unchecked is not noticing. From then on it is
 * judged by its probability, as everywhere else: an empty dock may have a bike a minute later, and an honest answer says so.
 * With {@code confidence=1} it always is, as that is the label of all that is not verified.
 */
public final class JumpBook {
    /**
     * One sensor's jump.
     *
     * @param seen whether any answer was asked about an edge that it crossed
     * @param firstWrongS the longest of the spells that began with the jump
     * @param longestUnsureS as {@code longestWrongS}, if every unchecked answer is taken as wrong
     */
    public record Verdict(
            String kind, int sensor, boolean seen, double firstWrongS, double longestWrongS, double longestUnsureS) {
        Verdict worse(Verdict same) {
            return new Verdict(
                    kind,
                    sensor,
                    seen || same.seen,
                    Math.max(firstWrongS, same.firstWrongS),
                    Math.max(longestWrongS, same.longestWrongS),
                    Math.max(longestUnsureS, same.longestUnsureS));
        }
    }

    private record Question(Range range, boolean top) {}

    private static final class Spells {
        static final long RIGHT = Long.MIN_VALUE;

        final long jumpMillis;
        final Map<Question, Long> sinceMillis = new HashMap<>();
        final Set<Range> everRight = new HashSet<>();
        long firstMillis;
        long longestMillis;

        Spells(long jumpMillis) {
            this.jumpMillis = jumpMillis;
        }

        void note(Question question, long sentMillis, boolean right) {
            long since = sinceMillis.getOrDefault(question, everRight.contains(question.range()) ? RIGHT : jumpMillis);
            if (right) {
                everRight.add(question.range());
            }
            since = since == RIGHT ? sentMillis : since;
            sinceMillis.put(question, right ? RIGHT : since);
            if (!right) {
                longestMillis = Math.max(longestMillis, sentMillis - since);
                firstMillis = Math.max(firstMillis, since == jumpMillis ? sentMillis - since : 0);
            }
        }
    }

    private static final class Followed {
        final Jump jump;
        final Spells wrong;
        final Spells unsure;
        boolean seen;

        Followed(Jump jump) {
            this.jump = jump;
            wrong = new Spells(jump.atMillis());
            unsure = new Spells(jump.atMillis());
        }
    }

    private final GroundTruth truth;
    private final Sensors sensors;
    private final Map<String, List<Followed>> byKind = new TreeMap<>();

    JumpBook(GroundTruth truth, Sensors sensors) {
        this.truth = truth;
        this.sensors = sensors;
        truth.jumps()
                .forEach(jump -> byKind.computeIfAbsent(sensors.kind(jump.sensor()), _ -> new ArrayList<>())
                        .add(new Followed(jump)));
    }

    /** Takes an answer that came in time, to a listing or a {@code top} query. */
    void add(Query query, Statement statement) {
        boolean top = query.mode() == Mode.TOP;
        for (Followed followed : byKind.getOrDefault(query.kind(), List.of())) {
            int sensor = followed.jump.sensor();
            if (followed.jump.isActive(statement.sentMillis(Statement.ABSENT))) {
                int entry = statement.entryOf(sensor);
                long sentMillis = statement.sentMillis(entry);
                if (entry != Statement.ABSENT || (top && isWithinReach(sensor, query, statement))) {
                    boolean unchecked = entry != Statement.ABSENT
                            && statement.label(entry) == Label.UNCHECKED
                            && query.confidence() < 1;
                    boolean unnoticed = unchecked && !statement.showsReadingSince(entry, followed.jump.atMillis());
                    Range range = query.range();
                    boolean right = range.contains(truth.value(sensor, sentMillis)) == statement.isClaimed(entry);
                    Question question = new Question(range, top);
                    followed.seen |= range.contains(followed.jump.calm()) != range.contains(followed.jump.level());
                    followed.wrong.note(question, sentMillis, right && !unnoticed);
                    followed.unsure.note(question, sentMillis, right && !unchecked);
                }
            }
        }
    }

    /** Whether a {@code top} answer, by leaving the sensor out, says that it does not match. */
    private boolean isWithinReach(int sensor, Query query, Statement statement) {
        int[] claims = statement.claimedEntries();
        double meters = metersOutside(sensor, query);
        return meters < -1
                && (claims.length < query.limit()
                        || IntStream.of(claims)
                                .anyMatch(entry -> metersOutside(statement.sensor(entry), query) > meters + 1));
    }

    private double metersOutside(int sensor, Query query) {
        return Geometry.metersOutside(query.area(), sensors.lat(sensor), sensors.lon(sensor));
    }

    /** The jumps of these kinds that began before {@code endMillis}. */
    List<Verdict> verdicts(Set<String> kinds, long endMillis) {
        return kinds.stream()
                .flatMap(kind -> byKind.getOrDefault(kind, List.of()).stream()
                        .filter(followed -> followed.jump.atMillis() < endMillis)
                        .map(followed -> new Verdict(
                                kind,
                                followed.jump.sensor(),
                                followed.seen,
                                followed.wrong.firstMillis / 1e3,
                                followed.wrong.longestMillis / 1e3,
                                followed.unsure.longestMillis / 1e3)))
                .toList();
    }
}

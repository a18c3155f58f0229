package org.harbinger.index.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.UnknownFieldSet;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.harbinger.api.ClusterVersion;
import org.harbinger.index.feed.FeedLog;
import org.harbinger.index.feed.LoneFeedLog;
import org.harbinger.index.feed.wire.FeedState;
import org.harbinger.index.shard.wire.Command;
import org.harbinger.index.shard.wire.LastReading;
import org.harbinger.index.shard.wire.Open;
import org.harbinger.index.shard.wire.Registration;
import org.harbinger.index.shard.wire.StateHeader;
import org.harbinger.index.shard.wire.StoredSensor;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * At an upgrade one replica replays a release's entries, while another starts from the snapshot that the release made of
 * them. Each sample has random commands for a new shard of twelve sensors, and the release's snapshot after them:
 * contacts, arms, reports, changes, moves, removals and lost ledgers, and from 0.3.0 pushes and histories. Never change these samples; add one for each new
 * release with {@link SampleLogs}.
 */
@Tag("fast")
class ReleasedLogTest {
    @ParameterizedTest
    @CsvSource({
        "aa481e6, count",
        "aa481e6, continuous",
        "aa481e6, two-state",
        "a22198db, count",
        "a22198db, continuous",
        "a22198db, two-state",
        "6146ec24, count",
        "6146ec24, continuous",
        "6146ec24, two-state"
    })
    void shouldReachTheVeryStateThatTheReleaseDid(String release, String family) throws IOException {
        replay(release, family, (replayed, released) -> {
            assertThat(liveRows(replayed)).containsExactlyInAnyOrderElementsOf(liveRows(released));
            assertThat(replayed.header().getForecaster())
                    .isEqualTo(released.header().getForecaster());
            assertThat(replayed.header().getGatewaysList())
                    .isEqualTo(released.header().getGatewaysList());
        });
    }

    /** The rows are compared with the very bytes of these releases. The first part of a sample is of the version before the rest. */
    @ParameterizedTest
    @CsvSource({
        "3c08a826, count, , SAFER_RULES",
        "3c08a826, continuous, , SAFER_RULES",
        "3c08a826, two-state, , SAFER_RULES",
        "a77d042a, count, SAFER_RULES, RELEASE_0_5",
        "a77d042a, continuous, SAFER_RULES, RELEASE_0_5",
        "a77d042a, two-state, SAFER_RULES, RELEASE_0_5"
    })
    void shouldPassThroughTheVeryStatesOfARelease(
            String release, String family, ClusterVersion first, ClusterVersion rest) throws IOException {
        String samples = System.getProperty(release + ".logs", "src/test/resources/released/" + release + "-logs.zip");
        for (String sample : samples.split(",", -1)) {
            try (FileSystem zip = FileSystems.newFileSystem(Path.of(sample))) {
                ShardImage shape = read(zip.getPath(family + ".0.snapshot"));
                ShardState steady = withFeed(emptyLike(shape), FeedState.getDefaultInstance());
                ShardState restarted = withFeed(emptyLike(shape), FeedState.getDefaultInstance());
                for (int part = 0; part < SampleLogs.PARTS; part++) {
                    ShardImage released = read(zip.getPath(family + "." + part + ".snapshot"));
                    ClusterVersion rules = part == 0 ? first : rest;
                    for (ShardState state : List.of(steady, restarted)) {
                        if (rules != null) {
                            state.takeRules(rules);
                        }
                        replay(zip.getPath(family + "." + part + ".log"), state);
                        assertSame(ShardImage.capture(state).get(), released, sample + ", part " + part);
                    }
                    restarted = withFeed(
                            released.toState(new SplittableRandom(1), 0),
                            released.header().getFeed());
                }
            }
        }
    }

    private static ShardState withFeed(ShardState state, FeedState stored) {
        FeedLog feed = LoneFeedLog.create();
        feed.restore(stored);
        state.feed.attach(feed);
        return state;
    }

    private static void assertSame(ShardImage replayed, ShardImage released, String where) {
        assertThat(liveRows(replayed)).as(where).isNotEmpty().containsExactlyInAnyOrderElementsOf(liveRows(released));
        assertThat(replayed.fences()).as(where).containsExactlyInAnyOrderElementsOf(released.fences());
        assertThat(sharedPart(replayed)).as(where).isEqualTo(sharedPart(released));
    }

    /** Without what each replica learns for itself, of which 0.4.0 had one field more. */
    private static StateHeader sharedPart(ShardImage image) {
        return image.header().toBuilder()
                .clearPlanner()
                .clearCalibration()
                .setUnknownFields(UnknownFieldSet.getDefaultInstance())
                .clearRelearnt()
                .build();
    }

    /** That release learnt by another model, and let a reading follow a move. {@link Comparison} brings readings together. */
    @ParameterizedTest
    @ValueSource(strings = {"count", "continuous", "two-state"})
    void shouldReachTheRegistryLedgersAndNumbersOfTheFirstRelease(String family) throws IOException {
        replay(
                "47b4fe5",
                family,
                (replayed, released) -> assertThat(withoutEvidence(replayed))
                        .containsExactlyInAnyOrderElementsOf(withoutEvidence(released)));
    }

    /** That release took counts far over a dock's capacity, and apps have seen their numbers. */
    @Test
    void shouldShowNoReadingFromBeforeOneThatIsNowImpossible() throws IOException {
        replay("47b4fe5", "capacities", (replayed, released) -> {
            assertThat(readings(released).size()).isLessThan(liveRows(released).size());
            assertThat(readings(released)).containsAllEntriesOf(readings(replayed));
            assertThat(readings(replayed)).isNotEmpty();
        });
    }

    private static Map<String, LastReading> readings(ShardImage image) {
        return liveRows(image).stream()
                .map(StoredSensor::getRegistration)
                .filter(row -> row.getCarried().hasReading())
                .collect(Collectors.toMap(
                        Registration::getId, row -> row.getCarried().getReading()));
    }

    private static void replay(String release, String family, BiConsumer<ShardImage, ShardImage> check)
            throws IOException {
        try (FileSystem zip =
                FileSystems.newFileSystem(Path.of("src/test/resources/released", release + "-logs.zip"))) {
            ShardImage released =
                    ShardImage.capture(open(zip.getPath(family + ".snapshot"))).get();
            ShardState state = emptyLike(released);
            replay(zip.getPath(family + ".log"), state);
            ShardImage replayed = ShardImage.capture(state).get();
            assertThat(liveRows(released)).isNotEmpty();
            assertThat(replayed.header().getTime()).isEqualTo(released.header().getTime());
            assertThat(replayed.fences()).containsExactlyInAnyOrderElementsOf(released.fences());
            check.accept(replayed, released);
        }
    }

    private static ShardState open(Path snapshot) throws IOException {
        return read(snapshot).toState(new SplittableRandom(1), 0);
    }

    private static ShardImage read(Path snapshot) throws IOException {
        try (InputStream in = Files.newInputStream(snapshot)) {
            return ShardImage.read(in);
        }
    }

    private static void replay(Path log, ShardState state) throws IOException {
        try (InputStream in = new ByteArrayInputStream(Files.readAllBytes(log))) {
            while (in.available() > 0) {
                SampleLogs.apply(state, Command.parseDelimitedFrom(in));
            }
        }
    }

    private static ShardState emptyLike(ShardImage image) {
        Open.Builder open = Open.newBuilder().setKind(image.header().getKind()).setToCell(Long.MAX_VALUE);
        return ShardImage.empty(open.build()).toState(new SplittableRandom(1), 0);
    }

    private static List<StoredSensor> liveRows(ShardImage image) {
        return image.rows().stream().filter(row -> row.getRemovedChange() == 0).toList();
    }

    private static List<Registration> withoutEvidence(ShardImage image) {
        return liveRows(image).stream()
                .map(row -> {
                    Registration.Builder rest = row.getRegistration().toBuilder();
                    rest.getCarriedBuilder().clearModel().clearReading().clearMisses();
                    rest.getCarriedBuilder().getOpenChargeBuilder().clearMoved().clearSuperseded();
                    return rest.build();
                })
                .toList();
    }
}

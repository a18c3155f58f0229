package org.harbinger.lab.burn;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import org.harbinger.field.scenario.Event;
import org.harbinger.index.feed.wire.FeedReply;
import org.harbinger.index.feed.wire.Position;
import org.harbinger.index.metadata.wire.Repairs;
import org.harbinger.lab.burn.BuggyBuild.Replaces;
import org.harbinger.lab.replay.Replay;
import org.harbinger.lab.replay.Rig;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A restore gives the feed's reader a gap. That must not hide a bug that strikes well before or after it. */
@Execution(ExecutionMode.CONCURRENT)
public class FeedCheckTest {
    private enum Stage {
        EARLY,
        AROUND_THE_RESTORE,
        LATE
    }

    /** Only the planted bugs read it, and each has its own copy of this class. */
    private static Stage stage = Stage.EARLY;

    @Test
    void theProductPassesThroughARestore() {
        assertThat(new Restoring().get()).isEmpty();
    }

    @Test
    void aGapLongAfterTheRestoreIsCaught() throws ReflectiveOperationException {
        assertThat(failuresWith(RestoreToldAgain.class))
                .isNotEmpty()
                .allMatch(failure -> failure.matches(".*nothing explains .* a backup was restored.*"));
    }

    @Test
    void aGapWithAnotherCauseIsCaught() throws ReflectiveOperationException {
        assertThat(failuresWith(RecoveryMadeUp.class))
                .isNotEmpty()
                .allMatch(failure -> failure.matches(".*nothing explains .* a forced recovery.*"));
    }

    @Test
    void linesThatWereLeftOutBeforeTheRestoreAreMissed() throws ReflectiveOperationException {
        assertThat(failuresWith(EarlyLinesDropped.class))
                .isNotEmpty()
                .allMatch(failure -> failure.endsWith("but the feed has null"));
    }

    @SuppressWarnings("unchecked") // The other loader's class has the same interface.
    private static List<String> failuresWith(Class<?> bug) throws ReflectiveOperationException {
        BuggyBuild build = new BuggyBuild(bug);
        Object run = build.loadClass(Restoring.class.getName()).getConstructor().newInstance();

        List<String> failures = ((Supplier<List<String>>) run).get();

        assertThat(build.isPlanted()).isTrue();
        return failures;
    }

    /** Two minutes of the town, with a backup and a restore in the middle. */
    public static final class Restoring implements Supplier<List<String>> {
        @Override
        public List<String> get() {
            Replay replay = BurnTown.replay(
                    BurnTown.scenario(1, 120_000).withEvents(List.of(new Event.Surge(0, 4, 120_000))), 3, 1 << 20);
            Rig rig = replay.rig();
            Upheavals upheavals = new Upheavals();
            Backups backups = new Backups(replay, new Readiness(true, rig.simulation()::nowMillis), upheavals, _ -> {});
            replay.setUp();
            FeedCheck feed = new FeedCheck(replay, new SplittableRandom(1), upheavals);
            feed.start();
            var _ = replay.play(null);
            Drill.letPass(rig, 20);
            stage = Stage.AROUND_THE_RESTORE;
            Drill.letPass(rig, 20);
            assertThat(replay.client().await(backups.backUp())).isTrue();
            backups.restore();
            Drill.letPass(rig, 30);
            assertThat(backups.isRestoring()).isFalse();
            upheavals.endAll(rig.simulation().nowMillis());
            Drill.letPass(rig, 20);
            stage = Stage.LATE;
            Drill.letPass(rig, 30);
            return feed.failures();
        }
    }

    /** A server once takes a cursor to be from before the restore. */
    public static final class RestoreToldAgain {
        private static int calls;

        @Replaces(call = "Position.getRestoredAtMs", in = "index.feed.PageRead")
        public static long restoredAt(Position cursor) {
            return stage == Stage.LATE && calls++ == 0 ? 0 : cursor.getRestoredAtMs();
        }

        private RestoreToldAgain() {}
    }

    /** The restore is told as a forced recovery. */
    public static final class RecoveryMadeUp {
        private static boolean restored;
        private static int calls;

        @Replaces(call = "Repairs.getRestoredAtMs", in = "index.admin.Restores")
        public static long noteRestore(Repairs repairs) {
            restored = true;
            return repairs.getRestoredAtMs();
        }

        @Replaces(call = "Position.getEpoch", in = "index.feed.PageRead")
        public static long epoch(Position cursor) {
            return restored && calls++ == 0 ? -1 : cursor.getEpoch();
        }

        private RecoveryMadeUp() {}
    }

    /** The first pages lack their lines. */
    public static final class EarlyLinesDropped {
        @Replaces(call = "FeedReply.getRecords", in = "index.feed.PageRead")
        public static ByteString records(FeedReply reply) {
            return stage == Stage.EARLY ? ByteString.EMPTY : reply.getRecords();
        }

        private EarlyLinesDropped() {}
    }
}

package org.harbinger.cluster.rpc;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.harbinger.cluster.Roster.Knowledge;
import org.harbinger.cluster.store.ServerIdentity;
import org.harbinger.cluster.wire.Fork;
import org.harbinger.cluster.wire.Frame;
import org.harbinger.cluster.wire.History;
import org.harbinger.cluster.wire.Notice;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps two histories of one cluster apart. Their terms, versions and epochs cannot be compared, so each is named by the list of
 * its {@link Fork}s, and every frame says which it is from. Thread-safe.
 *
 * <ul>
 *   <li>If one list continues the other, the server with the shorter one follows. It first sets its data aside if it may have
 *       gone on without the others: a recovery named it as lost, or it still takes itself for the only voter.
 *   <li>It does not follow a recovery that it knows to be {@linkplain Knowledge#isVoid void}. Until it has the metadata
 *       to tell by, it goes with its {@link Seeds}.
 *   <li>Any other two are {@link Rivals}. They exchange nothing, and neither discards anything.
 * </ul>
 */
final class Histories {
    private static final Logger LOG = LoggerFactory.getLogger(Histories.class);

    private final ServerIdentity identity;
    private final String self;
    private final Epochs epochs;
    private final Rivals rivals;
    private final Seeds seeds;
    /** The last fork with which each server was last heard. */
    private final Map<String, Long> lastForks = new ConcurrentHashMap<>();

    Histories(ServerIdentity identity, String self, Epochs epochs, Rivals rivals, Seeds seeds) {
        this.identity = identity;
        this.self = self;
        this.epochs = epochs;
        this.rivals = rivals;
        this.seeds = seeds;
    }

    Frame.Builder sign(Frame.Builder frame) {
        History own = identity.history();
        long last = lastOf(own.getForksList());
        frame.setLastFork(last);
        return last == 0 || lastForks.getOrDefault(frame.getTo(), 0L) == last ? frame : frame.setHistory(own);
    }

    /** Takes the history in this server's metadata, unless a frame has already brought a continuation of it. */
    synchronized void follow(History inMetadata) {
        if (!epochs.isSettingAside()
                && sharedLength(identity.history().getForksList(), inMetadata.getForksList())
                        < inMetadata.getForksCount()) {
            identity.setHistory(inMetadata);
        }
    }

    /** Whether the frame is from exactly this server's history, as nearly all are. */
    boolean isOwn(Frame frame) {
        if (lastForks.getOrDefault(frame.getFrom(), 0L) != frame.getLastFork()) {
            lastForks.put(frame.getFrom(), frame.getLastFork());
        }
        return frame.getLastFork() == lastOf(identity.history().getForksList());
    }

    /**
     * Whether to take a frame that {@link #isOwn} has not.
     *
     * @param holdsName false if the sender's name has passed to another process, so that it can lead this server nowhere
     */
    synchronized boolean admits(Frame frame, Notice notice, boolean holdsName, Knowledge knowledge) {
        List<Fork> own = identity.history().getForksList();
        List<Fork> theirs = historyOf(frame, own);
        if (theirs == null || epochs.isSettingAside()) {
            return false;
        }
        int shared = sharedLength(own, theirs);
        Branch ownBranch = new Branch(own.subList(shared, own.size()));
        Branch theirBranch = new Branch(theirs.subList(shared, theirs.size()));
        String sender = frame.getFrom();
        if (ownBranch.isEmpty()) {
            if (theirBranch.forks().stream().anyMatch(fork -> fork.hasForcing() && knowledge.isVoid(fork))) {
                rivals.dispute(sender);
                return false;
            }
            if (knowledge.lacksMetadata() && !seeds.allowFollowing(frame, beforeNewRecovery(theirs, shared))) {
                return false;
            }
            if (!holdsName) {
                return frame.getKind() == Frame.Kind.NOTICE;
            }
            Fork missed = theirBranch.leavingBehind(self, identity.epoch(), knowledge.votesAlone());
            if (missed != null) {
                giveWay(missed, frame);
                return false;
            }
            if (theirBranch.canContinue(identity.epoch())) {
                identity.setHistory(History.newBuilder().addAllForks(theirs).build());
                return true;
            }
        }
        boolean isLeftBehind = ownBranch.leavingBehind(sender, frame.getEpoch(), frame.getVotesAlone()) != null;
        if (theirBranch.isEmpty()
                && !notice.getDisputes()
                && (isLeftBehind || ownBranch.canContinue(frame.getEpoch()))) {
            return !isLeftBehind;
        }
        long sharedEpoch = shared == 0 ? 0 : own.get(shared - 1).getEpoch();
        boolean isWrittenOff = isLeftBehind || epochs.writtenOffAt(sender) > sharedEpoch;
        // Two histories may have written each other off. If both serve, the one that forked later stops.
        boolean mustStop = !isWrittenOff || (notice.getServes() && theirBranch.beganBefore(ownBranch));
        rivals.meet(sender, frame.getFromAddress(), mustStop && !knowledge.hasRemoved(sender));
        return false;
    }

    private void giveWay(Fork missed, Frame frame) {
        if (missed.hasForcing()) {
            LOG.warn("A forced recovery has written {} off, so it joins again as an empty server", self);
        } else {
            LOG.error(
                    "This data folder is a copy from when {} was alone, and {} has later data. It is set aside, with any"
                            + " writes that it has taken since it was put back, and the server joins again empty.",
                    self,
                    frame.getFrom());
        }
        epochs.setAsideFor(missed.getEpoch(), frame.getHistory());
    }

    /** Null if the sender has left it out because it last heard this server on another folder. */
    private static @Nullable List<Fork> historyOf(Frame frame, List<Fork> own) {
        if (frame.hasHistory() || frame.getLastFork() == 0) {
            return frame.getHistory().getForksList();
        }
        int last = own.stream().map(Fork::getId).toList().indexOf(frame.getLastFork());
        return last < 0 ? null : own.subList(0, last + 1);
    }

    /** The ids of the forks before the last recovery. None if that is among the first {@code shared}, or there is none. */
    private static List<Long> beforeNewRecovery(List<Fork> forks, int shared) {
        int recovery = IntStream.range(shared, forks.size())
                .filter(n -> forks.get(n).hasForcing())
                .max()
                .orElse(0);
        return forks.stream().limit(recovery).map(Fork::getId).toList();
    }

    private static int sharedLength(List<Fork> one, List<Fork> other) {
        int shared = 0;
        while (shared < Math.min(one.size(), other.size())
                && one.get(shared).getId() == other.get(shared).getId()) {
            shared++;
        }
        return shared;
    }

    private static long lastOf(List<Fork> forks) {
        return forks.isEmpty() ? 0 : forks.getLast().getId();
    }
}

package org.harbinger.cluster.rpc;

import com.google.protobuf.InvalidProtocolBufferException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import org.harbinger.cluster.ClusterConfig;
import org.harbinger.cluster.Holder;
import org.harbinger.cluster.Roster;
import org.harbinger.cluster.Versions;
import org.harbinger.cluster.store.ServerIdentity;
import org.harbinger.cluster.wire.Frame;
import org.harbinger.cluster.wire.History;
import org.harbinger.cluster.wire.Notice;
import org.harbinger.runtime.Clock;
import org.harbinger.runtime.Host;
import org.harbinger.runtime.Peer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Signs this server's frames, and checks the signature on each that arrives: see {@link Roster}. A sender that is turned
 * away gets a {@link Notice}, from which it learns why. Thread-safe.
 */
public final class PeerAuthenticator implements Roster {
    private static final Logger LOG = LoggerFactory.getLogger(PeerAuthenticator.class);
    private static final long ASK_PERIOD_NANOS = Duration.ofMillis(500).toNanos();

    /** What a change in this server's standing does to its replicas. */
    public interface Folder {
        /** Starts each replica again behind its gate. */
        CompletableFuture<Void> restartReplicas();

        /** Keeps the files aside, and deletes every replica. */
        CompletableFuture<Void> setAside(long epoch);
    }

    /** Sends a frame to whichever server answers to a name at an address. */
    @FunctionalInterface
    interface Dialler {
        void send(String server, String address, Frame frame);
    }

    private final ServerIdentity identity;
    private final ClusterMark mark;
    private final String name;
    private final Seeds seeds;
    private final Dialler dialler;
    private final OwnName own;
    private final Epochs epochs;
    private final Rivals rivals;
    private final LongPause pause;
    private final Histories histories;
    private final Contests contests;
    private final VersionNegotiation versions;
    private final Set<String> reportedStrangers = ConcurrentHashMap.newKeySet();
    private final AtomicInteger turn;
    private volatile @Nullable Knowledge knowledge;
    private volatile Function<String, Duration> patience = _ -> Duration.ofSeconds(30);
    private volatile Supplier<CompletableFuture<Void>> forget = CompletableFuture::allOf;

    PeerAuthenticator(
            Host host,
            ClusterConfig config,
            String address,
            Collection<String> seeds,
            ServerIdentity identity,
            Folder folder,
            Dialler dialler) {
        Clock clock = host.clock();
        this.identity = identity;
        this.mark = new ClusterMark(config.clusterId());
        this.name = config.server();
        this.seeds = new Seeds(
                clock, seeds.stream().filter(seed -> !seed.equals(name)).toList());
        this.dialler = dialler;
        this.own = new OwnName(clock, identity, name, address, folder::restartReplicas);
        this.epochs = new Epochs(
                host.loops().getFirst(),
                identity,
                name,
                epoch -> folder.setAside(epoch).thenCompose(_ -> forget.get()));
        Runnable startAgain = () -> {
            Objects.requireNonNull(knowledge).doubtOwnHistory();
            var _ = folder.restartReplicas();
        };
        this.rivals = new Rivals(clock, startAgain);
        this.pause = new LongPause(
                clock, this::possibleSurvivors, other -> greet(other.server(), other.address(), List.of()), startAgain);
        this.histories = new Histories(identity, name, epochs, rivals, this.seeds);
        this.contests = new Contests(clock);
        this.versions = new VersionNegotiation(identity, config.versions());
        this.turn = new AtomicInteger(Long.hashCode(identity.folder()));
        host.loops().getFirst().repeat(ASK_PERIOD_NANOS, () -> {
            pause.tick();
            rivals.toAskAgain().forEach((server, at) -> greet(server, at, List.of()));
            if (own.isWaiting()) {
                own.informers().forEach((server, at) -> greet(server, at, List.of()));
                greetNext(List.of());
            }
        });
    }

    /** Whether this process may exchange anything but notices. */
    boolean isOpen() {
        return !own.isWaiting() && !epochs.isSettingAside() && !rivals.haveStoppedThisServer();
    }

    Versions versions() {
        return versions;
    }

    Frame.Builder sign(String to) {
        Holder self = own.self();
        Knowledge known = knowledge;
        return versions.sign(histories.sign(Frame.newBuilder()
                .setCluster(mark.value())
                .setClusterId(identity.cluster())
                .setClusterIsProposed(identity.isClusterProposed())
                .setEpoch(identity.epoch())
                .setFrom(name)
                .setFromAddress(self.address())
                .setFromFolder(self.folder())
                .setFromTenure(self.tenure())
                .setTo(to)
                .setToWrittenOff(epochs.writtenOffAt(to))
                .setVotesAlone(known == null || known.votesAlone())
                .setLacksMetadata(lacksMetadata() || epochs.isSettingAside())
                .setTakesNoNewcomers(!takesNewcomers())));
    }

    private boolean lacksMetadata() {
        Knowledge known = knowledge;
        return known == null || known.lacksMetadata();
    }

    private boolean takesNewcomers() {
        Knowledge known = knowledge;
        return !seeds.names().isEmpty() || (known != null && known.listsOtherServers());
    }

    /** Whether the frame is for this server, and from one that negotiates versions. */
    boolean understands(Frame frame) {
        return mark.isOn(frame)
                && frame.getTo().equals(name)
                && !frame.getFrom().equals(name);
    }

    /** Whether the frame is of another cluster. A folder that belongs to none joins the one that its {@link Seeds} allow. */
    boolean isForeign(Frame frame) {
        long theirs = frame.getClusterId();
        if (theirs == 0) {
            seeds.heardWithoutCluster(frame.getFrom());
        } else if (lacksMetadata()) {
            seeds.noteHistory(frame);
        }
        if (identity.isClusterProposed()
                && theirs != 0
                && theirs == identity.cluster()
                && !frame.getClusterIsProposed()) {
            identity.setCluster(theirs);
        }
        if (theirs == 0 || theirs == identity.cluster()) {
            return false;
        }
        if (identity.cluster() == 0) {
            join(frame);
        } else if (reportedStrangers.add(frame.getFrom())) {
            LOG.error(
                    "Ignoring server {}, which belongs to another cluster with the same credentials."
                            + " To move a server from one to the other, start it on an empty data folder.",
                    frame.getFrom());
        }
        return theirs != identity.cluster();
    }

    private synchronized void join(Frame frame) {
        if (identity.cluster() == 0 && seeds.allowJoining(frame)) {
            var _ = frame.getClusterIsProposed()
                    ? identity.proposeCluster(frame.getClusterId())
                    : identity.setCluster(frame.getClusterId());
        }
    }

    /** Whether a frame of this cluster is to be handled. A notice is dealt with here. */
    boolean admits(Peer peer, Frame frame) {
        Holder sender =
                new Holder(frame.getFrom(), frame.getFromAddress(), frame.getFromFolder(), frame.getFromTenure());
        boolean isNotice = frame.getKind() == Frame.Kind.NOTICE;
        Notice notice = noticeIn(frame);
        boolean mayAnswer = !isNotice || notice.getWantsAnswer();
        // A notice has the same form in every version, and tells its sender's.
        if (!sharesHistory(sender, frame, notice)
                || !epochs.admits(sender.server(), frame.getEpoch())
                || !(versions.admits(frame) || isNotice)) {
            if (mayAnswer) {
                peer.send(notice(sender.server(), Notice.newBuilder().setAnswers(notice.getQuestion()))
                        .toByteArray());
            }
            if (isNotice && rivals.names().contains(sender.server())) {
                // No rival can write this server off, but neither can it vouch for it.
                pause.hear(
                        sender,
                        notice.toBuilder().clearServes().clearRanAllAlong().build());
            }
            return false;
        }
        if (notice.hasHolder()) {
            own.hear(sender, notice);
        }
        if (isNotice) {
            notice.getFoundList().stream()
                    .map(ServerIdentity::holder)
                    .filter(found -> !found.server().equals(name) && identity.holderOf(found.server()) != null)
                    .forEach(this::prefer);
        }
        Holder holder = prefer(sender);
        boolean holds = sender.is(holder);
        if (holds) {
            contests.heard(sender.server());
            epochs.noteOwnWriteOff(frame.getToWrittenOff());
        }
        if (holds && isNotice) {
            pause.hear(sender, notice);
        }
        if (holds ? notice.getWantsAnswer() : mayAnswer) {
            Notice.Builder answer =
                    holds ? Notice.newBuilder().setHolder(ServerIdentity.entry(holder)) : contest(sender, holder);
            notice.getWantedList().stream()
                    .map(identity::holderOf)
                    .filter(Objects::nonNull)
                    .forEach(found -> answer.addFound(ServerIdentity.entry(found)));
            peer.send(notice(sender.server(), answer.setAnswers(notice.getQuestion()))
                    .toByteArray());
        }
        return holds && !isNotice && isOpen() && !pause.isUnsure() && !refusesNewcomer(frame);
    }

    /** A newcomer may have taken the cluster's id during an earlier start with seeds. It must not enter itself in the metadata now. */
    private boolean refusesNewcomer(Frame frame) {
        if (frame.getKind() != Frame.Kind.REQUEST || takesNewcomers() || lacksMetadata()) {
            return false;
        }
        seeds.heardWithoutCluster(frame.getFrom());
        return true;
    }

    private List<Holder> possibleSurvivors() {
        Knowledge known = knowledge;
        return known == null ? List.of() : known.possibleSurvivors();
    }

    private boolean sharesHistory(Holder sender, Frame frame, Notice notice) {
        if (histories.isOwn(frame)) {
            return true;
        }
        Knowledge known = knowledge;
        Holder holder = identity.holderOf(sender.server());
        boolean holdsName = holder == null || sender.is(holder) || !holder.outranks(sender);
        return known != null && histories.admits(frame, notice, holdsName, known);
    }

    /** Calls the holder's address, and gives what to tell the challenger. At that very address, the call says it all. */
    private Notice.Builder contest(Holder challenger, Holder holder) {
        Contests.Finding finding = contests.challenge(holder);
        Notice.Builder news = Notice.newBuilder().setHolder(ServerIdentity.entry(holder));
        if (finding.callIsDue()) {
            Notice.Builder call = news.clone().setSentToHolder(true).setWantsAnswer(true);
            dialler.send(holder.server(), holder.address(), notice(holder.server(), call));
        }
        return challenger.address().equals(holder.address())
                ? Notice.newBuilder()
                : news.setSilentNanos(finding.silentNanos())
                        .setTimeoutNanos(patience.apply(holder.server()).toNanos());
    }

    /** Notes a claim to a name if it beats the one that is known, and gives the winner. */
    private Holder prefer(Holder claim) {
        Holder known = identity.holderOf(claim.server());
        // Every frame comes here, and the quick compiler makes slow code of a record's equals.
        boolean same = known != null
                && claim.tenure() == known.tenure()
                && claim.folder() == known.folder()
                && claim.address().equals(known.address());
        return same ? claim : settle(claim, false);
    }

    private synchronized Holder settle(Holder claim, boolean fromMap) {
        Holder known = identity.holderOf(claim.server());
        boolean wins = known == null
                || claim.outranks(known)
                || (claim.tenure() == known.tenure() && claim.is(known))
                || (fromMap && known.tenure() == 0 && !known.is(claim));
        if (known != null && !wins) {
            return known;
        }
        identity.put(claim);
        return claim;
    }

    synchronized void hearOf(String server, String address) {
        Holder known = identity.holderOf(server);
        if (known == null || known.tenure() == Holder.HEARSAY) {
            identity.put(new Holder(server, address, 0, Holder.HEARSAY));
        }
    }

    @Override
    public Holder self() {
        return own.self();
    }

    @Override
    public long clusterId() {
        return identity.cluster();
    }

    @Override
    public List<String> seeds() {
        return seeds.names();
    }

    @Override
    public Outsiders outsiders() {
        return new Outsiders(seeds.withoutCluster(), rivals.names(), takesNewcomers());
    }

    @Override
    public boolean isUnsureAfterPause() {
        return pause.isUnsure();
    }

    @Override
    public Set<String> callers() {
        return seeds.withCluster();
    }

    @Override
    public void judgeBy(Knowledge known) {
        knowledge = known;
    }

    @Override
    public History history() {
        return identity.history();
    }

    @Override
    public long epoch() {
        return identity.epoch();
    }

    @Override
    public synchronized CompletableFuture<Void> belongTo(long clusterId) {
        return identity.setCluster(clusterId);
    }

    @Override
    public synchronized CompletableFuture<Void> propose(long clusterId) {
        return identity.proposeCluster(clusterId);
    }

    @Override
    public synchronized boolean isOnlyProposed() {
        return identity.isClusterProposed();
    }

    @Override
    public void learn(Collection<Holder> holders) {
        for (Holder holder : holders) {
            if (holder.server().equals(name)) {
                own.follow(holder);
            } else {
                settle(holder, true);
            }
        }
    }

    @Override
    public void succeed(Holder gone) {
        own.succeed(gone);
    }

    @Override
    public void follow(History history, long epoch, Map<String, Long> writtenOff) {
        histories.follow(history);
        epochs.follow(epoch, writtenOff);
    }

    @Override
    public void seek(Map<String, String> seedAddresses, Collection<String> wanted) {
        seedAddresses.forEach((server, address) -> greet(server, address, wanted));
        greetNext(wanted);
    }

    @Override
    public void setTimeout(Function<String, Duration> byServer) {
        patience = byServer;
    }

    @Override
    public void setAside() {
        epochs.setAsideFor(identity.epoch(), identity.history());
    }

    @Override
    public CompletableFuture<Void> renewFolder(long randomId) {
        return identity.renewFolder(randomId).thenRun(own::takeRenewedFolder);
    }

    @Override
    public void onSetAside(Supplier<CompletableFuture<Void>> step) {
        forget = step;
    }

    private void greetNext(Collection<String> wanted) {
        List<Map.Entry<String, String>> known = List.copyOf(identity.addresses().entrySet());
        Map.Entry<String, String> next = known.get(Math.floorMod(turn.incrementAndGet(), known.size()));
        greet(next.getKey(), next.getValue(), wanted);
    }

    private void greet(String server, String address, Collection<String> wanted) {
        if (!server.equals(name)) {
            dialler.send(
                    server,
                    address,
                    notice(server, Notice.newBuilder().setWantsAnswer(true).addAllWanted(wanted)));
        }
    }

    private Frame notice(String to, Notice.Builder notice) {
        Knowledge known = knowledge;
        if (known != null && !pause.isUnsure()) {
            notice.setServes(known.serves()).setRanAllAlong(known.ranAllAlong());
        }
        notice.setDisputes(rivals.isDisputed(to)).setQuestion(pause.question());
        return sign(to).setKind(Frame.Kind.NOTICE)
                .setPayload(notice.build().toByteString())
                .build();
    }

    private static Notice noticeIn(Frame frame) {
        try {
            return frame.getKind() == Frame.Kind.NOTICE
                    ? Notice.parseFrom(frame.getPayload())
                    : Notice.getDefaultInstance();
        } catch (InvalidProtocolBufferException malformed) {
            LOG.warn("Dropped a malformed notice: {}", malformed.toString());
            return Notice.getDefaultInstance();
        }
    }
}

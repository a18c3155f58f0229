package org.harbinger.protocol;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.harbinger.api.SuspendWatch;
import org.harbinger.protocol.wire.Outcome;
import org.harbinger.protocol.wire.Probe;
import org.harbinger.protocol.wire.Report;
import org.harbinger.protocol.wire.Request;
import org.harbinger.protocol.wire.Result;
import org.harbinger.protocol.wire.WakeUp;
import org.harbinger.runtime.Clock;
import org.harbinger.runtime.Loop;
import org.harbinger.runtime.Peer;
import org.harbinger.runtime.Receiver;
import org.harbinger.runtime.Role;

/**
 * One boot of one gateway: the rules of gateway.proto, between a network and a {@link Radio}. Pass it to {@code
 * Network.listen}. Frames may arrive on any thread, and all state belongs to one loop.
 *
 * <p>An outcome that says "not transmitted" must be true of every copy of the probe. So a probe that the relay cannot
 * vouch for gets no outcome at all: one for another boot, one that arrives after its deadline (an earlier copy may have
 * been sent and forgotten), and one that it has no room to remember. The server learns that such a probe is over from
 * {@code boot_id} and {@code settled_ms}.
 */
public final class Relay implements Receiver {
    /** A probe whose deadline is further off than this is ignored, so that none is remembered for long. */
    public static final long LONGEST_DEADLINE_MILLIS = 120_000;

    private static final int MOST_TIMEOUT_MILLIS = 1_000;
    private static final int LONGEST_QUEUE_MILLIS = 1_000;
    private static final int MOST_REMEMBERED = 100_000;
    private static final int MOST_WAITING_REQUESTS = 4_096;
    private static final int MOST_REQUEST_BYTES = 1 << 20;

    /** Servers charge for an expired probe, and send another at once. This result costs nothing, and makes them back off. */
    private static final Radio.Reply UNPREPARED = unsent(Result.RESULT_UNKNOWN_SENSOR)
            .withProblem(
                    "the read was not sent, since getting ready for it, such as looking up the device's name, took past its deadline");

    private final String gateway;
    private final Clock clock;
    private final SuspendWatch suspends;
    private final Loop loop;
    private final Radio radio;
    private final long bootId;
    private final long bootNanos;
    private final Airtime airtime;
    private final Semaphore requestRoom = new Semaphore(MOST_WAITING_REQUESTS);

    private final ServedCluster served;
    private final Set<Key> remembered = new HashSet<>();
    private final PriorityQueue<Job> byDeadline = new PriorityQueue<>(Comparator.comparingLong(Job::deadlineMillis));

    /** Those of the remembered that are past their deadlines and unfinished. */
    private final PriorityQueue<Job> overdue = new PriorityQueue<>(Comparator.comparingLong(Job::deadlineMillis));

    private final ArrayDeque<Job> queue = new ArrayDeque<>();

    private final WakeUps<Asker> wakeUps;

    private long offered;
    private boolean waitingForAirtime;

    private record Key(String sensor, long seq) {}

    /** Where the reports caused by one request go. */
    private static final class Asker {
        final Peer peer;
        /** The request, without its probes. */
        final Request origin;

        boolean answered;

        Asker(Peer peer, Request request) {
            this.peer = peer;
            this.origin = request.toBuilder().clearProbes().build();
        }
    }

    private static final class Job {
        final Key key;
        final long deadlineMillis;
        final Asker asker;
        boolean isPreparing;
        boolean finished;
        Radio.Reply ifExpired = unsent(Result.RESULT_EXPIRED);

        Job(Probe probe, Asker asker) {
            this.key = new Key(probe.getSensor(), probe.getSeq());
            this.deadlineMillis = probe.getDeadlineMs();
            this.asker = asker;
        }

        long deadlineMillis() {
            return deadlineMillis;
        }

        /** True for the first to come, of the radio and the deadline. */
        boolean endPreparing() {
            boolean was = isPreparing;
            isPreparing = false;
            return was;
        }
    }

    public Relay(String gateway, double readsPerSecond, Radio radio, Clock clock, Loop loop, RandomGenerator random) {
        if (!(readsPerSecond > 0 && readsPerSecond <= 1e6)) {
            throw new IllegalArgumentException("a gateway's reads a second must be above 0 and at most 1,000,000");
        }
        this.gateway = gateway;
        this.served = new ServedCluster(gateway);
        this.radio = radio;
        this.clock = clock;
        this.suspends = new SuspendWatch(clock::monotonicNanos, clock::wallMillis);
        this.loop = loop;
        this.bootId = random.nextLong() | 1;
        this.bootNanos = clock.monotonicNanos();
        this.airtime = new Airtime(readsPerSecond);
        this.wakeUps = new WakeUps<>(loop, this::nowMillis, this::tell);
        radio.listen(wakeUps);
    }

    private void tell(Asker listener, List<WakeUp> woken) {
        if (served.admits(listener.origin)) {
            send(listener, Report.newBuilder().addAllWakeUps(woken));
        }
    }

    /** Drops a frame that is not a server's well-formed request, or that finds too many others waiting. */
    @Override
    public void receive(Peer from, byte[] frame) {
        if (from.role() != Role.SERVER || frame.length > MOST_REQUEST_BYTES) {
            return;
        }
        Request request;
        try {
            request = Request.parseFrom(frame);
        } catch (InvalidProtocolBufferException malformed) {
            return;
        }
        if (requestRoom.tryAcquire()) {
            loop.execute(() -> {
                requestRoom.release();
                answer(from, request);
            });
        }
    }

    private void answer(Peer from, Request request) {
        if (!served.admits(request)) {
            return;
        }
        Asker asker = new Asker(from, request);
        Report.Builder report = Report.newBuilder();
        if (request.getGateway().equals(gateway)) {
            offered += request.getProbesCount();
            if (request.getWallMs() > 0) {
                radio.noteServersTime(request.getWallMs());
            }
            if (request.getReadsPerS() > 0) {
                airtime.limitTo(request.getReadsPerS());
            }
            for (Probe probe : request.getProbesList()) {
                admit(probe, asker, report);
            }
            if (request.getListenMs() != 0) {
                wakeUps.listen(request.getSender(), asker, Integer.toUnsignedLong(request.getListenMs()));
            }
        }
        if (request.getPatienceMs() <= 0 || report.getOutcomesCount() > 0) {
            send(asker, report);
            return;
        }
        loop.schedule(Math.min(request.getPatienceMs(), MOST_TIMEOUT_MILLIS) * 1_000_000L, () -> {
            if (!asker.answered) {
                send(asker, report);
            }
        });
    }

    private void admit(Probe probe, Asker asker, Report.Builder refusals) {
        long nowMillis = nowMillis();
        Job job = new Job(probe, asker);
        boolean valid = probe.getBootId() == bootId
                && job.deadlineMillis > nowMillis
                && job.deadlineMillis <= nowMillis + LONGEST_DEADLINE_MILLIS;
        if (!valid || remembered.size() >= MOST_REMEMBERED || !remembered.add(job.key)) {
            return;
        }
        byDeadline.add(job);
        if (!radio.reaches(probe.getSensor())) {
            refusals.addOutcomes(finish(
                    job, unsent(Result.RESULT_UNKNOWN_SENSOR).withProblem(radio.whyUnreached(probe.getSensor()))));
            return;
        }
        CompletableFuture<?> prepared = radio.prepare(probe.getSensor());
        if (!prepared.isDone()) {
            job.isPreparing = true;
            job.ifExpired = UNPREPARED;
            loop.schedule((job.deadlineMillis - nowMillis) * 1_000_000, () -> {
                if (job.endPreparing()) {
                    report(job, UNPREPARED);
                }
            });
            var _ = prepared.whenComplete((_, _) -> loop.execute(() -> enqueueLate(job)));
        } else if (!enqueue(job)) {
            refusals.addOutcomes(finish(job, unsent(Result.RESULT_BUSY)));
        }
    }

    private void enqueueLate(Job job) {
        if (!job.endPreparing()) {
            return;
        }
        if (nowMillis() >= job.deadlineMillis) {
            report(job, UNPREPARED);
        } else if (!enqueue(job)) {
            report(job, unsent(Result.RESULT_BUSY));
        }
    }

    /** False if the queue is full, or the probe might expire in it, which its sensor would pay for. */
    private boolean enqueue(Job job) {
        long waitMillis = airtime.waitNanos(clock.monotonicNanos()) / 1_000_000;
        if (queue.size() >= airtime.readsPerWindow() || waitMillis > LONGEST_QUEUE_MILLIS) {
            return false;
        }
        queue.addLast(job);
        transmitWhatFits();
        return true;
    }

    private void transmitWhatFits() {
        while (!queue.isEmpty() && !waitingForAirtime) {
            long waitNanos = airtime.waitNanos(clock.monotonicNanos());
            if (waitNanos == 0) {
                transmit(queue.removeFirst());
            } else {
                waitingForAirtime = true;
                loop.schedule(waitNanos, () -> {
                    waitingForAirtime = false;
                    transmitWhatFits();
                });
            }
        }
    }

    private void transmit(Job job) {
        if (nowMillis() >= job.deadlineMillis) {
            report(job, job.ifExpired);
            return;
        }
        long latestNanos = clock.monotonicNanos() + radio.sendDelayMillis() * 1_000_000;
        airtime.use(latestNanos);
        Consumer<Radio.Reply> done = reply -> loop.execute(() -> {
            airtime.left(latestNanos, clock.monotonicNanos());
            report(job, reply);
        });
        radio.transmit(job.key.sensor(), job.key.seq(), done);
    }

    private void report(Job job, Radio.Reply reply) {
        send(job.asker, Report.newBuilder().addOutcomes(finish(job, reply)));
    }

    private static Radio.Reply unsent(Result why) {
        return new Radio.Reply(why, 0, OptionalLong.empty());
    }

    private Outcome.Builder finish(Job job, Radio.Reply reply) {
        job.finished = true;
        if (overdue.remove(job)) {
            remembered.remove(job.key);
        }
        Outcome.Builder outcome = Outcome.newBuilder()
                .setSensor(job.key.sensor())
                .setSeq(job.key.seq())
                .setResult(reply.result())
                .setValue(reply.value())
                .setIsBoolean(reply.isBoolean())
                .setProblem(reply.problem());
        reply.ageMillis().ifPresent(outcome::setAgeMs);
        return outcome;
    }

    private void send(Asker asker, Report.Builder report) {
        long nowMillis = nowMillis();
        report.setSender(asker.origin.getSender())
                .setNonce(asker.origin.getNonce())
                .setGateway(gateway)
                .setBootId(bootId)
                .setClockMs(nowMillis)
                .setWallMs(clock.wallMillis())
                .setSettledMs(settle(nowMillis))
                .setOffered(offered)
                .setSleptMs(suspends.sleptMillis());
        asker.answered = true;
        asker.peer.send(report.build().toByteArray());
    }

    /**
     * Forgets the probes that are finished and past their deadlines, and returns {@code settled_ms}. A probe that the
     * radio still holds keeps that back, since the radio may yet be paused just before it transmits. It keeps
     * no other probe in memory, so the relay goes on taking new ones.
     */
    private long settle(long nowMillis) {
        for (Job first = byDeadline.peek();
                first != null && first.deadlineMillis <= nowMillis;
                first = byDeadline.peek()) {
            byDeadline.remove();
            if (first.finished) {
                remembered.remove(first.key);
            } else {
                overdue.add(first);
            }
        }
        return overdue.isEmpty() ? nowMillis : overdue.element().deadlineMillis - 1;
    }

    /** It counts suspected suspends: running fast only makes probes expire, where stopping would send them late. */
    private long nowMillis() {
        return (clock.monotonicNanos() - bootNanos) / 1_000_000 + suspends.sleptMillis();
    }
}

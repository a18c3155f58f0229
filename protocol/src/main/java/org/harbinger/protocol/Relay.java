package org.harbinger.protocol;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashSet;
import java.util.OptionalLong;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.random.RandomGenerator;
import org.harbinger.api.SuspendWatch;
import org.harbinger.protocol.wire.Outcome;
import org.harbinger.protocol.wire.Probe;
import org.harbinger.protocol.wire.Report;
import org.harbinger.protocol.wire.Request;
import org.harbinger.protocol.wire.Result;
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

    private static final int MOST_REMEMBERED = 100_000;
    private static final int MOST_WAITING_REQUESTS = 4_096;
    private static final int MOST_REQUEST_BYTES = 1 << 20;

    private final String gateway;
    private final Clock clock;
    private final SuspendWatch suspends;
    private final Loop loop;
    private final Radio radio;
    private final long bootId;
    private final long bootNanos;
    private final Airtime airtime;
    private final Semaphore requestRoom = new Semaphore(MOST_WAITING_REQUESTS);

    private final Set<Key> remembered = new HashSet<>();
    private final PriorityQueue<Job> byDeadline = new PriorityQueue<>(Comparator.comparingLong(Job::deadlineMillis));
    private final ArrayDeque<Job> queue = new ArrayDeque<>();
    private long offered;
    private boolean waitingForAirtime;

    private record Key(String sensor, long seq) {}

    /** Where the reports caused by one request go. */
    private record Asker(Peer peer, long sender, long nonce) {}

    private static final class Job {
        final Key key;
        final long deadlineMillis;
        final Asker asker;
        boolean finished;

        Job(Probe probe, Asker asker) {
            this.key = new Key(probe.getSensor(), probe.getSeq());
            this.deadlineMillis = probe.getDeadlineMs();
            this.asker = asker;
        }

        long deadlineMillis() {
            return deadlineMillis;
        }
    }

    public Relay(String gateway, double readsPerSecond, Radio radio, Clock clock, Loop loop, RandomGenerator random) {
        if (!(readsPerSecond > 0 && readsPerSecond <= 1e6)) {
            throw new IllegalArgumentException("a gateway's reads a second must be above 0 and at most 1,000,000");
        }
        this.gateway = gateway;
        this.radio = radio;
        this.clock = clock;
        this.suspends = new SuspendWatch(clock::monotonicNanos, clock::wallMillis);
        this.loop = loop;
        this.bootId = random.nextLong() | 1;
        this.bootNanos = clock.monotonicNanos();
        this.airtime = new Airtime(readsPerSecond, bootNanos);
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
        Asker asker = new Asker(from, request.getSender(), request.getNonce());
        Report.Builder report = Report.newBuilder();
        if (request.getGateway().equals(gateway)) {
            offered += request.getProbesCount();
            for (Probe probe : request.getProbesList()) {
                admit(probe, asker, report);
            }
        }
        send(asker, report);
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
            refusals.addOutcomes(finish(job, Result.RESULT_UNKNOWN_SENSOR, 0));
        } else if (queue.size() >= airtime.readsPerWindow()) {
            refusals.addOutcomes(finish(job, Result.RESULT_BUSY, 0));
        } else {
            queue.addLast(job);
            transmitWhatFits();
        }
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
            report(job, new Radio.Reply(Result.RESULT_EXPIRED, 0, OptionalLong.empty()));
            return;
        }
        airtime.use(clock.monotonicNanos());
        radio.transmit(job.key.sensor(), job.key.seq(), reply -> loop.execute(() -> report(job, reply)));
    }

    private void report(Job job, Radio.Reply reply) {
        Outcome.Builder outcome = finish(job, reply.result(), reply.value()).setIsBoolean(reply.isBoolean());
        reply.ageMillis().ifPresent(outcome::setAgeMs);
        send(job.asker, Report.newBuilder().addOutcomes(outcome));
    }

    private static Outcome.Builder finish(Job job, Result result, double value) {
        job.finished = true;
        return Outcome.newBuilder()
                .setSensor(job.key.sensor())
                .setSeq(job.key.seq())
                .setResult(result)
                .setValue(value);
    }

    private void send(Asker asker, Report.Builder report) {
        long nowMillis = nowMillis();
        report.setSender(asker.sender())
                .setNonce(asker.nonce())
                .setGateway(gateway)
                .setBootId(bootId)
                .setClockMs(nowMillis)
                .setSettledMs(settle(nowMillis))
                .setOffered(offered);
        asker.peer().send(report.build().toByteArray());
    }

    /**
     * Forgets the probes that are finished and past their deadlines, and returns {@code settled_ms}. A probe that the
     * radio still holds keeps that back, since the radio may yet be paused just before it transmits.
     */
    private long settle(long nowMillis) {
        for (Job first = byDeadline.peek();
                first != null && first.deadlineMillis <= nowMillis;
                first = byDeadline.peek()) {
            if (!first.finished) {
                return first.deadlineMillis - 1;
            }
            remembered.remove(byDeadline.remove().key);
        }
        return nowMillis;
    }

    /** It counts suspected suspends: running fast only makes probes expire, where stopping would send them late. */
    private long nowMillis() {
        return (clock.monotonicNanos() - bootNanos) / 1_000_000 + suspends.sleptMillis();
    }
}

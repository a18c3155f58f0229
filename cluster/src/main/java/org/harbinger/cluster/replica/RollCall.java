package org.harbinger.cluster.replica;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import org.harbinger.cluster.wire.Envelope;
import org.harbinger.cluster.wire.RollCallAnswer;

/**
 * Asks another server one question in place of one for each group that the two share: are your replicas still in their terms?
 *
 * <p>Each process has a <em>serial</em>, which changes whenever any of its replicas leaves a term or closes, before a vote can
 * leave. A replica's answer about its term comes with the serial from just before. So while the server gives the same serial, that
 * answer still holds, as if it had been given again. If the serial has changed, each group asks for itself.
 * docs/internals/reads.md has the argument, and {@code roll-call.pml} checks it.
 *
 * <p>It runs on the loop of {@link ReadRounds}, unless a method says otherwise.
 */
final class RollCall {
    /** In place of a serial, from a release that has none. */
    static final long NO_SERIAL = 0;

    /** A voter's replica is in this term and past its gate, for as long as its server has this serial. */
    record Testimony(Seat voter, int term, long serial) {}

    /** A round that would have asked the voter of this testimony. */
    private record Question(ReadConfirmer asker, long round, Testimony testimony) {}

    private static final class Peer {
        long serial;
        final List<Question> questions = new ArrayList<>();
    }

    private final Outbox outbox;
    private final AtomicLong serial;
    private final Map<String, Peer> peers = new LinkedHashMap<>();
    private long call;

    RollCall(Outbox outbox, RandomGenerator random) {
        this.outbox = outbox;
        // Random starts keep what the previous process said, or was told, from holding for this one.
        this.serial = new AtomicLong(random.nextLong());
        this.call = random.nextLong();
    }

    /** Read it before the state that it is to vouch for. */
    long serial() {
        return serial.get();
    }

    /** Call it after a replica has published a state that ends its testimony, and in the same step. Thread-safe. */
    void endTestimonies() {
        serial.incrementAndGet();
    }

    /** Notes the serial that a server has just given. */
    void heard(String server, long itsSerial) {
        peers.computeIfAbsent(server, _ -> new Peer()).serial = itsSerial;
    }

    /** Begins the next call. Late answers to the last one count for nothing. */
    void begin() {
        call++;
        peers.values().forEach(peer -> peer.questions.clear());
    }

    /**
     * Has the call ask for a round, and says whether it will. It will not if the testimony is known to have ended. Only in the task
     * that began the call, so that the question leaves after the round has begun.
     */
    boolean askFor(ReadConfirmer asker, long round, Testimony testimony) {
        String server = testimony.voter.server();
        Peer peer = peers.get(server);
        if (peer == null || peer.serial != testimony.serial || testimony.serial == NO_SERIAL) {
            return false;
        }
        if (peer.questions.isEmpty()) {
            outbox.add(server, Envelope.newBuilder().setRollCall(call).build());
        }
        peer.questions.add(new Question(asker, round, testimony));
        return true;
    }

    void onCall(String caller, long number) {
        RollCallAnswer.Builder answer =
                RollCallAnswer.newBuilder().setCall(number).setSerial(serial());
        outbox.add(caller, Envelope.newBuilder().setRollCallAnswer(answer).build());
    }

    void onAnswer(String server, RollCallAnswer answer) {
        Peer peer = peers.get(server);
        if (peer == null || answer.getCall() != call) {
            return;
        }
        peer.serial = answer.getSerial();
        for (Question question : peer.questions) {
            question.asker.onRollCall(question.round, question.testimony, question.testimony.serial == peer.serial);
        }
        peer.questions.clear();
    }
}

package org.harbinger.cluster.replica;

import io.microraft.RaftRole;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.harbinger.cluster.wire.Member;

/**
 * The members that this replica refuses, because they may be counting a vote or an acknowledgement that its giver has
 * forgotten (after Michael, Ports, Sharma and Szekeres, "Recovering Shared Objects Without Stable Storage", DISC 2017).
 *
 * <p>A {@link Gate} that goes on without a silent member cannot know what it once promised to that member. So it has
 * the others raise a fence first, and the silent member cannot complete a quorum with any of them. A fence is on the disk,
 * and is lowered once the member says that it has stepped down since the fence was raised, which discards all that it
 * had counted. The proof is a random token, new each time and in each process, so that no earlier answer will do.
 */
final class Fences {
    private static final int ASK_TICKS = 5;

    private final Replica replica;
    private final Map<Seat, Long> tokens = new LinkedHashMap<>();

    Fences(Replica replica) {
        this.replica = replica;
        Configuration.seats(replica.store.fenced()).forEach(this::renew);
    }

    List<Member> all() {
        return replica.store.fenced();
    }

    void raise(Collection<Seat> members) {
        members.stream().filter(member -> !member.equals(replica.seat)).forEach(this::renew);
        save();
    }

    /** Whether to ignore a message from {@code sender}, who is then asked to step down. */
    boolean refuses(Seat sender) {
        Long token = tokens.isEmpty() ? null : tokens.get(sender);
        if (token != null) {
            ask(sender, token);
        }
        return token != null;
    }

    void tick() {
        if (!tokens.isEmpty() && replica.lane.tick() % ASK_TICKS == 0) {
            // Raft itself refuses a member whose removal is committed, since its log lacks that entry.
            tokens.keySet().removeIf(replica.core.committed()::hasRemoved);
            save();
            tokens.forEach(this::ask);
        }
    }

    void onStepDown(Seat asker, long token) {
        RaftRole role = replica.core.state.role();
        if (role == RaftRole.LEADER || role == RaftRole.CANDIDATE) {
            replica.core.node.toFollower(replica.core.state.term());
        }
        replica.send(asker, replica.envelope().setSteppedDown(token));
    }

    void onSteppedDown(Seat member, long token) {
        tokens.remove(member, token);
        save();
    }

    private void renew(Seat member) {
        tokens.put(member, replica.lane.random.nextLong());
    }

    private void ask(Seat member, long token) {
        replica.send(member, replica.envelope().setStepDown(token));
    }

    private void save() {
        replica.store.setFenced(Configuration.stored(tokens.keySet()));
    }
}

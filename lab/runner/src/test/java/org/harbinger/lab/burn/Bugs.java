package org.harbinger.lab.burn;

import io.microraft.impl.state.RaftState;
import java.lang.reflect.AccessibleObject;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.IdentityHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.harbinger.api.SuspendWatch;
import org.harbinger.api.failover.Call;
import org.harbinger.api.failover.Caller;
import org.harbinger.api.failover.Link;
import org.harbinger.cluster.Group;
import org.harbinger.cluster.ReadPoint;
import org.harbinger.core.geo.Cells;
import org.harbinger.index.shard.wire.Carried;
import org.harbinger.index.shard.wire.Contacts;
import org.harbinger.index.shard.wire.OpenCharge;
import org.harbinger.lab.burn.BuggyBuild.Replaces;
import org.harbinger.runtime.AppendFile;
import org.jspecify.annotations.Nullable;

/** Mistakes that a maintainer could make, each of which breaks a promise. */
public final class Bugs {
    private Bugs() {}

    /** A reading's age is counted from its reply, not from its probe. */
    public static final class AgeFromTheReply {
        private static long entryTickMillis;

        @Replaces(call = "Contacts.getTickMs", in = "index.shard.Accounts")
        public static long noteTick(Contacts entry) {
            entryTickMillis = entry.getTickMs();
            return entryTickMillis;
        }

        @Replaces(call = "OpenCharge.getTickMs", in = "index.shard.Readings")
        public static long sentTick(OpenCharge charge) {
            return entryTickMillis;
        }

        private AgeFromTheReply() {}
    }

    /** A relayed row's life is counted from when its answer came back, not from when its query was handed on. */
    public static final class HopForgotten {
        @Replaces(call = "Call$Attempt.sentNanos", in = "index.search.QueryRelay")
        public static long sentNanos(Call<?, ?>.Attempt attempt) throws ReflectiveOperationException {
            Field caller = Link.class.getDeclaredField("caller");
            caller.setAccessible(true);
            return ((Caller) caller.get(attempt.link())).nowNanos();
        }

        private HopForgotten() {}
    }

    /** The monotonic clock is taken to run through a suspend. */
    public static final class UnnoticedSuspend {
        @Replaces(call = "SuspendWatch.expiredThroughNanos", in = "index.time")
        public static long expiredThrough(SuspendWatch watch) throws ReflectiveOperationException {
            Field clock = SuspendWatch.class.getDeclaredField("monotonicNanos");
            clock.setAccessible(true);
            return ((LongSupplier) clock.get(watch)).getAsLong();
        }

        private UnnoticedSuspend() {}
    }

    /** The last shard that an area touches is left out. */
    public static final class SkippedShard {
        @Replaces(call = "Cells$Footprint.touches", in = "index.search.Coordinator")
        public static boolean touches(Cells.Footprint footprint, long fromCell, long toCell) {
            return toCell <= footprint.lastCell() && footprint.touches(fromCell, toCell);
        }

        private SkippedShard() {}
    }

    /** A sensor that moves or registers again leaves its ledger behind. */
    public static final class LedgerLeftBehind {
        @Replaces(call = "Carried.getDebtMs", in = "index.shard.Registrar")
        public static long debt(Carried carried) {
            return 0;
        }

        private LedgerLeftBehind() {}
    }

    /** An armed sensor is read as often as any other, though its reports take half of its budget. */
    public static final class BudgetNotShared {
        @Replaces(call = "SharedBudget.readsPerHour", in = "index.shard.ArmBudgets")
        public static int readsPerHour(int budget) {
            return budget;
        }

        private BudgetNotShared() {}
    }

    /** The log starts each fsync, and does not wait for it. */
    public static final class AcknowledgedBeforeTheSync {
        @Replaces(call = "AppendFile.sync", in = "cluster.store.SharedLog")
        public static CompletableFuture<Void> sync(AppendFile file) {
            file.sync();
            return CompletableFuture.completedFuture(null);
        }

        private AcknowledgedBeforeTheSync() {}
    }

    /** A replica that starts trusts its disk. */
    public static final class NoRestartGate {
        @Replaces(call = "Gate.start", in = "cluster.replica.Replica")
        public static void start(Object gate, @Nullable Object known) throws ReflectiveOperationException {
            Object core = field(field(gate, "replica"), "core");
            Method last = core.getClass().getDeclaredMethod("last");
            Class<?> bar = gate.getClass().getDeclaredField("bar").getType();
            Constructor<?> newBar = bar.getDeclaredConstructors()[0];
            Method start = gate.getClass().getDeclaredMethod("start", bar);
            AccessibleObject.setAccessible(new AccessibleObject[] {last, newBar, start}, true);
            start.invoke(gate, newBar.newInstance(((RaftState) field(core, "state")).term(), last.invoke(core)));
        }

        private static Object field(Object owner, String name) throws ReflectiveOperationException {
            Field field = owner.getClass().getDeclaredField(name);
            field.setAccessible(true);
            return field.get(owner);
        }

        private NoRestartGate() {}
    }

    /** A lease lasts for ever. */
    public static final class EndlessLease {
        @Replaces(call = "ReadLease.isInForce", in = "cluster.replica.ReadLease")
        public static boolean isInForce(Object lease, Object held) {
            return true;
        }

        private EndlessLease() {}
    }

    /** A replica that cannot confirm that it is current relies on its last confirmation. */
    public static final class StaleRead {
        private static final IdentityHashMap<Group, ReadPoint> LAST = new IdentityHashMap<>();

        @Replaces(call = "Group.confirmRead", in = "index.search")
        public static CompletableFuture<ReadPoint> confirm(Group group) {
            return group.confirmRead().handle((point, failure) -> {
                if (point != null) {
                    LAST.put(group, point);
                } else if (!LAST.containsKey(group)) {
                    throw new IllegalStateException(failure);
                }
                return LAST.get(group);
            });
        }

        private StaleRead() {}
    }
}

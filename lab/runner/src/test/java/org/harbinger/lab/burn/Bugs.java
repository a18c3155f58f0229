package org.harbinger.lab.burn;

import com.google.protobuf.ByteString;
import io.microraft.impl.state.RaftState;
import java.lang.reflect.AccessibleObject;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.IdentityHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.harbinger.api.Query;
import org.harbinger.api.Range;
import org.harbinger.api.RowCells;
import org.harbinger.api.SuspendWatch;
import org.harbinger.api.failover.Call;
import org.harbinger.api.failover.Caller;
import org.harbinger.api.failover.Link;
import org.harbinger.cluster.Group;
import org.harbinger.cluster.ReadPoint;
import org.harbinger.cluster.Rpc;
import org.harbinger.core.geo.Cells;
import org.harbinger.core.softstate.SoftState;
import org.harbinger.core.table.SensorTable;
import org.harbinger.index.shard.wire.Carried;
import org.harbinger.index.shard.wire.Contacts;
import org.harbinger.index.shard.wire.OpenCharge;
import org.harbinger.index.shard.wire.Push;
import org.harbinger.index.shard.wire.Registration;
import org.harbinger.index.shard.wire.StoredSensor;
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
        @Replaces(call = "Cells$Footprint.touches", in = "index.search.QueryShards")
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

    /** The log starts each fsync, and does not wait for it. */
    public static final class AcknowledgedBeforeTheSync {
        @Replaces(call = "AppendFile.sync", in = "cluster.store.BlockFile")
        public static CompletableFuture<Void> sync(AppendFile file) {
            file.sync();
            return CompletableFuture.completedFuture(null);
        }

        /** A mark that has overtaken its block would stop the cluster, before the checker could see the loss. */
        @Replaces(call = "SyncMarks.showLoss", in = "cluster.store.LogRecovery")
        public static boolean showLoss(Object marks, int intactBytes, int segmentBytes) {
            return false;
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

    /** A shard does not keep a sensor's attributes. */
    public static final class AttributesDropped {

        @Replaces(call = "Registration.getAttributes", in = "index.shard.ShardState")
        public static ByteString attributes(Registration row) {
            return ByteString.EMPTY;
        }

        private AttributesDropped() {}
    }

    /** Every sensor is read as if it allowed 30 contacts an hour. */
    public static final class OwnBudgetIgnored {

        @Replaces(call = "SensorTable.readsPerHour", in = "index.shard.ShardState")
        public static int readsPerHour(SensorTable table, int slot) {
            return 30;
        }

        private OwnBudgetIgnored() {}
    }

    /** A query's own {@code max_age_s} is passed over. */
    public static final class MaxAgeIgnored {

        @Replaces(call = "Query.maxAgeSeconds", in = "core.search.EvidenceAge")
        public static @Nullable Integer maxAgeSeconds(Query query) {
            return null;
        }

        private MaxAgeIgnored() {}
    }

    /** Evidence is shown as half as old as it is. */
    public static final class AgeHalved {
        @Replaces(call = "RowCells.setForecast", in = "core.search.Labeller")
        public static void set(long[] cells, int row, float probability, int ageSeconds) {
            RowCells.setForecast(cells, row, probability, ageSeconds > 0 ? ageSeconds / 2 : ageSeconds);
        }

        private AgeHalved() {}
    }

    /** A forecast is held to the wrong side of a reading of a moment ago. */
    public static final class ReadingDefied {

        @Replaces(call = "Range.contains", in = "core.search.ServiceOdds")
        public static boolean contains(Range range, double value) {
            return !range.contains(value);
        }

        private ReadingDefied() {}
    }

    /** Applying an answer dates it by something that is not in the log. */
    public static final class DatedByEachReplica {
        private static int calls;

        @Replaces(call = "OpenCharge.getChargedAtMs", in = "index.shard.Readings")
        public static long chargedAt(OpenCharge charge) {
            return charge.getChargedAtMs() + calls++ % 7;
        }

        private DatedByEachReplica() {}
    }

    /** A charge is numbered on from the last charge, whatever numbers pushes have taken since. */
    public static final class PushNumbersForgotten {

        @Replaces(call = "SensorTable.setLastSeq", in = "index.shard.ShardState")
        public static void setLastSeq(SensorTable table, int slot, long seq) {
            boolean charged = table.has(slot, SensorTable.CHARGED);
            table.setLastSeq(slot, charged ? Math.min(seq, table.lastSeq(slot) + 1) : seq);
        }

        private PushNumbersForgotten() {}
    }

    /** A push's time is kept to the minute, so the later ones of a minute pass for repeats. */
    public static final class PushAcknowledgedAndDropped {

        @Replaces(call = "Push.getTakenAtMs", in = "index.shard.Pushes")
        public static long takenAt(Push push) {
            return push.getTakenAtMs() / 60_000 * 60_000;
        }

        private PushAcknowledgedAndDropped() {}
    }

    /** A snapshot holds when each reading was sent, and a restore forgets that. */
    public static final class TickNotRestored {

        @Replaces(call = "StoredSensor.getSentTickMs", in = "index.shard.ShardImage")
        public static long sentTick(StoredSensor row) {
            return 0;
        }

        private TickNotRestored() {}
    }

    /** A request between servers for the time meets a bug once, and its caller tries again. */
    public static final class ServiceThrows {
        private static int calls;

        @Replaces(call = "Rpc$Handler.handle", in = "cluster.rpc.NetworkRpc")
        public static CompletableFuture<ByteString> handle(Rpc.Handler handler, String from, ByteString request) {
            if (handler.getClass().getName().contains("ServerClock") && ++calls == 1) {
                throw new IllegalStateException("planted");
            }
            return handler.handle(from, request);
        }

        private ServiceThrows() {}
    }

    /** One of a planner's sums overflows, once. */
    public static final class PriceNotFinite {
        private static int calls;

        @Replaces(call = "SoftState.requireFinite", in = "core.plan.Prices")
        public static void requireFinite(double number) {
            SoftState.requireFinite(++calls == 20 ? Double.NaN : number);
        }

        private PriceNotFinite() {}
    }
}

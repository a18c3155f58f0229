package org.harbinger.index.directory;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.harbinger.api.LaterTime;
import org.harbinger.api.Liabilities;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Range;
import org.harbinger.api.Reading;
import org.harbinger.api.Refusal;
import org.harbinger.api.Sensor;
import org.harbinger.api.SensorEstimate;
import org.harbinger.api.SensorWrite;
import org.harbinger.index.calls.RetryDeadline;
import org.harbinger.index.shard.SavedOrders;
import org.harbinger.index.shard.wire.LocationEpoch;
import org.harbinger.index.shard.wire.OpenCharge;
import org.harbinger.index.shard.wire.SavedOrder;
import org.jspecify.annotations.Nullable;

/**
 * Sensors and their models, by id. Any thread may call it, on any server; futures complete on any of the host's threads.
 *
 * <p>Every call is linearizable, and a write is on a majority's disks when it completes. A call fails with a
 * {@link Refusal}: {@code UNAVAILABLE} after {@link #TIMEOUT_NANOS}, when a write may or may not take effect and is
 * safe to repeat, and any other code when nothing was changed. Cancel the future of a write that you stop waiting for:
 * it then cannot undo a write that you make afterwards.
 */
public interface Registry {
    /** The most rows in one call. A bulk load is fastest with about four full calls under way. */
    int MAX_BATCH = 10_000;

    long TIMEOUT_NANOS = RetryDeadline.USUAL_NANOS;

    /** What a write did. The version is the sensor's, or the model's. */
    record Saved(Change change, long version) {}

    /** How a write compares with what was there. */
    enum Change {
        CREATED,
        UPDATED,
        UNCHANGED
    }

    /** A row that was turned down, by its position in the call. */
    record RefusedRow(int index, Refusal refusal) {}

    /** What became of each row of a bulk call. A refused row does not stop the others. */
    record BulkResult(int created, int updated, int unchanged, List<RefusedRow> refused) {}

    /**
     * A sensor as the index holds it.
     *
     * @param readsLeft how many contacts its budget allows right now
     * @param budgetPending before cluster version 10, whether it may still hold an arm that was made for a greater budget
     * @param misses how many contacts in a row it has left unanswered
     * @param stuck whether it has kept to one value far longer than its habits allow
     * @param model empty unless it was asked for
     * @param modelOutdated whether that lacks a move which its neighbours have shown since its last reading
     * @param stay since when it has been at its place and of its kind, and any small moves since
     * @param order what puts later readings in order with its last
     */
    record Registered(
            Sensor sensor,
            long version,
            @Nullable Reading reading,
            int readsLeft,
            boolean budgetPending,
            int misses,
            boolean stuck,
            boolean answeredOutOfService,
            long modelVersion,
            ByteString model,
            boolean modelOutdated,
            Liabilities liabilities,
            LocationEpoch stay,
            SavedOrder order) {}

    /**
     * How far the charges against an id's budget have got.
     *
     * @param lastSeq the number of the last one, or 0
     * @param open that charge, if its outcome is not in
     * @param mayHoldArm whether the sensor may be reporting, which no charge shows
     */
    record Charges(long lastSeq, @Nullable OpenCharge open, boolean mayHoldArm) {}

    /** One sensor's model, in the forecaster's format. Only a restore gives an {@code order}. */
    record ModelUpload(String id, ByteString model, SavedOrder order) {
        public ModelUpload(String id, ByteString model) {
            this(id, model, SavedOrders.NONE);
        }
    }

    /** Some sensors, and the cursor of the next page if there is one. A page before the last may be empty. */
    record Page(List<Registered> sensors, @Nullable String next) {}

    /** One of several listings that together have each sensor once, and that can be read at the same time. */
    record Share(int part, int parts) {
        public Share {
            Refusal.require(parts >= 1 && parts <= 1024, "parts", "must be from 1 to 1024");
            Refusal.require(part >= 0 && part < parts, "part", "must be from 0 to one less than parts");
        }
    }

    /** Rising tickets for writes of any sort, each later than all that were issued before this call. */
    CompletableFuture<List<String>> tickets(int count);

    /** The name by which a {@link org.harbinger.index.calls.Precondition} refers to a sensor. Its entity tag is its version. */
    static String thing(String id) {
        return "sensor " + id;
    }

    /** Registers, changes or moves a sensor. Its budget and sequence number carry over, even from a removed one. */
    CompletableFuture<Saved> put(SensorWrite sensor);

    /**
     * Applies {@code change}, perhaps more than once, to a registered sensor. Unlike a get and a put, it cannot undo a
     * change made in between. It must keep the id.
     *
     * @param fields the API's names of those that it sets. No restore fills them in, even if it sets them to their defaults.
     */
    CompletableFuture<Saved> change(String id, List<String> fields, UnaryOperator<Sensor> change);

    /** A change that names no field. */
    default CompletableFuture<Saved> change(String id, UnaryOperator<Sensor> change) {
        return change(id, List.of(), change);
    }

    /** Gives a sensor its whole budget back, on the operator's word that its device holds no arm. */
    CompletableFuture<Saved> clearReadCap(String id);

    /** As {@link #put}, for each row. A row that contradicts an earlier one with the same id is refused. */
    CompletableFuture<BulkResult> putAll(List<? extends SensorWrite> sensors);

    /** What {@link #putAll} would do, without doing it. */
    default CompletableFuture<BulkResult> checkAll(List<? extends SensorWrite> sensors) {
        return dryRun().apply(sensors);
    }

    /** The same for several calls that follow one another, whose rows may compete for the shares of a device. */
    Function<List<? extends SensorWrite>, CompletableFuture<BulkResult>> dryRun();

    /**
     * Takes readings that sensors sent by themselves. Each counts as created if it is its sensor's newest, and otherwise as unchanged.
     *
     * @param gateway unless it is empty, the sensors of other gateways are refused
     * @param source the name under which the sender states its coverage, or empty
     */
    CompletableFuture<BulkResult> push(List<PushedReading> readings, String gateway, String source);

    /** The same, for a sender that states no coverage. */
    default CompletableFuture<BulkResult> push(List<PushedReading> readings, String gateway) {
        return push(readings, gateway, "");
    }

    /** A sensor with its model, or {@code NOT_FOUND}. */
    CompletableFuture<Registered> get(String id);

    /** Those of {@code ids} that are registered, in the same order. */
    CompletableFuture<List<Registered>> getAll(List<String> ids, boolean withModels);

    /** What a sensor probably reads now, and how likely it is to be in {@code range}; or {@code NOT_FOUND}. */
    default CompletableFuture<SensorEstimate> estimate(String id, @Nullable Range range) {
        return estimate(id, range, null);
    }

    /** The same for a later time, or for now if that is null. */
    CompletableFuture<SensorEstimate> estimate(String id, @Nullable Range range, @Nullable LaterTime later);

    /** An id's charges, which outlast its removal. */
    CompletableFuture<Charges> charges(String id);

    /** Removes a sensor, and says whether there was one. */
    CompletableFuture<Boolean> delete(String id);

    /**
     * Up to {@code limit} sensors, from the start if {@code cursor} is null. A sensor that stays registered is on
     * exactly one page, however it moves. Cursors do not expire.
     */
    default CompletableFuture<Page> list(@Nullable String cursor, int limit, boolean withModels) {
        return list(new Share(0, 1), cursor, limit, withModels);
    }

    /** The same, for one share of the sensors. */
    CompletableFuture<Page> list(Share share, @Nullable String cursor, int limit, boolean withModels);

    CompletableFuture<Saved> putModel(ModelUpload upload);

    CompletableFuture<BulkResult> putModels(List<ModelUpload> uploads);

    /** Gives every shard of {@code kind} the fitted model that its sensors share. Upload it before theirs. */
    CompletableFuture<Void> putKindModel(String kind, ByteString model);

    /** The model last uploaded for {@code kind}, with what its first shard has learnt: see {@link SavedKindModels}. */
    CompletableFuture<ByteString> kindModel(String kind);
}

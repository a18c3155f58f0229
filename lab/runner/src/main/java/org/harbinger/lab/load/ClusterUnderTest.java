package org.harbinger.lab.load;

import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.harbinger.api.Answer;
import org.harbinger.api.Coverage;
import org.harbinger.api.Expected;
import org.harbinger.api.Gateway;
import org.harbinger.api.Kind;
import org.harbinger.api.PushedReading;
import org.harbinger.api.Query;
import org.harbinger.api.Sensor;
import org.harbinger.index.admin.ClusterStatus;
import org.harbinger.lab.evidence.PlannedQuery;
import org.harbinger.runtime.Clock;
import org.harbinger.runtime.Loop;

/**
 * A cluster as its apps and its operator reach it. Calls do not block, and move on from a server that fails. Every
 * future completes in the end, on any thread. A write fails if any row is refused; the driver repeats one that fails as
 * {@code UNAVAILABLE}.
 */
public interface ClusterUnderTest {
    /** One sensor's fitted model. */
    record Model(String id, byte[] bytes) {}

    /** A sensor as the cluster holds it. */
    record Held(Sensor sensor, long modelVersion) {}

    /** The loop on which the driver works, and calls its witness. No fault touches it. */
    Loop loop();

    /** Other loops that send the traffic, in place of {@link #search}. If there are none, the driver's loop does. */
    default List<Lane> lanes() {
        return List.of();
    }

    /** Where the driver's long work runs, so that it delays no query that is due. */
    default Executor background() {
        return Runnable::run;
    }

    /** The clock of the field's contact log. No fault moves it. */
    Clock clock();

    /** For how long the driver repeats a call before it gives the run up. */
    default long timeoutNanos() {
        return 300_000_000_000L;
    }

    /** Lets time pass until the future completes, and joins it. Never called on the loop. */
    <T> T await(CompletableFuture<T> future);

    /**
     * Asks for one page of a request. For a judged request the answer is as the server sent it, and its verified rows
     * expire on {@link #clock}. For any other, the rows are not looked at.
     */
    CompletableFuture<Answer> search(PlannedQuery request, Query page);

    CompletableFuture<?> putKind(Kind kind);

    CompletableFuture<?> putKindModel(String kind, byte[] model);

    CompletableFuture<?> putGateways(List<Gateway> gateways);

    /** Announces a load, as an import does. A simulated cluster is not told, so that its shards split as they fill. */
    default CompletableFuture<?> expect(String kind, Expected expected) {
        return CompletableFuture.completedFuture(null);
    }

    CompletableFuture<?> putSensors(List<Sensor> sensors);

    CompletableFuture<?> putModels(List<Model> models);

    /** Gives the positions of the readings that were refused, as a garbled value is. */
    CompletableFuture<Set<Integer>> push(List<PushedReading> readings);

    CompletableFuture<?> cover(String gateway, Coverage coverage);

    /** The pushes that these sensors' forecasts rest on, and that no answer shows yet. Only a simulated cluster tells. */
    default CompletableFuture<List<WaitingPush>> waitingPushes(List<String> ids) {
        return CompletableFuture.completedFuture(List.of());
    }

    /** Its time is a Unix time. */
    record WaitingPush(String id, double value, long takenMillis) {}

    CompletableFuture<?> remove(String id);

    /** Those of {@code ids} that are registered. */
    CompletableFuture<List<Held>> lookUp(List<String> ids);

    CompletableFuture<?> splitBusiest(int shards);

    CompletableFuture<ClusterStatus> status();
}

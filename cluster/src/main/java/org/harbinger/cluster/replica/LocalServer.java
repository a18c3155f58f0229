package org.harbinger.cluster.replica;

import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.harbinger.api.SuspendWatch;
import org.harbinger.cluster.ClusterConfig;
import org.harbinger.cluster.Rpc;
import org.harbinger.cluster.StateMachine;
import org.harbinger.cluster.Witnesses;
import org.harbinger.cluster.store.SharedLog;
import org.harbinger.cluster.store.SnapshotFiles;
import org.harbinger.runtime.Host;

/** What all the replicas of a server share. Each part is thread-safe. */
record LocalServer(
        Host host,
        ClusterConfig config,
        Rpc rpc,
        SharedLog log,
        ReadRounds rounds,
        SuspendWatch suspends,
        SnapshotFiles files,
        SnapshotCopier copier,
        StateMachine.Factory machines,
        Supplier<Witnesses> witnessSource,
        LongPredicate keepsDropped) {
    Witnesses witnesses() {
        return witnessSource.get();
    }

    String name() {
        return config.server();
    }

    long nowNanos() {
        return host.clock().monotonicNanos();
    }
}

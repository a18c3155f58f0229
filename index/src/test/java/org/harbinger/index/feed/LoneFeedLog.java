package org.harbinger.index.feed;

import org.harbinger.runtime.Role;
import org.harbinger.sim.Simulation;

/** A shard's part of the feed, for tests that apply entries without a cluster. Its disk never runs. */
public final class LoneFeedLog {
    private LoneFeedLog() {}

    public static FeedLog create() {
        return new FeedLog(
                1,
                new ChunkFiles(new Simulation(1).addMachine("s", Role.SERVER, 1).boot(), () -> {}));
    }
}

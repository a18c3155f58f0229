package org.harbinger.index.shard;

import java.util.List;
import java.util.stream.Stream;
import org.harbinger.api.ClusterVersion;
import org.harbinger.api.Kind;
import org.harbinger.cluster.Group;
import org.harbinger.core.search.SilenceOdds;
import org.harbinger.index.feed.FeedLog;
import org.harbinger.index.feed.wire.FeedStep;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.shard.wire.Command;
import org.harbinger.index.shard.wire.KindSpec;
import org.harbinger.index.shard.wire.Observe;
import org.harbinger.index.shard.wire.Open;
import org.harbinger.runtime.Clock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a replica in step with what no command tells it: the cluster metadata, the other replicas' demand, the neighbouring
 * shards, and the passing of time. Only the group's loop may use it.
 */
final class ShardUpkeep {
    private static final Logger LOG = LoggerFactory.getLogger(ShardUpkeep.class);

    private final Group group;
    private final ShardContext context;
    private final Clock clock;

    ShardUpkeep(Group group, ShardContext context) {
        this.group = group;
        this.context = context;
        this.clock = context.clock();
    }

    /** A shard of a deleted kind lingers for a few seconds, while another kind may take its name. */
    boolean isDeleted(Topology metadata, ShardState state) {
        return metadata.kind(state.kindSpec.getName()) == null
                || (metadata.group(group.id()) == null && metadata.hasKnownGroup(group.id()));
    }

    /** Call it about once a second, unless the shard {@link #isDeleted}. */
    void run(ShardState state, Topology metadata, boolean leading) {
        state.contents.movers().forgetOld(clock.monotonicNanos());
        state.contents.search().evidence().setMaxAgeSeconds(metadata.maxAgeSeconds(state.kindSpec.getName()));
        state.contents.forecaster().limitCache(context.cacheBytesASlot());
        context.demand().share(group, leading, state.contents.planner());
        context.alerts().tell(group, state.contents.forecaster().alerts());
        followSources(state, leading);
        if (leading) {
            followKind(state, metadata);
            showDuePushes(state);
            trimFeed(state, metadata);
        }
    }

    /** Call it for a rebuilt state too, or silence would count for nothing until the next second. */
    void followSources(ShardState state, boolean leading) {
        SilenceOdds silence = state.contents.silence();
        List<String> deaf = silence.follow(
                                context.sources()::of,
                                state.contents.search().evidence().maxAgeMillis(),
                                clock.wallMillis())
                        && leading
                ? silence.deafGateways()
                : List.of();
        if (!deaf.isEmpty()) {
            LOG.warn(
                    "Gateways {} say that they miss nothing, but the heartbeats of their sensors of {} have stopped. Check what feeds them.",
                    deaf,
                    state.kindSpec.getName());
            Observe.Builder observe = Observe.newBuilder().addAllDeafGateways(deaf);
            var _ = group.propose(
                    Command.newBuilder().setObserve(observe).build().toByteString());
        }
    }

    private void showDuePushes(ShardState state) {
        List<String> due = Pushes.due(state, clock.wallMillis());
        // A shard changes its rules at an entry, and dates UnrecordedMoves by that. A quiet one may log none for days.
        boolean awaitsRules = Stream.of(ClusterVersion.values())
                .anyMatch(rules -> !state.uses(rules) && context.versions().has(rules));
        if (!due.isEmpty() || awaitsRules) {
            Observe.Builder observe = Observe.newBuilder().addAllDue(due);
            var _ = group.propose(
                    Command.newBuilder().setObserve(observe).build().toByteString());
        }
    }

    private void trimFeed(ShardState state, Topology metadata) {
        FeedLog feed = state.feed.log();
        FeedStep step = feed == null || !context.clock().givesAges()
                ? null
                : feed.trimming(context.feed().limits(metadata, state.table.size()));
        if (step != null) {
            var _ = group.propose(Command.newBuilder().setFeed(step).build().toByteString());
        }
    }

    /** Brings a change of the kind's range or fault codes from the metadata into the log. */
    private void followKind(ShardState state, Topology metadata) {
        Kind kind = metadata.kind(state.kindSpec.getName());
        if (kind == null
                || (state.kindSpec.getJudgesModels()
                        && kind.withMaxAgeSeconds(null).equals(state.contents.kind()))) {
            return;
        }
        KindSpec spec = KindSpecs.of(kind, metadata.version());
        if (KindSpecs.replaces(spec, state.kindSpec)) {
            Open.Builder open = Open.newBuilder().setKind(spec);
            var _ = group.propose(Command.newBuilder().setOpen(open).build().toByteString());
        }
    }
}

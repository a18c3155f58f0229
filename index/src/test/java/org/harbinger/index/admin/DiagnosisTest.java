package org.harbinger.index.admin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.harbinger.cluster.Roster.Outsiders;
import org.harbinger.index.metadata.Entries;
import org.harbinger.index.metadata.Server;
import org.harbinger.index.metadata.Topology;
import org.harbinger.index.metadata.wire.Delta;
import org.harbinger.index.metadata.wire.GroupEntry;
import org.harbinger.index.placement.MetadataWitnesses;
import org.harbinger.index.placement.wire.Heartbeat;
import org.harbinger.index.placement.wire.ReplicaReport;
import org.junit.jupiter.api.Test;

/**
 * The metadata has no leader after a power cut. Its founder s0 is wiped, and s3 has a replica that has yet to get its snapshot.
 * That one knows only the founder, and so reports that a majority has lost its data.
 */
class DiagnosisTest {
    private static final List<String> SERVERS = List.of("s0", "s1", "s2", "s3");
    private static final ReplicaReport BLANK =
            replica().setIncomplete(true).setLostData(true).build();

    @Test
    void shouldGoByTheWholeReplicasAndSoForceNothing() {
        Diagnosis found = withOthersReporting(replica().setAwaitsWitnesses(true).build());

        assertThat(found.isMetadataInDoubt())
                .as("what keeps a plain recovery from forcing it")
                .isTrue();
        assertThat(StatusCheck.of(found).problems().getFirst().action()).isEqualTo(MetadataWitnesses.WAY_ON);
    }

    @Test
    void shouldReportALossThatTheWholeReplicasSeeOrThatLeavesNone() {
        for (ReplicaReport others : List.of(replica().setLostData(true).build(), BLANK)) {
            Diagnosis found = withOthersReporting(others);

            assertThat(found.isMetadataInDoubt()).isFalse();
            assertThat(StatusCheck.of(found).problems().getFirst().action())
                    .startsWith("Put the lost data folders back");
        }
    }

    private static Diagnosis withOthersReporting(ReplicaReport others) {
        Delta.Builder entries = Delta.newBuilder().setVersion(1);
        SERVERS.forEach(name -> entries.addEntries(Entries.of(new Server(name, "", "", "", false, false))));
        entries.addEntries(Entries.of(GroupEntry.newBuilder()
                .setId(Topology.METADATA_GROUP)
                .setCreated(true)
                .addAllMembers(SERVERS)
                .addAllWanted(SERVERS)));
        List<Heartbeat> reports =
                List.of(report("s0"), report("s1", others), report("s2", others), report("s3", BLANK));
        return new Diagnosis(Topology.EMPTY.with(entries.build()), reports, Outsiders.NONE);
    }

    private static Heartbeat report(String server, ReplicaReport... replicas) {
        return Heartbeat.newBuilder()
                .setServer(server)
                .addAllReplicas(List.of(replicas))
                .build();
    }

    private static ReplicaReport.Builder replica() {
        return ReplicaReport.newBuilder().setGroup(Topology.METADATA_GROUP);
    }
}

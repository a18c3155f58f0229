package org.harbinger.cli;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.harbinger.client.Operator;
import org.harbinger.runtime.Issuer;
import org.harbinger.server.routes.RestoreRoutes;
import org.harbinger.wire.RestoreBasis;
import tools.jackson.databind.JsonNode;

/**
 * Keeps a cluster apart from the one that a backup is of. That one may start again, and nothing can tell it that it was replaced. So the
 * two must share no credentials and no secret that can write, and a secret that ended there must not work here.
 */
record RestoredAccess(Operator operator, BackupFile.Head head) {
    private static final String NEW_CLUSTER =
            " Nothing was restored. Run `harbinger init` in a new folder, create the cluster with those"
                    + " credentials on empty data folders, and restart each gateway with them too.";

    /** Throws an {@link IllegalArgumentException} unless the cluster may take anything from the backup. Changes nothing. */
    void requireAllowed(RestoreBasis basis) {
        BackupFile.Origin origin = head.origin();
        // Clusters that 0.1.0 created have no id, so a backup without one may well be their own.
        boolean another = !basis.cluster().equals(origin.cluster());
        if (another) {
            requireOtherCredentials(basis);
        }
        String token = SecretHashes.of(operator).tokenHash();
        if (token != null && (origin.endedOrNone().contains(token) || (another && token.equals(origin.tokenHash())))) {
            throw new IllegalArgumentException(
                    "this cluster's token is one that the cluster of the backup has had. Nothing was restored."
                            + " First replace it, with: harbinger replace-token --out new.token");
        }
    }

    private void requireOtherCredentials(RestoreBasis basis) {
        String here = basis.credentials();
        String there = head.origin().credentials();
        if (here == null) {
            throw new IllegalArgumentException(
                    "this is another cluster's backup, and the server is too old to say which credentials it has. Nothing was restored."
                            + " Upgrade the servers first.");
        } else if (here.equals(there)) {
            throw new IllegalArgumentException(
                    "this is another cluster's backup, and both clusters have the same credentials. If the old"
                            + " one started again, both would read the sensors." + NEW_CLUSTER);
        } else if (there == null && !Issuer.isMarked(here)) {
            throw new IllegalArgumentException(
                    "this is another cluster's backup. It and this cluster's credentials are both from before"
                            + " 0.5.0, so nothing shows that the two clusters have different credentials."
                            + NEW_CLUSTER);
        }
    }

    /**
     * Ends here what had ended in the backup's cluster, and gives a line about any keys that this revokes.
     *
     * @param takesOver whether this cluster takes that one's place, whose token and push keys then end too
     */
    List<String> endSecrets(boolean takesOver) {
        List<String> endedHere = SecretHashes.of(operator).endedHashes();
        if (endedHere == null) {
            return List.of(); // A server of 0.4.0, which is given only its own cluster's backup.
        }
        Set<String> due = new TreeSet<>(head.origin().endedOrNone());
        if (takesOver) {
            Stream.ofNullable(head.origin().tokenHash()).forEach(due::add);
            head.catalog().keys().stream().filter(BackupFile.Key::mayPush).forEach(key -> due.add(key.secretHash()));
        }
        endedHere.forEach(due::remove);
        // A key may have been given any text as its hash. No secret matches it, and it might not fit in a request.
        due.removeIf(hash -> !hash.matches("[0-9a-f]{64}"));
        List<String> revoked = due.stream()
                .gather(Gatherers.windowFixed(RestoreRoutes.MOST_ENDED_AT_ONCE))
                .flatMap(hashes -> operator.call("POST", "/v1/restores/current/ended-secrets", Map.of("hashes", hashes))
                        .join()
                        .path("revoked")
                        .valueStream())
                .map(JsonNode::asString)
                .toList();
        return revoked.isEmpty()
                ? List.of()
                : List.of("Revoked the keys whose secrets ended in, or with, the cluster of the backup: "
                        + String.join(", ", revoked) + ".");
    }
}

package org.harbinger.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.harbinger.client.Operator;
import org.harbinger.wire.Json;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Adds the keys of a backup that the operator confirms. A restore adds none by itself, since only the cluster that was backed up
 * knew which were revoked afterwards.
 */
record KeyRestore(Operator operator, List<BackupFile.Key> saved) {
    /** The names of the keys that now work, and of those that were revoked or replaced in this cluster. */
    record Result(List<String> restored, List<String> leftOut) {}

    /** Reads the whole file, so that nothing is taken from a damaged one. */
    static KeyRestore of(Operator operator, Path file) {
        BackupFile.Head head;
        try {
            head = BackupFile.read(file, _ -> {});
        } catch (IOException e) {
            throw new IllegalArgumentException(e.getMessage(), e);
        }
        if (head.origin().is(Wholeness.basisOf(operator))) {
            throw new IllegalArgumentException(
                    "this is the cluster's own backup, and a key that was revoked here stays revoked; make a new one with: harbinger keys put");
        }
        return new KeyRestore(operator, head.catalog().keys());
    }

    /** Lines that name every saved key whose name is not among those {@code present}, and say how to confirm it. */
    List<String> unconfirmed(List<BackupFile.Key> present) {
        List<String> names = new ArrayList<>(namesOf(saved));
        names.removeAll(namesOf(present));
        return names.isEmpty()
                ? List.of()
                : List.of(
                        "These keys do not work here, since they may have been revoked after the backup: "
                                + String.join(", ", names) + ".",
                        "Bring back those that are still good with: harbinger keys restore FILE NAME... (or --all)");
    }

    Result takeAll() {
        return take(namesOf(saved));
    }

    /** The cluster decides on each key as it saves it, since the operator may be revoking some meanwhile. */
    Result take(List<String> names) {
        List<String> unknown = new ArrayList<>(names);
        unknown.removeAll(namesOf(saved));
        if (!unknown.isEmpty()) {
            throw new IllegalArgumentException(
                    "the backup has no key " + String.join(", ", unknown) + "; none was restored");
        }
        Result result = new Result(new ArrayList<>(), new ArrayList<>());
        for (BackupFile.Key key : saved) {
            if (names.contains(key.name())) {
                boolean taken = operator.call("POST", "/v1/restores/current/keys", withOtherNames(key))
                                .join()
                                .path("saved")
                                .asInt()
                        == 1;
                (taken ? result.restored : result.leftOut).add(key.name());
            }
        }
        return result;
    }

    private ObjectNode withOtherNames(BackupFile.Key key) {
        ObjectNode body = Json.MAPPER.valueToTree(key);
        ArrayNode names = body.putArray("other_names");
        saved.stream()
                .filter(other -> !other.equals(key) && other.secretHash().equals(key.secretHash()))
                .forEach(other -> names.add(other.name()));
        return body;
    }

    private static List<String> namesOf(List<BackupFile.Key> keys) {
        return keys.stream().map(BackupFile.Key::name).toList();
    }
}

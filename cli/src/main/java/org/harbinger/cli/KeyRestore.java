package org.harbinger.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.harbinger.client.Operator;
import org.harbinger.wire.Json;
import org.harbinger.wire.RestoreBasis;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Adds the keys of a backup that the operator confirms. A restore adds none by itself, since only the cluster that was backed up
 * knew which were revoked afterwards.
 */
record KeyRestore(Operator operator, List<BackupFile.Key> saved) {
    /** The names of the keys that now work, and of those that were revoked or replaced. Keys that can push are never restored. */
    record Result(List<String> restored, List<String> leftOut, List<BackupFile.Key> pushers) {}

    /** Reads the whole file, so that nothing is taken from a damaged one. The secrets that had ended in its cluster then end here. */
    static KeyRestore of(Operator operator, Path file) {
        BackupFile.Head head;
        try {
            head = BackupFile.read(file, _ -> {});
        } catch (IOException e) {
            throw new IllegalArgumentException(e.getMessage(), e);
        }
        RestoreBasis basis = Wholeness.basisOf(operator);
        if (head.origin().is(basis)) {
            throw new IllegalArgumentException(
                    "this is the cluster's own backup, and a key that was revoked here stays revoked; make a new one with: harbinger keys put");
        }
        RestoredAccess access = new RestoredAccess(operator, head);
        access.requireAllowed(basis);
        access.endSecrets(false).forEach(System.out::println);
        return new KeyRestore(operator, head.catalog().keys());
    }

    /** Lines that name every saved key whose name is not among those {@code present}, and say how to get it back. */
    List<String> unconfirmed(List<BackupFile.Key> present) {
        Set<String> here = Set.copyOf(namesOf(present));
        Map<Boolean, List<BackupFile.Key>> byPush = saved.stream()
                .filter(key -> !here.contains(key.name()))
                .collect(Collectors.partitioningBy(BackupFile.Key::mayPush));
        List<String> apps = namesOf(byPush.getOrDefault(false, List.of()));
        List<String> lines = new ArrayList<>();
        if (!apps.isEmpty()) {
            lines.add("These keys do not work here, since they may have been revoked after the backup: "
                    + String.join(", ", apps) + ".");
            lines.add("Bring back those that are still good with: harbinger keys restore FILE NAME... (or --all)");
        }
        lines.addAll(wayToNew(byPush.getOrDefault(true, List.of())));
        return lines;
    }

    /** Lines that say how to make these push keys anew; none if there are none. */
    static List<String> wayToNew(List<BackupFile.Key> pushers) {
        Stream<String> commands = pushers.stream()
                .map(key -> "  harbinger keys put " + key.name() + " --push " + key.push()
                        + (Boolean.TRUE.equals(key.feed()) ? " --feed" : "")
                        + (key.queriesPerSecond() > 0 ? " --queries-per-s " + key.queriesPerSecond() : ""));
        String why =
                "Keys that can push are never restored, since the old cluster would take their pushes too. Give each source a new one:";
        return pushers.isEmpty()
                ? List.of()
                : Stream.concat(Stream.of(why), commands).toList();
    }

    /** A key that was off may have been revoked in writes that a recovery lost, so it comes back only by its name. */
    Result takeAll() {
        Map<Boolean, List<BackupFile.Key>> byOff = saved.stream()
                .collect(Collectors.partitioningBy(key -> Boolean.TRUE.equals(key.off()) && !key.mayPush()));
        List<String> off = namesOf(byOff.getOrDefault(true, List.of()));
        if (!off.isEmpty()) {
            System.out.println("Left out the keys that were off after a forced recovery. Name any that is still good: "
                    + String.join(", ", off) + ".");
        }
        return take(namesOf(byOff.getOrDefault(false, List.of())));
    }

    /** The cluster decides on each key as it saves it, since the operator may be revoking some meanwhile. */
    Result take(List<String> names) {
        List<String> unknown = new ArrayList<>(names);
        unknown.removeAll(namesOf(saved));
        if (!unknown.isEmpty()) {
            throw new IllegalArgumentException(
                    "the backup has no key " + String.join(", ", unknown) + "; none was restored");
        }
        Result result = new Result(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        for (BackupFile.Key key : saved) {
            if (!names.contains(key.name())) {
                continue;
            }
            if (key.mayPush()) {
                result.pushers.add(key);
            } else {
                JsonNode reply = operator.call("POST", "/v1/restores/current/keys", withOtherNames(key))
                        .join();
                (reply.path("saved").asInt() == 1 ? result.restored : result.leftOut).add(key.name());
            }
        }
        return result;
    }

    private ObjectNode withOtherNames(BackupFile.Key key) {
        ObjectNode body = Json.MAPPER.valueToTree(key.confirmed());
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

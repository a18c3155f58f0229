package org.harbinger.cli;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.harbinger.api.Reach;
import org.harbinger.api.SensorDraft;
import org.harbinger.api.WireNames;
import org.harbinger.client.Operator;
import org.harbinger.transfer.Pages;
import org.harbinger.wire.Json;
import org.harbinger.wire.SensorState;
import org.harbinger.wire.Url;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(
        name = "sensors",
        description = "Registers, inspects, pauses and removes single sensors, and lists the silent and the stuck.",
        footer = "  harbinger sensors show d17")
final class SensorsCommand {
    @Mixin
    ClusterOptions cluster = new ClusterOptions();

    @Command(description = "Shows a sensor, its last reading and its budget.", footer = "  harbinger sensors show d17")
    void show(@Parameters(paramLabel = "ID") String id) {
        Table.ofFields(cluster.call("GET", pathOf(id), null)).print();
    }

    @Command(
            description = "Shows what a sensor probably reads now or later, and contacts none.",
            footer = "  harbinger sensors estimate d17 --gte 5")
    void estimate(
            @Parameters(paramLabel = "ID") String id,
            @Option(names = "--gte", paramLabel = "VALUE", description = "Adds the probability of at least this.")
                    @Nullable
                    Double min,
            @Option(names = "--lte", paramLabel = "VALUE", description = "Or of at most this, or of both.") @Nullable
                    Double max,
            @Option(names = "--in-s", paramLabel = "SECONDS", description = "Asks about this much later, up to 3600.")
                    @Nullable
                    String inSeconds,
            @Option(names = "--at", paramLabel = "TIME", description = "Or about a time in the next hour.") @Nullable
                    String at) {
        StringJoiner given = new StringJoiner("&", "?", "").setEmptyValue("");
        Optional.ofNullable(min).ifPresent(value -> given.add("gte=" + value));
        Optional.ofNullable(max).ifPresent(value -> given.add("lte=" + value));
        Optional.ofNullable(inSeconds).ifPresent(value -> given.add("in_s=" + Url.encode(value)));
        Optional.ofNullable(at).ifPresent(value -> given.add("at=" + Url.encode(value)));
        Table.ofFields(cluster.call("GET", pathOf(id) + "/estimate" + given, null))
                .print();
    }

    @Command(
            description = "Registers or moves a sensor. It keeps its pause, its budget and whatever is left out.",
            footer = "  harbinger sensors put d17 --kind bike-dock --gateway north --lat 51.5 --lon -0.12")
    void put(
            @Parameters(paramLabel = "ID") String id,
            @Option(names = "--kind", required = true, paramLabel = "KIND") String kind,
            @Option(names = "--gateway", paramLabel = "ID", description = "Required, unless --reads-per-hour is 0.")
                    @Nullable
                    String gateway,
            @Option(
                            names = "--reads-per-hour",
                            paramLabel = "N",
                            description = "Its budget. With 0 it is never contacted.")
                    @Nullable
                    Integer readsPerHour,
            @Option(
                            names = "--device",
                            paramLabel = "NAME",
                            description =
                                    "The battery that it shares with other sensors. Their budgets may add up to 30.")
                    @Nullable
                    String device,
            @Option(
                            names = "--reads-per-day",
                            paramLabel = "N",
                            description = "A limit for any 24 hours, or 0 for none.")
                    @Nullable
                    Integer readsPerDay,
            @Option(
                            names = "--reach",
                            paramLabel = "WHEN",
                            description = "always, or on-wake for a device that sleeps.")
                    @Nullable
                    String reach,
            @Option(
                            names = "--heartbeat-s",
                            paramLabel = "SECONDS",
                            description = "It pushes every change, and its value at least this often. 0 if not.")
                    @Nullable
                    Integer heartbeatSeconds,
            @Option(names = "--lat", required = true, paramLabel = "DEGREES") Double lat,
            @Option(names = "--lon", required = true, paramLabel = "DEGREES") Double lon,
            @Option(names = "--name", paramLabel = "TEXT") @Nullable String name,
            @Option(names = "--capacity", paramLabel = "N", description = "The most that a count can reach, if known.")
                    @Nullable
                    Integer capacity,
            @Option(names = "--reports", negatable = true, hidden = true) @Nullable Boolean reports,
            @Option(
                            names = "--attribute",
                            paramLabel = "KEY=VALUE",
                            description = "Sets one; an empty value removes it.")
                    @Nullable
                    Map<String, String> attributes) {
        SensorDraft sensor = BadUsage.unlessUnderstood(() -> new SensorDraft(
                        id,
                        kind,
                        gateway == null ? "" : gateway,
                        lat,
                        lon,
                        name,
                        capacity,
                        readsPerHour,
                        null,
                        null,
                        reports,
                        null,
                        attributes,
                        null,
                        device,
                        heartbeatSeconds,
                        reach == null ? null : WireNames.parse(Reach.class, "reach", reach),
                        readsPerDay)
                .checked());
        report(cluster.call("PUT", pathOf(id), sensor));
    }

    @Command(
            description = "Sets some of a sensor's attributes. An empty value removes one.",
            footer = "  harbinger sensors attributes d17 accessible=yes zone=")
    void attributes(
            @Parameters(index = "0", paramLabel = "ID") String id,
            @Parameters(index = "1..*", arity = "1..*", paramLabel = "KEY=VALUE") Map<String, String> changes) {
        report(cluster.call("PATCH", pathOf(id), Map.of("attributes", changes)));
    }

    @Command(
            description = "Stops all reads of a sensor. It stays in answers, by forecast.",
            footer = "  harbinger sensors pause d17")
    void pause(@Parameters(paramLabel = "ID") String id) {
        report(cluster.call("PATCH", pathOf(id), Map.of("paused", true)));
    }

    @Command(description = "Undoes a pause.", footer = "  harbinger sensors resume d17")
    void resume(@Parameters(paramLabel = "ID") String id) {
        report(cluster.call("PATCH", pathOf(id), Map.of("paused", false)));
    }

    @Command(
            name = "out-of-service",
            description = "Makes a sensor match no search, and stops its reads.",
            footer = "  harbinger sensors out-of-service d17")
    void outOfService(@Parameters(paramLabel = "ID") String id) {
        report(cluster.call("PATCH", pathOf(id), Map.of("out_of_service", true)));
    }

    @Command(name = "in-service", description = "Undoes out-of-service.", footer = "  harbinger sensors in-service d17")
    void inService(@Parameters(paramLabel = "ID") String id) {
        report(cluster.call("PATCH", pathOf(id), Map.of("out_of_service", false)));
    }

    @Command(
            description =
                    "Clears the read cap of sensors that an earlier release may have armed. Restart their devices first.",
            footer = "  harbinger sensors uncap d17 d18")
    void uncap(@Parameters(arity = "1..*", paramLabel = "ID") List<String> ids) {
        ids.forEach(id -> report(cluster.call("DELETE", pathOf(id) + "/read-cap", null)));
    }

    @Command(
            description = "Sets a sensor's reads an hour, from 0 to 30. With 0 it is never contacted.",
            footer = "  harbinger sensors budget d17 6")
    void budget(@Parameters(paramLabel = "ID") String id, @Parameters(paramLabel = "READS") Integer readsPerHour) {
        report(cluster.call("PATCH", pathOf(id), Map.of("reads_per_hour", readsPerHour)));
    }

    @Command(
            description = "Lists a sensor's contacts in the past hour, and why and for which app each was made.",
            footer = "  harbinger sensors contacts d17")
    void contacts(@Parameters(paramLabel = "ID") String id) {
        JsonNode pastHour = cluster.call("GET", pathOf(id) + "/contacts", null);
        Table.of(pastHour.path("contacts"), "at", "seq", "purpose", "app", "gateway", "result", "value")
                .print();
        if (pastHour.path("armed").asBoolean()) {
            System.err.println(
                    "Some contacts may be missing: an earlier release armed the sensor, and its reports leave"
                            + " no record. Its reads leave room for them.");
        } else if (!pastHour.path("complete").asBoolean()) {
            System.err.println(
                    "Some contacts may be missing: servers are silent, or may have lost records within the hour.");
        }
    }

    @Command(description = "Removes a sensor.", footer = "  harbinger sensors remove d17")
    void remove(@Parameters(paramLabel = "ID") String id) {
        cluster.remove(pathOf(id), "sensor " + id);
    }

    @Command(description = "Lists the sensors that have stopped answering.", footer = "  harbinger sensors silent")
    void silent(
            @Option(
                            names = "--misses",
                            defaultValue = "3",
                            paramLabel = "N",
                            description = "Unanswered contacts in a row.")
                    int misses) {
        Table.of(listed("min_misses=" + misses), "id", "kind", "gateway", "misses", "reading")
                .print();
    }

    @Command(
            description = "Lists the sensors that have kept to one value far longer than their habits allow.",
            footer = "  harbinger sensors stuck")
    void stuck() {
        Table.of(listed("stuck=true"), "id", "kind", "gateway", "reading").print();
    }

    private List<JsonNode> listed(String filter) {
        return cluster.asOperator(operator -> listed(operator, filter, System.err::println));
    }

    /** Unlike a backup or an export, such a list is of use while sensors are missing. */
    static List<JsonNode> listed(Operator operator, String filter, Consumer<String> warn) {
        Pages.Fetch fetch = Pages.Fetch.from(operator, "&" + filter);
        AtomicBoolean incomplete = new AtomicBoolean();
        List<JsonNode> found = new ArrayList<>();
        new Pages<List<JsonNode>>(
                        (part, cursor) -> {
                            SensorState.Page page = fetch.page(part, cursor);
                            incomplete.compareAndSet(false, Boolean.FALSE.equals(page.complete()));
                            return new SensorState.Page(page.sensors(), page.nextCursor(), null);
                        },
                        page -> page.stream()
                                .<JsonNode>map(Json.MAPPER::valueToTree)
                                .toList())
                .forEachRemaining(found::addAll);
        if (incomplete.get()) {
            warn.accept(
                    "This list may be incomplete: the cluster lacks sensors, or is being restored or recovered; see status.");
        }
        return found;
    }

    private static void report(JsonNode written) {
        System.out.printf("%s (version %s)%n", written.path("change").asString(), written.path("version"));
    }

    private static String pathOf(String id) {
        return "/v1/sensors/" + Url.encode(id);
    }
}

package org.harbinger.wire;

import java.util.List;
import org.harbinger.api.Family;
import org.harbinger.api.Gateway;
import org.harbinger.api.Kind;
import org.harbinger.api.Reach;
import org.harbinger.api.SensorDraft;
import org.harbinger.api.WireNames;
import org.jspecify.annotations.Nullable;

/**
 * Reads what an operator registers. Each method also accepts what {@code GET} returns for the same thing, so that an
 * export can be sent back unchanged. A null {@code pathId} means that the body holds the id, as in a bulk load.
 */
public final class Bodies {
    private static final List<String> SENSOR_FIELDS = List.of(
            ("id kind gateway lat lon name capacity reads_per_hour paused out_of_service reports device heartbeat_s reach reads_per_day attributes attribute_changes same_sensor"
                            + " version reading reads_left budget_pending misses stuck answered_out_of_service model_version model model_outdated liabilities moved_at small_moves order")
                    .split(" "));

    private Bodies() {}

    public static SensorDraft sensor(Fields fields, @Nullable String pathId) {
        fields.allowOnly(SENSOR_FIELDS);
        return new SensorDraft(
                        fields.id("id", pathId),
                        fields.text("kind"),
                        fields.has("gateway") ? fields.id("gateway") : "",
                        fields.number("lat"),
                        fields.number("lon"),
                        fields.has("name") ? fields.text("name") : null,
                        fields.has("capacity") ? fields.integer("capacity", 0) : null,
                        fields.has("reads_per_hour") ? fields.integer("reads_per_hour", 0) : null,
                        fields.optionalFlag("paused"),
                        fields.optionalFlag("out_of_service"),
                        fields.optionalFlag("reports"),
                        fields.optionalTexts("attributes"),
                        fields.optionalTexts("attribute_changes"),
                        fields.optionalFlag("same_sensor"),
                        fields.has("device") ? fields.id("device") : null,
                        fields.has("heartbeat_s") ? fields.integer("heartbeat_s", 0) : null,
                        fields.has("reach") ? reach(fields) : null,
                        fields.has("reads_per_day") ? fields.integer("reads_per_day", 0) : null)
                .checked();
    }

    public static Reach reach(Fields fields) {
        return WireNames.parse(Reach.class, "reach", fields.text("reach"));
    }

    public static Model model(Fields fields, @Nullable String pathId) {
        fields.allowOnly(List.of("id", "model", "version"));
        return new Model(fields.id("id", pathId), fields.base64("model"), 0);
    }

    public static Gateway gateway(Fields fields, @Nullable String pathId) {
        fields.allowOnly(List.of("id", "address", "reads_per_s", "paused", "silent"));
        String address = fields.text("address", "");
        return new Gateway(
                fields.id("id", pathId),
                address,
                address.isEmpty() ? fields.number("reads_per_s", 0) : fields.number("reads_per_s"),
                fields.flag("paused", false));
    }

    public static Kind kind(Fields fields, String pathName) {
        fields.allowOnly(List.of("name", "unit", "family", "min", "max", "max_age_s", "fault_codes"));
        return new Kind(
                fields.id("name", pathName),
                fields.text("unit"),
                WireNames.parse(Family.class, "family", fields.text("family")),
                fields.number("min"),
                fields.number("max"),
                fields.has("max_age_s") ? fields.integer("max_age_s", 0) : null,
                fields.has("fault_codes") ? fields.numbers("fault_codes") : null);
    }
}

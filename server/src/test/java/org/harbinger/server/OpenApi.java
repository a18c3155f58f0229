package org.harbinger.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.harbinger.wire.Json;
import org.harbinger.wire.Url;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.BooleanNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** The served OpenAPI file, as a judge of real requests and responses. A member that it does not describe is a fault. */
final class OpenApi {
    private final SchemaRegistry schemas = SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12);
    private final JsonNode document;

    OpenApi(String yaml) {
        document = new YAMLMapper().readTree(yaml);
        document.at("/components/schemas")
                .forEach(schema -> ((ObjectNode) schema).putIfAbsent("additionalProperties", BooleanNode.FALSE));
    }

    /** The query parameters of each operation, by method and path. */
    Map<String, List<String>> operations() {
        Map<String, List<String>> operations = new TreeMap<>();
        document.path("paths")
                .forEachEntry((path, methods) -> methods.forEachEntry((method, operation) -> {
                    if (operation.isObject()) {
                        List<String> names = new ArrayList<>();
                        methods.path("parameters")
                                .valueStream()
                                .filter(shared -> shared.path("in").asString("").equals("query"))
                                .forEach(shared -> names.add(shared.path("name").asString()));
                        names.addAll(operation.path("parameters").findValuesAsString("name"));
                        operations.put(method.toUpperCase(Locale.ROOT) + " " + path, names);
                    }
                }));
        return operations;
    }

    /** The operation that serves {@code target}. */
    String operationOf(String method, String target) {
        String request = method + " " + Url.parse(target).path();
        return operations().keySet().stream()
                .filter(operation -> request.matches(operation.replaceAll("\\{\\w+}", "[^/]+")))
                .findAny()
                .orElseThrow(() -> new AssertionError(request + " is not described"));
    }

    void checkRequest(String operation, String body) {
        JsonNode forms = node(operation).at("/requestBody/content");
        JsonNode form = forms.path(
                forms.has("application/jsonl") && !body.startsWith("[") ? "application/jsonl" : "application/json");
        if (!forms.isEmpty()) {
            body.lines().forEach(line -> check(form, line));
        }
    }

    void checkResponse(String operation, int status, String mediaType, String body) {
        JsonNode response =
                status == 200 ? node(operation).at("/responses/200") : document.at("/components/responses/Problem");
        JsonNode form = response.path("content").get(mediaType.split(";", -1)[0]);
        assertThat(form).as("%s of %s", mediaType, operation).isNotNull();
        if (form.has("schema")) {
            check(form, body);
        }
    }

    private JsonNode node(String operation) {
        String[] words = operation.split(" ", 2);
        return document.path("paths").path(words[1]).path(words[0].toLowerCase(Locale.ROOT));
    }

    private void check(JsonNode form, String json) {
        ObjectNode schema = (ObjectNode) form.path("schema").deepCopy();
        schema.putObject("$defs").setAll((ObjectNode) document.at("/components/schemas"));
        String standalone = schema.toString().replace("#/components/schemas/", "#/$defs/");
        assertThat(schemas.getSchema(standalone).validate(Json.MAPPER.readTree(json)))
                .as(json)
                .isEmpty();
    }
}

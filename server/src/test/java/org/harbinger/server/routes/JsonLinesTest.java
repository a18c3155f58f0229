package org.harbinger.server.routes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JsonLinesTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "{\"id\": \"é\"}\n{\"id\": \"b\"}\n",
                "[{\"id\": \"é\"},{\"id\": \"b\"}]",
                "[\r\n  {\r\n    \"id\": \"é\"\r\n  },\r\n  {\"id\": \"b\"}\r\n]\r\n"
            })
    void linesAndArraysReadAlikeWithAndWithoutAByteOrderMark(String body) {
        assertThat(idsIn(body)).containsExactly("é", "b");
        assertThat(idsIn("\uFEFF" + body)).containsExactly("é", "b");
    }

    private static List<String> idsIn(String body) {
        return JsonLines.parse(body.getBytes(UTF_8), fields -> fields.id("id")).all(2);
    }
}

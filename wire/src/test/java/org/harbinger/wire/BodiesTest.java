package org.harbinger.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import org.harbinger.api.Gateway;
import org.harbinger.api.Kind;
import org.harbinger.api.Liabilities;
import org.harbinger.api.Refusal;
import org.harbinger.api.Sensor;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("fast")
class BodiesTest {
    private static final String REST = "'kind':'bike-dock','gateway':'g','lat':-37.814,'lon':144.963";

    @Test
    void idsThatArriveAsNumbersKeepTheirDigits() {
        assertThat(List.of("7", "'7'", "'007'", "19335882998", "123456789012345678901234567890"))
                .map(id -> sensor("{'id':" + id + "," + REST + "}").id())
                .containsExactly("7", "7", "007", "19335882998", "123456789012345678901234567890");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {'id':7.5,REST} | id
            {'id':'',REST} | id
            {'id':'a\\ud800',REST} | id
            {'id':'a','kind':'k','gateway':'g','lat':null,'lon':1} | lat
            {'id':'a','kind':'k','gateway':'g','lat':'','lon':1} | lat
            {'id':'a','kind':'k','gateway':'g','lat':144.963,'lon':-37.814} | lat
            {'id':'a',REST,'reads_per_hour':31} | reads_per_hour
            {'id':'a',REST,'capacity':1e10} | capacity
            {'id':'a',REST,'paused':'yes'} | paused
            {'id':'a',REST,'lng':1} | lng
            {'id':'a',REST,'lat':2} | body
            {'id':'a',REST} {} | body
            {'id':'a',REST,'reading':[[[[[[[[[[[[[[[[[]]]]]]]]]]]]]]]]]} | body
            [] | body
            `` | body
            """)
    void namesTheBadField(String json, String field) {
        assertThatThrownBy(() -> sensor(json.replace("REST", REST)))
                .isInstanceOfSatisfying(
                        Refusal.class,
                        refusal -> assertThat(refusal.parameter()).isEqualTo(field));
    }

    @Test
    void whatIsReadCanBeSentBack() {
        Sensor sensor = new Sensor("a\"b", "bike-dock", "g", -37.814, 144.963, "Café", 20, 6, true);
        SensorState state = new SensorState(
                sensor,
                3,
                new SensorState.LastReading(5, 88, Instant.EPOCH),
                2,
                true,
                0,
                false,
                false,
                1,
                null,
                true,
                new Liabilities(30, 1, true, 900),
                Instant.EPOCH,
                new SensorState.SmallMoves(51.5, -0.12, Instant.EPOCH),
                null);
        Gateway gateway = new Gateway("g", "127.0.0.1:1", 2.5, true);

        assertThat(Json.MAPPER.readValue(Json.lines(List.of(state)), SensorState.class))
                .isEqualTo(state);
        assertThat(Bodies.sensor(fieldsOf(state), sensor.id()).over(null)).isEqualTo(sensor);
        assertThat(Bodies.gateway(fieldsOf(gateway), null)).isEqualTo(gateway);
        assertThat(Bodies.kind(fieldsOf(Kind.PARKING_BAY), "parking-bay")).isEqualTo(Kind.PARKING_BAY);
        assertThat(Bodies.model(fieldsOf(Model.of("a", new byte[300])), "a").model())
                .hasSize(300);
        assertThatThrownBy(() -> Bodies.sensor(fieldsOf(state), "other")).hasMessageContaining("differs");
    }

    private static Fields fieldsOf(Object value) {
        return Fields.parse(Json.lines(List.of(value)));
    }

    private static Sensor sensor(String json) {
        return Bodies.sensor(Fields.parse(json.replace('\'', '"').getBytes(StandardCharsets.UTF_8)), null)
                .over(null);
    }
}

package org.harbinger.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.harbinger.api.Area;
import org.harbinger.api.Label;
import org.harbinger.api.Query;
import org.harbinger.api.Refusal;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("fast")
class SearchUrlTest {
    @Test
    void readsUnitsStrictBoundsAndDefaults() {
        assertThat(parse("kind=bike-dock&lat=51.5&lon=-0.12&radius=2km&gte=5")).isEqualTo(Samples.QUERY);
        assertThat(parse("kind=bike-dock&lat=51.5&lon=-0.12&radius=2000m&gte=5"))
                .isEqualTo(Samples.QUERY);
        Query count = parse("kind=air-monitor&gt=0&lt=12&mode=count");
        assertThat(count.waitMillis()).isZero();
        assertThat(count.area()).isEqualTo(Area.EVERYWHERE);
        assertThat(List.of(0.0, 0.001, 11.999, 12.0))
                .map(count.range()::contains)
                .containsExactly(false, true, true, false);
        assertThat(parse("kind=k&lte=1&bbox=170,-10,-170,10").area()).isEqualTo(new Area.Box(170, -10, -170, 10));
    }

    @Test
    void carriesTheSlackOfTop() {
        Query query = parse("kind=k&gte=1&lat=1&lon=1&radius=500&mode=top&slack_m=12.5");

        assertThat(query.slackMeters()).isEqualTo(12.5);
        assertThat(SearchUrl.of(query)).contains("&slack_m=12.5");
    }

    @ParameterizedTest
    @CsvSource(delimiter = ' ', textBlock = """
            gte=5 kind
            kind=k gte
            kind=k&gte= gte
            kind=k&gte=NaN gte
            kind=k&gte=5d gte
            kind=k&gte=1e999 gte
            kind=k&gte=5&gte=6 gte
            kind=k&gte=5&gt=6 gt
            kind=k&gt=5&lt=5 gt
            kind=k&gte=5&raduis=2km raduis
            kind=k&gte=5&lat=1&lon=1 radius
            kind=k&gte=5&lat=91&lon=1&radius=1 lat
            kind=k&gte=5&lat=1&lon=1&radius=2mi radius
            kind=k&gte=5&lat=1&lon=1&radius=-1 radius
            kind=k&gte=5&lat=1&bbox=0,0,1,1 bbox
            kind=k&gte=5&bbox=0,0,1 bbox
            kind=k&gte=5&bbox=0,2,1,1 bbox
            kind=k&gte=5&mode=fast mode
            kind=k&gte=5&wait_ms=4001 wait_ms
            kind=k&gte=5&wait_ms=1.5 wait_ms
            kind=k&gte=5&limit=4294967297 limit
            kind=k&gte=5&confidence=0 confidence
            kind=k&gte=5&reject_below=0.95 reject_below
            kind=k&gte=5&mode=top&cursor=a cursor
            kind=k&gte=5&lat=1&lon=1&radius=500&slack_m=20 slack_m
            kind=k&gte=5&mode=top&slack_m=20 slack_m
            kind=k&gte=5&lat=1&lon=1&radius=500&mode=top&slack_m=-1 slack_m
            kind=k&gte=5&where=yes where
            kind=k&gte=5&where=null where
            kind=k&gte=5&where=[] where
            kind=k&gte=5&where={"a":[]} where
            kind=k&gte=5&where={"a":null} where
            kind=k&gte=5&where={"a":""} where
            kind=k&gte=5&where={"a":"b"}&where.c=d where
            kind=%FF&gte=5 kind
            kind=%4&gte=5 kind
            """)
    void namesTheBadParameter(String query, String parameter) {
        assertThatThrownBy(() -> parse(query))
                .isInstanceOfSatisfying(
                        Refusal.class,
                        refusal -> assertThat(refusal.parameter()).isEqualTo(parameter))
                .hasMessageStartingWith(parameter);
    }

    @Test
    void aFilterMayBeOneJsonObject() {
        assertThat(parse("kind=k&gte=5&where=" + Url.encode("{\"step free\": \"yes\", \"zone\": \"é\"}")))
                .isEqualTo(parse("kind=k&gte=5&where.step%20free=yes&where.zone=%C3%A9"));
    }

    @Test
    void withNothingRejectedAnUnlikelySensorIsUnchecked() {
        assertThat(parse("kind=k&gte=5&reject_below=0").labelFor(0.01f)).isEqualTo(Label.UNCHECKED);
    }

    @Test
    void anIdMayHoldAnyCharacter() {
        String id = "a/b+c d%é🚲?";
        assertThat(Url.parse("/v1/sensors/" + Url.encode(id) + "?x=1").segments())
                .containsExactly("v1", "sensors", id);
        assertThat(Url.parse("/a+b").segments()).containsExactly("a+b");
    }

    @Test
    void acceptPicksTheHeaviestKnownForm() {
        assertThat(Format.accepted("text/html,*/*;q=0.8")).isEqualTo(Format.JSON);
        assertThat(Format.accepted("application/json;q=0.5, Application/Geo+JSON"))
                .isEqualTo(Format.GEOJSON);
        assertThat(Format.accepted("application/geo+json;q=0")).isEqualTo(Format.JSON);
    }

    private static Query parse(String query) {
        return SearchUrl.parse(new Url(SearchUrl.PATH, query).parameters());
    }
}

package org.harbinger.wire;

import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.nio.charset.Charset;
import java.util.List;
import org.harbinger.api.Area;
import org.harbinger.api.PolygonArea;
import org.harbinger.api.Positions;
import org.harbinger.api.Refusal;
import org.harbinger.api.RouteArea;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("fast")
class SearchBodyTest {
    private static final Positions TRIANGLE = Positions.ofLonLat(0, 0, 1, 0, 0, 1, 0, 0);

    private static Area parse(String body) {
        return SearchBody.parse(body.replace('\'', '"').getBytes(UTF_8));
    }

    @Test
    void aBodyIsReadAsItWasWritten() {
        Positions hole = Positions.ofLonLat(0.1, 0.1, 1.0 / 3, 0.1, 0.1, 0.2, 0.1, 0.1);
        var polygons =
                List.of(new PolygonArea.Polygon(List.of(TRIANGLE, hole)), new PolygonArea.Polygon(List.of(hole)));
        for (Area area : List.of(new PolygonArea(polygons, 7.5), RouteArea.of(hole, 50))) {
            assertThat(SearchBody.parse(SearchBody.of(area))).isEqualTo(area);
        }
        assertThat(SearchBody.of(Area.EVERYWHERE)).isEmpty();
    }

    @Test
    void aFileAsAGisSavesItReadsLikeTheBareGeometry() {
        String file = """
                \uFEFF{"type": "FeatureCollection", "name": "wards",
                "crs": {"type": "name", "properties": {"name": "urn:ogc:def:crs:OGC:1.3:CRS84"}},
                "features": [
                  {"type": "Feature", "properties": null, "geometry": null},
                  {"id": 0, "properties": {"type": "Point", "geometry": {"coordinates": 1}}, "bbox": [0, 0, 1, 1],
                   "geometry": {"coordinates": [[[[0, 0, 12.5], [1, 0, null], [0, 1, 3, 4], [0, 0]]]], "type": "MultiPolygon"},
                   "type": "Feature"}]}
                """;
        for (Charset charset : List.of(UTF_8, UTF_16LE)) {
            assertThat(SearchBody.parseGeoJson(new ByteArrayInputStream(file.getBytes(charset)), 0))
                    .isEqualTo(PolygonArea.of(TRIANGLE));
        }
    }

    @Test
    void aRouteTakesTheParametersThatNeedDistances() {
        Parameters given =
                Url.parse("/v1/search?kind=k&gte=1&mode=top&slack_m=30").parameters();
        assertThat(SearchUrl.parse(given, RouteArea.of(TRIANGLE, 5)).slackMeters())
                .isEqualTo(30);
    }

    @Test
    void legsThatMeetAreOneRoute() {
        assertThat(
                        parse(
                                "{'buffer_m':5,'intersects':{'type':'MultiLineString','coordinates':[[[0,0],[1,0]],[[1,0],[1,1]]]}}"))
                .isEqualTo(RouteArea.of(Positions.ofLonLat(0, 0, 1, 0, 1, 0, 1, 1), 5));
    }

    @Test
    void legsMeetAtTheAntimeridian() {
        String legs = "[[[179,0],[180,1]],[[-180,1],[-179,2]]]";
        assertThat(parse("{'buffer_m':5,'intersects':{'type':'MultiLineString','coordinates':" + legs + "}}"))
                .isEqualTo(RouteArea.of(Positions.ofLonLat(179, 0, 180, 1, -180, 1, -179, 2), 5));
    }

    @Test
    void anEmptyPartIsSkipped() {
        assertThat(parse("{'intersects':{'type':'MultiPolygon','coordinates':[[],[[[0,0],[1,0],[0,1],[0,0]]]]}}"))
                .isEqualTo(PolygonArea.of(TRIANGLE));
        assertThat(parse("{'intersects':{'type':'MultiLineString','coordinates':[[[0,0],[1,0]],[]]},'buffer_m':5}"))
                .isEqualTo(RouteArea.of(Positions.ofLonLat(0, 0, 1, 0), 5));
    }

    @Test
    void anEmptyGeometryIsSkipped() {
        for (String type : List.of("Point", "LineString", "MultiLineString", "Polygon", "MultiPolygon")) {
            String body = """
                    {'intersects':{'type':'FeatureCollection','features':[
                      {'geometry':{'type':'%s','coordinates':[]}},
                      {'geometry':{'type':'Polygon','coordinates':[[[0,0],[1,0],[0,1],[0,0]]]}}]}}""".formatted(type);
            assertThat(parse(body)).isEqualTo(PolygonArea.of(TRIANGLE));
        }
    }

    @Test
    void readingStopsAtTheFirstPointBeyondTheLimit() {
        String start = "{'buffer_m':5,'intersects':{'type':'LineString','coordinates':[" + "[0,0],".repeat(9_999);
        assertThat(parse(start + "[1,1]]}}")).isInstanceOf(RouteArea.class);
        assertThatThrownBy(() -> parse(start + "[1,1],[2,2], and then no JSON"))
                .hasMessage("intersects has more than 10000 points; simplify it");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            []                                                                       | body must be a JSON object
            {'intersects':{'type':'Polygon','coordinates':[[[0,                      | body is not valid JSON
            {}                                                                       | intersects must hold a GeoJSON
            {'intersects':'POLYGON((0 0))'}                                          | intersects must be a GeoJSON
            {'type':'Polygon','coordinates':[]}                                      | type is not a field here
            {'intersects':{'type':'Point','coordinates':[0,0]}}                      | intersects has a Point
            {'intersects':{'type':'Circle','coordinates':[0,0]}}                     | intersects has the type
            {'intersects':{'type':'Polygon'}}                                        | intersects has a geometry with no
            {'intersects':{'type':'Polygon','coordinates':[]}}                       | intersects must hold a GeoJSON
            {'intersects':{'type':'Polygon','coordinates':[[]]}}                     | intersects has an empty list
            {'intersects':{'type':'Polygon','coordinates':[[0,0],[1,0],[0,1]]}}      | intersects has coordinates with too
            {'intersects':{'type':'Polygon','coordinates':[[[0,0],[1,0],[0,0]]]}}    | intersects has a ring of fewer
            {'intersects':{'type':'Polygon','coordinates':[[[0,0],[1,0],[1,1],[0,1]]]}} | intersects has a ring that is not
            {'intersects':{'type':'LineString','coordinates':[['0','0']]}}           | intersects has coordinates that
            {'intersects':{'type':'LineString','coordinates':[[0],[1]]}}             | intersects has a position with no
            {'intersects':{'type':'LineString','coordinates':[[-37,145],[0,0]]}}     | intersects has the position
            {'intersects':{'type':'LineString','coordinates':[[1e999,0],[0,0]]}}     | intersects has the position
            {'intersects':{'type':'LineString','coordinates':[[0,0]]},'buffer_m':1}  | intersects has a line of fewer
            {'intersects':{'type':'MultiLineString','coordinates':[[[0,0],[1,0]],[[2,0],[3,0]]]}} | intersects has lines that
            {'intersects':{'crs':{'properties':{'name':'EPSG:27700'}}}}              | intersects has the crs EPSG:27700
            {'intersects':{'type':'LineString','coordinates':[[0,0],[1,0]]}}         | buffer_m is required for a line
            {'buffer_m':'50m'}                                                       | buffer_m must be a number
            """)
    void aBadBodyIsRefusedByName(String body, String message) {
        assertThatThrownBy(() -> parse(body))
                .hasMessageStartingWith(message)
                .isInstanceOfSatisfying(
                        Refusal.class, refusal -> assertThat(message).startsWith(refusal.parameter()));
    }
}

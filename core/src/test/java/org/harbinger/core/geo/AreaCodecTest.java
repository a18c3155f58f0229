package org.harbinger.core.geo;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.List;
import java.util.stream.Stream;
import org.harbinger.api.Area;
import org.harbinger.api.PolygonArea;
import org.harbinger.api.Positions;
import org.harbinger.api.RouteArea;
import org.harbinger.core.geo.wire.AreaSpec;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("fast")
class AreaCodecTest {
    @Test
    void everyShapeArrivesAsItWasSent() throws Exception {
        List<Area> areas = List.of(
                Area.EVERYWHERE,
                new Area.Circle(51.5, -0.12, 2_000),
                new Area.Circle(0, 0, 0),
                new Area.Box(170, -10, -170, 20),
                new Area.Box(0, 0, 0, 0),
                PolygonArea.of(Positions.ofLonLat(0, 0, 4, 0, 4, 4, 0, 0), Positions.ofLonLat(2, 1, 3, 1, 3, 2, 2, 1)),
                RouteArea.of(Positions.ofLonLat(0, 0, 1, 1), 50));

        assertThat(areas.stream().<Class<?>>map(Area::getClass))
                .containsAll(shapesOf(Area.class).toList());
        for (Area area : areas) {
            assertThat(AreaCodec.decode(
                            AreaSpec.parseFrom(AreaCodec.encode(area).toByteString())))
                    .isEqualTo(area);
        }
    }

    @Test
    void aShapeOfALaterReleaseIsNotTakenForEverywhere() throws Exception {
        AreaSpec ninthShape = AreaSpec.parseFrom(new byte[] {9 << 3 | 2, 0});

        assertThatIllegalArgumentException().isThrownBy(() -> AreaCodec.decode(ninthShape));
    }

    private static Stream<Class<?>> shapesOf(Class<?> type) {
        return type.isSealed()
                ? Stream.of(type.getPermittedSubclasses()).flatMap(AreaCodecTest::shapesOf)
                : Stream.of(type);
    }
}

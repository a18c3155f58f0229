package org.harbinger.gateway.lwm2m;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.harbinger.gateway.lwm2m.Encoder.bigEndian;
import static org.harbinger.gateway.lwm2m.Encoder.join;
import static org.harbinger.gateway.lwm2m.Encoder.tlv;

import java.math.BigDecimal;
import java.net.URI;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.eclipse.leshan.core.model.ObjectModel;
import org.eclipse.leshan.core.model.ResourceModel;
import org.eclipse.leshan.core.node.LwM2mPath;
import org.harbinger.gateway.Device;
import org.harbinger.gateway.DeviceLink.Answer;
import org.harbinger.gateway.Payload;
import org.harbinger.gateway.ReplyFormat;
import org.harbinger.gateway.Unusable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** From a reply's bytes to the value and the time that its sensor gets. The resource 1 of the object 33010 has a type for each version. */
@Tag("fast")
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SamplesTest {
    private static final String PATH = "/33010/0/1";
    private static final long NOW_SECONDS = 1_800_000_000;
    private static final int TLV = 11_542;
    private static final int OLD_JSON = 11_543;
    private static final Models MODELS = new Models(List.of(
            model("1.0", ResourceModel.Type.INTEGER),
            model("1.1", ResourceModel.Type.FLOAT),
            model("1.2", ResourceModel.Type.UNSIGNED_INTEGER),
            model("1.3", ResourceModel.Type.BOOLEAN),
            model("1.4", ResourceModel.Type.OPAQUE),
            model("1.5", ResourceModel.Type.INTEGER),
            model("1.5", ResourceModel.Type.FLOAT)));

    /** A reply, with what was asked and the version that the device registered. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record Said(String version, String asked, int format, byte[] bytes) {
        /** Such as "180.0", "180.0 aged 8000" or "180.0 at 1800000000000", or else the flaw. */
        String meaning(ReplyFormat declared) throws Exception {
            String links = "</lw>;rt=\"oma.lwm2m\",</lw/33010>" + (version == null ? "" : ";ver=" + version);
            Registration device = Registration.of("d", List.of("lwm2m=1.1"), links);
            Question question = new Question(List.of(new LwM2mPath(asked)), false, -1, "");
            try {
                Answer answer = new Bodies(question, new Samples(MODELS, device, question).in(format, bytes))
                        .of(new Device(URI.create("lwm2m://" + "00".repeat(16) + "@d"), declared));
                if (!answer.flaw().isEmpty()) {
                    return answer.flaw();
                }
                Payload payload = Payload.of(answer.body(), declared);
                return payload.value()
                        + (answer.cachedMillis().isEmpty()
                                ? ""
                                : " aged " + answer.cachedMillis().getAsLong())
                        + (payload.takenMillis().isEmpty()
                                ? ""
                                : " at " + payload.takenMillis().getAsLong());
            } catch (Unusable why) {
                return "the reply " + why.getMessage();
            }
        }

        String meaning() throws Exception {
            return meaning(ReplyFormat.parse(PATH, "", "", "", true));
        }
    }

    private record Case(Said said, String meaning) {}

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
                | 11542 | c401000000b4           | 180.0
            1.1 | 11542 | c40143340000           | 180.0
            1.2 | 1542  | c101c8                 | 200.0
            1.0 | 11542 | c101c8                 | -56.0
            1.3 | 11542 | c10101                 | 1.0
            1.3 | 11542 | c101ff                 | no number, boolean or text
            1.0 | 11542 | c301000001             | no number, boolean or text
            1.1 | 11542 | c2014334               | no number, boolean or text
            1.1 | 11542 | c4017fc00000           | no number or boolean
            1.0 | 11542 | c40100                 | runs past its end
            1.0 | 11542 | c10105c10106           | several values
            1.0 | 11542 | 0301c10105             | not asked for
            1.0 | 11542 | 8301410005             | name one, as in /33010/0/1/0
            2.0 | 11542 | c10105                 | the model of that object's version 2.0
            1.5 | 11542 | c40143340000           | disagree
            x   | 11542 | c10105                 | no clear version
            1.4 | 0     | 31323334               | no plain number
            1.0 | 42    | 35                     | content format 42
            1.0 | -1    | 35                     | does not name its content format
            1.0 | 112   | 81a4006a2f33333031302f302f310207060122c4821a1dcd650001 | bt that is not a plain number
            1.0 | 112   | 81a3006a2f33333031302f302f31020722c11a6b49cb00         | bt that is not a plain number
            1.0 | 112   | 81a3006a2f33333031302f302f310207617608                 | label twice
            1.0 | 112   | 81a2006a2f33333031302f302f3102f93e00                   | 1.5
            1.0 | 112   | 9b7fffffffffffffff                                     | not valid CBOR
            """)
    void bytesAreReadByTheRegisteredVersionOrNotAtAll(String version, int format, String hex, String meaning)
            throws Exception {
        check(new Said(version, PATH, format, HexFormat.of().parseHex(hex)).meaning(), meaning);
    }

    /** N stands for the resource's name. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            110   | [{N,"bv":100,"v":1.5}]                                  | 101.5
            110   | [{N,"bv":0.1,"v":0.2}]                                  | 0.3
            110   | [{N,"v":5.5,"t":-8}]                                    | 5.5 aged 8000
            110   | [{N,"v":5.5,"t":-1e300}]                                | 5.5 aged 315619200000
            110   | [{N,"v":1,"t":-60},{N,"v":2,"t":-1},{N,"v":3,"t":-9}]   | 2.0 aged 1000
            110   | [{N,"v":1,"t":1800000000},{N,"v":2}]                    | several values
            110   | [{N,"v":5.5,"u":"Cel"}]                                 | 5.5
            110   | [{N,"v":5.5,"u":"K"}]                                   | in the unit K
            110   | [{"bu":"K"},{N,"v":5.5}]                                | in the unit K
            110   | [{N,"v":5.5,"scale_":10}]                               | unknown SenML label scale_
            110   | [{N,"v":5.5,"bver":26}]                                 | later version
            110   | [{N,"v":5.5,"vs":"7"}]                                  | no plain number
            110   | [{N,"s":5.5}]                                           | no plain number
            110   | [{N,"v":1e500000000,"bv":1}]                            | no plain number
            110   | [{N,"v":5.5,"bt":1e500000000,"t":1}]                    | bt that is not a plain number
            110   | [{N,"v":5.5,"t":"-1800"}]                               | t that is not a plain number
            110   | [{N,"v":5.5,"bt":1799998200000}]                        | neither an age nor a Unix time
            110   | [{N,"v":5.5,"bt":1800,"t":-1800}]                       | neither an age nor a Unix time
            110   | [{N,"v":5.5,"t":30}]                                    | neither an age nor a Unix time
            110   | [{N,"v":5.5},{"n":"/33010/0/2","v":nan,"t":-1800}]      | 5.5
            110   | [{"n":"urn:dev:1","v":5.5}]                             | not the path of a resource
            11543 | {"bn":"/33010/0/1","e":[{"v":5.5,"t":-1800}]}           | 5.5 aged 1800000
            1543  | {"e":[{"n":"1","bv":true}]}                             | 1.0
            11543 | {"e":[{"n":"1","v":5.5,"age":9}]}                       | a member that LwM2M's JSON does not have
            """)
    void everyLabelAndTimeCountsOrIsNamed(int format, String text, String meaning) throws Exception {
        byte[] bytes = text.replace("N,", "\"n\":\"" + PATH + "\",").getBytes(UTF_8);
        check(new Said("1.1", "/33010/0", format, bytes).meaning(), meaning);
    }

    @Test
    void theOlderOfASensorsOwnTimeAndItsRecordsCounts() throws Exception {
        ReplyFormat stored = ReplyFormat.parse(PATH, "/33010/0/2", "", "", false);
        for (long earlier : List.of(-60L, 60L)) {
            byte[] bytes = Encoder.json(List.of(
                    Map.of("n", PATH, "v", 5.5, "t", NOW_SECONDS - earlier),
                    Map.of("n", "/33010/0/2", "v", NOW_SECONDS)));
            assertThat(new Said("1.1", "/33010/0", 110, bytes).meaning(stored))
                    .isEqualTo("5.5 at " + 1_000 * (NOW_SECONDS - Math.max(0, earlier)));
        }
    }

    @Test
    void aResourceForErrorsThatWasNotAskedForIsNotTakenToBeEmpty() throws Exception {
        ReplyFormat declared = ReplyFormat.parse(PATH, "", "/3/0/11/0", "null", true);

        assertThat(new Said("1.1", PATH, 0, "5".getBytes(UTF_8)).meaning(declared))
                .isEqualTo(Bodies.NOT_ASKED);
    }

    @Test
    void aKnownValueAndTimeComeBackFromEveryFormat() throws Exception {
        Random random = new Random(1);
        for (int round = 0; round < 5_000; round++) {
            Case drawn = draw(random);
            assertThat(drawn.said.meaning())
                    .as(HexFormat.of().formatHex(drawn.said.bytes))
                    .isEqualTo(drawn.meaning);
        }
    }

    /** Text has no length, so any part of a number is one. */
    @Test
    void aReplyThatIsCutShortNeverMeansSomethingElse() throws Exception {
        Random random = new Random(2);
        for (int round = 0; round < 5_000; round++) {
            Case drawn = draw(random);
            Said whole = drawn.said;
            byte[] part = Arrays.copyOf(whole.bytes, random.nextInt(whole.bytes.length));
            String meaning = new Said(whole.version, whole.asked, whole.format, part).meaning();
            if (whole.format != 0 && !meaning.equals(drawn.meaning)) {
                assertThat(meaning).startsWith("the reply ");
            }
        }
    }

    @Test
    void anyBytesGiveAFiniteValueOrAFlaw() throws Exception {
        Random random = new Random(3);
        byte[] telling = HexFormat.of().parseHex("001b3b5b7b7f9b9fbbbfc2c4c5d8f9fbff222d2e455b5c657b");
        int[] formats = {0, 60, 110, 112, TLV, OLD_JSON};
        for (int round = 0; round < 60_000; round++) {
            Said sound = draw(random).said;
            byte[] bytes = sound.bytes;
            for (int change = random.nextInt(3); change >= 0 && bytes.length > 0; change--) {
                int at = random.nextInt(bytes.length);
                byte[] put = new byte[random.nextInt(50) == 0 ? 3_000 : random.nextInt(3)];
                Arrays.fill(
                        put, random.nextBoolean() ? (byte) random.nextInt() : telling[random.nextInt(telling.length)]);
                bytes = join(
                        Arrays.copyOf(bytes, at), put, Arrays.copyOfRange(bytes, at + random.nextInt(2), bytes.length));
            }
            int format = random.nextInt(10) == 0 ? formats[random.nextInt(formats.length)] : sound.format;
            String meaning = new Said(sound.version, sound.asked, format, bytes).meaning();
            assertThat(meaning).matches("(?s)the reply .+|-?\\d\\S*( aged [1-9]\\d*| at \\d{12,14})?");
        }
    }

    private static void check(String actual, String expected) {
        if (!expected.matches("-?\\d.*")) {
            assertThat(actual).startsWith("the reply ").contains(expected);
        } else {
            assertThat(actual).isEqualTo(expected);
        }
    }

    private static Case draw(Random random) {
        String asked = List.of(PATH, "/33010/0", "/33010").get(random.nextInt(3));
        long quarters = random.nextLong(-4_000_000, 4_000_000) >> random.nextInt(22);
        double value = quarters / 4.0;
        return switch (random.nextInt(6)) {
            case 0 -> new Case(new Said("1.1", PATH, 0, Double.toString(value).getBytes(UTF_8)), "" + value);
            case 1 -> new Case(new Said("1.1", PATH, 60, Encoder.cbor(number(random, quarters))), "" + value);
            case 2, 3 -> drawTlv(random, asked, value);
            default -> drawRecords(random, asked, quarters);
        };
    }

    private static Case drawTlv(Random random, String asked, double fraction) {
        int type = random.nextInt(3);
        int width = type == 1 ? 4 << random.nextInt(2) : 1 << random.nextInt(4);
        int spare = 64 - 8 * width;
        long bits = type != 1
                ? random.nextLong()
                : width == 4 ? Float.floatToIntBits((float) fraction) : Double.doubleToLongBits(fraction);
        double value = switch (type) {
            case 0 -> (double) ((bits << spare) >> spare);
            case 1 -> fraction;
            default -> Double.parseDouble(Long.toUnsignedString((bits << spare) >>> spare));
        };
        byte[] bytes = tlv(Encoder.RESOURCE, 1, random.nextInt(4), bigEndian(bits, width));
        if (!asked.equals(PATH)) {
            byte[] several = tlv(Encoder.RESOURCE_INSTANCE, 1, 0, new byte[random.nextInt(300)]);
            bytes = join(tlv(Encoder.MULTIPLE_RESOURCE, 5_700, 0, several), bytes);
        }
        if (asked.equals("/33010") || random.nextBoolean()) {
            bytes = tlv(Encoder.OBJECT_INSTANCE, 0, random.nextInt(4), bytes);
        }
        if (asked.equals("/33010")) {
            bytes = join(bytes, tlv(Encoder.OBJECT_INSTANCE, 1, 0, tlv(Encoder.RESOURCE, 1, 0, new byte[4])));
        }
        return new Case(new Said("1." + type, asked, TLV, bytes), "" + value);
    }

    /** The name, the value and the time are each split at random between a base and the record. */
    private static Case drawRecords(Random random, String asked, long quarters) {
        int format = List.of(110, 112, OLD_JSON).get(random.nextInt(3));
        String name = (random.nextBoolean() ? "/lw" : "") + PATH;
        int split = random.nextInt(name.length() + 1);
        long seconds = List.of(0L, -random.nextLong(1, 4_000), NOW_SECONDS - random.nextInt(4_000))
                .get(random.nextInt(3));
        long offset =
                seconds == 0 || random.nextBoolean() ? seconds : -random.nextLong(Math.min(Math.abs(seconds), 100));
        long baseQuarters = format == OLD_JSON ? 0 : random.nextInt(2) * random.nextLong(-999, 999);
        Map<String, Object> base = new TreeMap<>(Map.of("bn", name.substring(0, split), "bt", seconds - offset));
        Map<String, Object> record = new TreeMap<>(
                Map.of("n", name.substring(split), "t", offset, "v", number(random, quarters - baseQuarters)));
        byte[] bytes;
        if (format == OLD_JSON) {
            base.put("e", List.of(record));
            bytes = Encoder.json(base);
        } else {
            base.put("bv", number(random, baseQuarters));
            List<Object> pack = new ArrayList<>(List.of(base));
            if (split < name.length() && random.nextBoolean()) {
                pack.add(record);
            } else {
                base.putAll(record);
            }
            bytes = format == 110 ? Encoder.json(pack) : Encoder.cbor(pack);
        }
        String time = seconds == 0 ? "" : seconds < 0 ? " aged " + -1_000 * seconds : " at " + 1_000 * seconds;
        return new Case(new Said("1.1", asked, format, bytes), quarters / 4.0 + time);
    }

    private static Object number(Random random, long quarters) {
        return quarters % 4 == 0
                ? (Object) (quarters / 4)
                : random.nextBoolean() ? (Object) (quarters / 4.0) : BigDecimal.valueOf(25 * quarters, 2);
    }

    private static ObjectModel model(String version, ResourceModel.Type type) {
        ResourceModel resource =
                new ResourceModel(1, "Value", ResourceModel.Operations.R, false, true, type, "", "Cel", "");
        return new ObjectModel(33_010, "Monitor", "", version, true, false, resource);
    }
}

package org.harbinger.gateway.lwm2m;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.eclipse.californium.core.coap.CoAP.ResponseCode;
import org.eclipse.californium.core.coap.MediaTypeRegistry;
import org.harbinger.gateway.lwm2m.Registration.Refused;

/**
 * What the gateway needs of a device's list of objects (RFC 6690): their root, their versions, and whether it offers SenML.
 * It takes the spellings of real modules that leave no doubt, such as spaces, a quoted version, or one that is given on an instance.
 */
final class Links {
    /** Stands for a version that cannot be read, or for two. No model has it. */
    static final String UNCLEAR_VERSION = "unclear";

    private static final Pattern TARGET = Pattern.compile("\\s*+<([^<>]*+)>\\s*+");
    private static final Pattern ATTRIBUTE =
            Pattern.compile(";\\s*+([^=;,\\s<>]++)(?:=(?:\"([^\"]*+)\"|([^\";,<>]*+)))?\\s*+");
    private static final Pattern END = Pattern.compile(",\\s*+|\\z");
    private static final Pattern OBJECT = Pattern.compile("/?(\\d{1,5})(/\\d{1,5})?/?");
    private static final Pattern VERSION = Pattern.compile("(\\d{1,2})\\.(\\d{1,2})");

    /** No part may be a number, or the root could be taken for an object. */
    private static final Pattern ROOT = Pattern.compile("(/(?!\\d++(/|\\z))[\\w.~-]++){0,8}");

    private static final int MOST_ROOT_CHARS = 100;
    private static final int UNCLEAR = 0xffff;

    private record Link(String target, Map<String, String> attributes) {
        List<String> words(String attribute) {
            return List.of(attributes.getOrDefault(attribute, "").split(" "));
        }
    }

    private final String root;
    private final List<Integer> senmlFormats;

    /** Each is an object's id above its version in hundredths. A device may list hundreds, and a gateway has thousands of devices. */
    private final int[] versions;

    private Links(String root, List<Integer> senmlFormats, int[] versions) {
        this.root = root;
        this.senmlFormats = senmlFormats;
        this.versions = versions;
    }

    static Links parse(String text) throws Refused {
        List<Link> links = linksIn(text);
        Link top = Stream.concat(
                        links.stream().filter(link -> link.words("rt").contains("oma.lwm2m")),
                        links.stream().filter(link -> link.target.equals("/")))
                .findFirst()
                .orElse(new Link("", Map.of()));
        String root = top.target.replaceFirst("/\\z", "");
        if (root.length() > MOST_ROOT_CHARS || !ROOT.matcher(root).matches()) {
            throw new Refused(ResponseCode.BAD_REQUEST, "the alternate path in its links is not a short, plain path");
        }
        Map<Integer, Integer> versions = new HashMap<>();
        for (Link link : links) {
            Matcher object = OBJECT.matcher(
                    link.target.startsWith(root + "/") ? link.target.substring(root.length()) : link.target);
            String version = link.attributes.get("ver");
            if (version != null && object.matches() && Integer.parseInt(object.group(1)) <= 0xffff) {
                versions.merge(
                        Integer.valueOf(object.group(1)),
                        hundredthsOf(version),
                        (one, other) -> one.equals(other) ? one : UNCLEAR);
            }
        }
        return new Links(
                root,
                Stream.of(MediaTypeRegistry.APPLICATION_SENML_CBOR, MediaTypeRegistry.APPLICATION_SENML_JSON)
                        .filter(format -> top.words("ct").contains(format.toString()))
                        .toList(),
                versions.entrySet().stream()
                        .mapToInt(version -> (version.getKey() << 16) | version.getValue())
                        .toArray());
    }

    private static List<Link> linksIn(String text) throws Refused {
        List<Link> links = new ArrayList<>();
        Matcher next = TARGET.matcher(text);
        while (next.usePattern(TARGET).lookingAt()) {
            Link link = new Link(next.group(1), new HashMap<>());
            while (next.region(next.end(), text.length()).usePattern(ATTRIBUTE).lookingAt()) {
                String value = next.group(2) != null ? next.group(2) : next.group(3);
                link.attributes.merge(next.group(1), value == null ? "" : value.strip(), (a, b) -> a + " " + b);
            }
            if (!next.usePattern(END).lookingAt()) {
                break;
            }
            links.add(link);
            if (next.end() == text.length()) {
                return links;
            }
            next.region(next.end(), text.length());
        }
        throw new Refused(ResponseCode.BAD_REQUEST, "its links are missing, or cannot be parsed as RFC 6690 has them");
    }

    private static int hundredthsOf(String version) {
        Matcher parts = VERSION.matcher(version);
        return parts.matches() ? 100 * Integer.parseInt(parts.group(1)) + Integer.parseInt(parts.group(2)) : UNCLEAR;
    }

    /** Empty, or the alternate path, such as {@code /lwm2m}. */
    String root() {
        return root;
    }

    /** The content formats of SenML that it offers, the shorter first. */
    List<Integer> senmlFormats() {
        return senmlFormats;
    }

    /** Such as {@code 1.1}, or empty if the device gave none. */
    Optional<String> versionOf(int object) {
        return Arrays.stream(versions)
                .filter(packed -> packed >>> 16 == object)
                .map(packed -> packed & 0xffff)
                .mapToObj(version -> version == UNCLEAR ? UNCLEAR_VERSION : version / 100 + "." + version % 100)
                .findAny();
    }

    boolean hasObjectsOf(Links other) {
        return root.equals(other.root) && Arrays.equals(versions, other.versions);
    }
}

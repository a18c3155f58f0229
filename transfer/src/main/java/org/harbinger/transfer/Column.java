package org.harbinger.transfer;

import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What a column or property can mean, and the names that it goes by. Case, spaces and punctuation do not count. */
public enum Column {
    ID("sensorid sensor stationid placeid deviceid siteid locationid deveui"),
    KIND("sensorkind"),
    GATEWAY("gatewayid"),
    LAT("latitude"),
    LON("longitude lng long"),
    NAME("sensorname stationname placename sitename devicename"),
    CAPACITY("numall numdocks"),
    READS_PER_HOUR(""),
    PAUSED(""),
    TIME("timestamp datetime takenat"),
    VALUE("reading"),
    URL("");

    private static final Pattern NOISE = Pattern.compile("\\(.*\\)|[^\\p{L}\\p{N}]");

    private final String key = name().toLowerCase(Locale.ROOT);

    @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
    private final List<String> aliases;

    Column(String aliases) {
        this.aliases = aliases.isEmpty() ? List.of() : List.of(aliases.split(" "));
    }

    /** The name in the API and in exports. */
    public String key() {
        return key;
    }

    String option() {
        return this == ID ? "--id-column NAME" : "--column " + key + "=NAME";
    }

    /** The position of this column among {@code names}, or -1. Its own name beats an alias, and a tie is refused. */
    int findIn(List<String> names, @Nullable String chosen) {
        List<Predicate<String>> tests = chosen != null
                ? List.of(
                        name -> name.strip().equals(chosen), name -> plain(name).equals(plain(chosen)))
                : List.of(name -> plain(name).equals(plain(key)), name -> aliases.contains(plain(name)));
        for (Predicate<String> test : tests) {
            List<String> found = names.stream().filter(test).toList();
            if (found.size() > 1) {
                throw new BadFile("any of " + found + " could be the " + key + "; rename one, or give " + option());
            }
            if (found.size() == 1) {
                return names.indexOf(found.getFirst());
            }
        }
        return -1;
    }

    private static String plain(String name) {
        return NOISE.matcher(name).replaceAll("").toLowerCase(Locale.ROOT);
    }
}

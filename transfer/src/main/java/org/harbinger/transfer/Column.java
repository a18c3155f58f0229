package org.harbinger.transfer;

import java.util.List;
import java.util.Locale;
import java.util.Set;

/** What a column or property can mean, and the names that it goes by. */
public enum Column {
    ID("sensorid sensor stationid placeid deviceid siteid siteno locationid deveui"),
    KIND("sensorkind"),
    GATEWAY("gatewayid"),
    LAT("latitude"),
    LON("longitude lng long"),
    LAT_HEMISPHERE(""),
    LON_HEMISPHERE(""),
    /** Stands in for {@link #LAT} and {@link #LON}. */
    POINT("geom geometry thegeom wkt shape location position geopoint"),
    NAME("sensorname stationname placename sitename devicename"),
    CAPACITY("numall numdocks"),
    READS_PER_HOUR(""),
    PAUSED(""),
    OUT_OF_SERVICE(""),
    REPORTS(""),
    DEVICE(""),
    HEARTBEAT_S(""),
    REACH(""),
    READS_PER_DAY(""),
    TIME("timestamp datetime takenat"),
    /** Goes with a {@link #TIME} of day, or stands in for it. */
    DATE(""),
    VALUE("reading"),
    URL(""),
    HTTP_HEADER(""),
    VALUE_PATH(""),
    VALUE_MAP(""),
    TIME_PATH(""),
    IN_SERVICE_PATH(""),
    IN_SERVICE_VALUE(""),
    MEASURES_ON_REQUEST("");

    /** What a gateway's list may say of how a device is asked, and how its replies are read. */
    static final List<Column> DECLARING = List.of(
            HTTP_HEADER, VALUE_PATH, VALUE_MAP, TIME_PATH, IN_SERVICE_PATH, IN_SERVICE_VALUE, MEASURES_ON_REQUEST);

    private final String key = name().toLowerCase(Locale.ROOT);
    private final String plain = key.replace("_", "");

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

    boolean goesBy(String plainName) {
        return isOwn(plainName) || aliases.contains(plainName);
    }

    boolean isOwn(String plainName) {
        return plain.equals(plainName);
    }

    /** The column that a file may have instead of this one, or this one. */
    Column standIn() {
        return switch (this) {
            case LAT, LON -> POINT;
            case TIME -> DATE;
            default -> this;
        };
    }

    /** Whether these hold the fields that every export has, and hardly any other file. */
    static boolean isExported(Set<Column> fields) {
        return fields.containsAll(List.of(Column.KIND, Column.GATEWAY, Column.READS_PER_HOUR, Column.PAUSED));
    }
}

package org.harbinger.transfer;

import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.harbinger.api.Names;
import org.harbinger.api.Refusal;

/** Reads a gateway's devices as an import would, so that one file gives both the same ids. */
public final class DeviceList {
    private static final List<String> SCHEMES = List.of("coap", "http", "https", "lwm2m");
    private static final List<Column> OPTIONAL =
            Stream.concat(Stream.of(Column.DEVICE), Column.DECLARING.stream()).toList();

    /** What is declared about a device's replies. A text is empty if it was not given. */
    public record Declared(
            String valuePath,
            String timePath,
            String inServicePath,
            String inServiceValue,
            boolean measuresOnRequest,
            String valueMap) {
        public static final Declared NOTHING = new Declared("", "", "", "", false, "");
    }

    /** Where a device is asked, with any headers on a line each. {@code device} is empty unless the sensor shares one. */
    public record Endpoint(URI url, String headers, String device) {}

    private DeviceList() {}

    /**
     * Refuses the whole file, naming the line and the cause, if any row is wrong.
     *
     * @param defaults stand in for the cells that are blank or absent
     * @param device makes each row's device, or throws an {@link IllegalArgumentException} that says why it cannot
     */
    public static <T> Map<String, T> read(Source source, Declared defaults, BiFunction<Endpoint, Declared, T> device)
            throws IOException {
        // The rows of one device share its endpoint, or a long list would not fit a gateway's heap.
        Map<List<String>, Endpoint> endpoints = new HashMap<>();
        return rowsById(
                source,
                List.of(Column.ID, Column.URL),
                row -> device.apply(
                        endpoints.computeIfAbsent(
                                List.of(row.text(Column.URL), row.text(Column.HTTP_HEADER), row.text(Column.DEVICE)),
                                cells -> new Endpoint(address(cells.get(0)), cells.get(1), cells.get(2))),
                        declared(row, defaults)));
    }

    /**
     * The same for devices that send by themselves, and so have no URL. Gives the sensors of each device, under the name that its
     * messages have: that in the column {@code device}, or else the row's id without the prefix.
     *
     * @param sensor takes a row's id
     */
    public static <T> Map<String, List<T>> readSenders(
            Source source, Declared defaults, BiFunction<String, Declared, T> sensor) throws IOException {
        return rowsById(source, List.of(Column.ID), row -> {
                    String id = row.text(Column.ID);
                    Names.requireId("id", id);
                    String device = textOr(
                            row, Column.DEVICE, id.substring(source.idPrefix().length()));
                    return Map.entry(device, sensor.apply(id, declared(row, defaults)));
                })
                .values()
                .stream()
                .collect(Collectors.groupingBy(
                        Map.Entry::getKey, Collectors.mapping(Map.Entry::getValue, Collectors.toList())));
    }

    private static <T> Map<String, T> rowsById(Source source, List<Column> required, Function<Row, T> reader)
            throws IOException {
        Map<String, T> devices = new HashMap<>();
        Map<String, List<Column>> mentioned = new HashMap<>();
        source.read(required, OPTIONAL, row -> {
            try {
                row.requireSound();
                requireNoDeclarationLost(row, mentioned);
                String id = row.text(Column.ID);
                Refusal.require(devices.put(id, reader.apply(row)) == null, "id", id + " is repeated");
            } catch (Refusal | IllegalArgumentException flaw) {
                throw new BadFile(row.line(), String.valueOf(flaw.getMessage()));
            }
        });
        return devices;
    }

    /** A device that is read without what was declared for it can verify a wrong value. {@code mentioned} is a cache, by name. */
    private static void requireNoDeclarationLost(Row row, Map<String, List<Column>> mentioned) {
        for (int i = 0; i < row.others().size(); i++) {
            ColumnName name = row.layout().names().get(row.layout().others().get(i));
            for (Column column : mentioned.computeIfAbsent(
                    name.text(),
                    _ -> Column.DECLARING.stream().filter(name::mentions).toList())) {
                Refusal.require(
                        row.others().get(i).isEmpty() || !row.text(column).isEmpty(),
                        column.key(),
                        "must be one text at the top of its row, and is not read from " + name.text());
            }
        }
    }

    private static Declared declared(Row row, Declared defaults) {
        return new Declared(
                textOr(row, Column.VALUE_PATH, defaults.valuePath()),
                textOr(row, Column.TIME_PATH, defaults.timePath()),
                textOr(row, Column.IN_SERVICE_PATH, defaults.inServicePath()),
                textOr(row, Column.IN_SERVICE_VALUE, defaults.inServiceValue()),
                switch (row.text(Column.MEASURES_ON_REQUEST).toLowerCase(Locale.ROOT)) {
                    case "" -> defaults.measuresOnRequest();
                    case "true", "yes", "1" -> true;
                    case "false", "no", "0" -> false;
                    default -> throw Refusal.invalid(Column.MEASURES_ON_REQUEST.key(), "must be true or false");
                },
                textOr(row, Column.VALUE_MAP, defaults.valueMap()));
    }

    private static String textOr(Row row, Column column, String otherwise) {
        return row.text(column).isEmpty() ? otherwise : row.text(column);
    }

    private static URI address(String text) {
        String cure = "must be like coap://host/path or http://host/path";
        try {
            URI url = new URI(text);
            boolean usable = url.getRawAuthority() != null && SCHEMES.contains(String.valueOf(url.getScheme()));
            Refusal.require(usable, "url", cure);
            return url;
        } catch (URISyntaxException _) {
            throw Refusal.invalid("url", cure);
        }
    }
}

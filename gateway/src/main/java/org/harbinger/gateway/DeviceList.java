package org.harbinger.gateway;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.NamedCsvRecord;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Reads where each device is from a CSV file with the columns {@code id} and {@code url}. Others are ignored. */
public final class DeviceList {
    private static final List<String> SCHEMES = List.of("coap", "http", "https");

    private DeviceList() {}

    /** Refuses the whole file, naming the line and the cause, if any row is wrong. */
    public static Map<String, URI> read(Path file) throws IOException {
        Map<String, URI> devices = new HashMap<>();
        try (CsvReader<NamedCsvRecord> rows =
                CsvReader.builder().detectBomHeader(true).ofNamedCsvRecord(file)) {
            for (NamedCsvRecord row : rows) {
                if (!row.getHeader().containsAll(List.of("id", "url"))) {
                    throw new IllegalArgumentException(
                            file + " needs the columns id and url, separated by commas; it has " + row.getHeader());
                }
                String where = file + " line " + row.getStartingLineNumber();
                boolean blank = row.getFields().stream().allMatch(String::isBlank);
                if (!blank
                        && devices.put(
                                        row.getField("id"),
                                        address(row.getField("url").strip(), where))
                                != null) {
                    throw new IllegalArgumentException(where + " repeats the id " + row.getField("id"));
                }
            }
        } catch (CsvParseException e) {
            throw new IllegalArgumentException(file + " is not valid CSV: " + e.getMessage(), e);
        }
        if (devices.isEmpty()) {
            throw new IllegalArgumentException(file + " lists no device");
        }
        return devices;
    }

    private static URI address(String text, String where) {
        String problem = where + " needs a url such as coap://host/path or http://host/path";
        try {
            URI url = new URI(text);
            if (url.getHost() == null || !SCHEMES.contains(String.valueOf(url.getScheme())) || url.getPort() > 65_535) {
                throw new IllegalArgumentException(problem);
            }
            return url;
        } catch (URISyntaxException e) {
            throw new IllegalArgumentException(problem, e);
        }
    }
}

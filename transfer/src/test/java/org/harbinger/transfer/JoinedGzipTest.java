package org.harbinger.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Gzipped files that were joined load whole or not at all. */
class JoinedGzipTest {
    @ParameterizedTest
    @ValueSource(strings = {"id,lat,lon\n%s,1,2\n", "{\"id\":\"%s\",\"lat\":1,\"lon\":2}\n"})
    void damageToALaterPartIsNotTakenForTheEnd(String part, @TempDir Path folder) throws IOException {
        ByteArrayOutputStream joined = new ByteArrayOutputStream();
        append(part.formatted("a"), joined);
        int second = joined.size();
        append(part.formatted("b"), joined);
        byte[] whole = joined.toByteArray();
        Desk desk = new Desk(folder);
        for (int length = second + 1; length < whole.length; length++) {
            byte[] cut = Arrays.copyOf(whole, length);
            assertThatThrownBy(() -> desk.load(cut)).hasMessageContaining("damaged or cut short");
            byte[] zeroed = whole.clone();
            Arrays.fill(zeroed, second, length, (byte) 0);
            assertThatThrownBy(() -> desk.load(zeroed)).hasMessageContaining("damaged or cut short");
        }
        assertThat(desk.registry.sensors).isEmpty();
        desk.load(whole);
        assertThat(desk.registry.sensors).containsOnlyKeys("a", "b");
    }

    /** RFC 1952 asks for subfields there, but gzip does not. */
    @ParameterizedTest
    @ValueSource(strings = {"", "x", "made by a logger"})
    void aHeaderMayHaveAnyExtraField(String extra, @TempDir Path folder) throws IOException {
        ByteArrayOutputStream joined = new ByteArrayOutputStream();
        for (String text : List.of("id,lat,lon\na,1,2\n", "", "b,1,3\n")) {
            ByteArrayOutputStream plain = new ByteArrayOutputStream();
            append(text, plain);
            byte[] part = plain.toByteArray();
            part[3] = 4;
            joined.write(part, 0, 10);
            joined.write(new byte[] {(byte) extra.length(), 0});
            joined.write(extra.getBytes(StandardCharsets.UTF_8));
            joined.write(part, 10, part.length - 10);
        }
        assertThat(new Desk(folder).load(joined.toByteArray()).summary()).contains("2 created");
    }

    /** The second part starts at each place around the end of the first buffer. */
    @Test
    void aPartMayStartAnywhere(@TempDir Path folder) throws IOException {
        Desk desk = new Desk(folder);
        for (int padding = 65_450; padding < 65_530; padding++) {
            ByteArrayOutputStream joined = new ByteArrayOutputStream();
            try (OutputStream stored = new GZIPOutputStream(joined) {
                {
                    def.setLevel(Deflater.NO_COMPRESSION);
                }
            }) {
                stored.write(("id,lat,lon\na,1,2\n" + "\n".repeat(padding)).getBytes(StandardCharsets.UTF_8));
            }
            int second = joined.size();
            append("b,1,3\n", joined);
            byte[] file = joined.toByteArray();
            assertThat(desk.load(file).accepted()).isEqualTo(2);
            file[second] = 0;
            assertThatThrownBy(() -> desk.load(file)).hasMessageContaining("damaged or cut short");
        }
    }

    private static void append(String text, ByteArrayOutputStream joined) throws IOException {
        try (OutputStream out = new GZIPOutputStream(joined)) {
            out.write(text.getBytes(StandardCharsets.UTF_8));
        }
    }
}

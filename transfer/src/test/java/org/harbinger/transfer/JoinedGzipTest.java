package org.harbinger.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.GZIPOutputStream;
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

    private static void append(String text, ByteArrayOutputStream joined) throws IOException {
        try (OutputStream out = new GZIPOutputStream(joined)) {
            out.write(text.getBytes(StandardCharsets.UTF_8));
        }
    }
}

package org.harbinger.cli;

import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.harbinger.index.map.RecoveryMark;
import org.harbinger.runtime.PrivateFiles;

/** A server's {@link RecoveryMark}, beside its credentials. */
record RecoveryMarkFile(Path credentials, String server) implements RecoveryMark {
    private static final Pattern MARK = Pattern.compile("Cluster: ([0-9a-f]{1,16})\nEpoch: ([0-9]{1,18})\n");

    @Override
    public Recovered read() {
        try {
            Matcher mark = MARK.matcher(Files.readString(file()));
            return mark.find()
                    ? new Recovered(Long.parseUnsignedLong(mark.group(1), 16), Long.parseLong(mark.group(2)))
                    : Recovered.NEVER;
        } catch (IOException missingOrUnreadable) {
            return Recovered.NEVER;
        }
    }

    @Override
    public void write(Recovered last) throws IOException {
        PrivateFiles.write(
                file(),
                "The last forced recovery that " + server + " was part of. Keep it when a data folder is put back.\n"
                        + "Cluster: " + Long.toHexString(last.clusterId()) + "\nEpoch: " + last.epoch() + "\n");
    }

    private Path file() {
        return credentials.resolve("recovered-" + URLEncoder.encode(server, StandardCharsets.UTF_8));
    }
}

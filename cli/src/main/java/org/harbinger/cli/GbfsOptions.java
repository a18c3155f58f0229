package org.harbinger.cli;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import org.harbinger.gateway.Header;
import org.harbinger.gateway.TlsFiles;
import org.harbinger.gateway.gbfs.FeedClient;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code gateway --gbfs}. */
@SuppressWarnings("NullAway.Init") // Set by picocli.
final class GbfsOptions {
    @Option(
            names = "--gbfs",
            required = true,
            paramLabel = "URL",
            description =
                    "The feed's gbfs.json. HARBINGER_GBFS_HEADERS holds any headers that it needs, one on each line.")
    URI url;

    @Option(
            names = "--kind",
            paramLabel = "KIND",
            defaultValue = "bike-dock",
            description = "What the bikes of new stations are registered as.")
    String kind;

    @Option(
            names = "--counts",
            paramLabel = "LIST",
            defaultValue = "bikes",
            description = "Some of bikes, docks and ebikes. Each station gets a sensor for each.")
    String counts;

    @Option(
            names = "--ttl-s",
            paramLabel = "N",
            description = "Fetch the counts this often, whatever the feed's ttl says.")
    @Nullable
    Integer ttlSeconds;

    FeedClient client(@Nullable Path trusted) throws IOException {
        return new FeedClient(
                url,
                Header.parseLines(Objects.toString(System.getenv("HARBINGER_GBFS_HEADERS"), "")),
                TlsFiles.trusting(trusted));
    }

    @Nullable
    Duration ttl() {
        BadUsage.unless(ttlSeconds == null || ttlSeconds >= 1, "--ttl-s", "must be at least 1");
        return ttlSeconds == null ? null : Duration.ofSeconds(ttlSeconds);
    }
}

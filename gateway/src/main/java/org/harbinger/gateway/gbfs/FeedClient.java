package org.harbinger.gateway.gbfs;

import io.netty.handler.codec.DateFormatter;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.zip.GZIPInputStream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLHandshakeException;
import org.harbinger.api.Release;
import org.harbinger.gateway.Header;
import org.harbinger.gateway.TlsFiles;

/** Fetches the files of one feed over HTTP. */
public final class FeedClient {
    private static final int MOST_BYTES = 64 << 20;

    private static final int TIMEOUT_SECONDS = 30;
    private static final int LONGEST_RETRY_AFTER_SECONDS = 3_600;

    private final URI start;
    private final List<Header> headers;
    private final HttpClient http;

    /** {@code headers} may hold secrets, so they go only to the server of {@code start}. */
    public FeedClient(URI start, List<Header> headers, TlsFiles tls) throws IOException {
        if (!isWeb(start) || start.getRawUserInfo() != null) {
            throw new IllegalArgumentException("--gbfs must be like https://example.org/gbfs.json");
        }
        this.start = start;
        this.headers = headers;
        try {
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, tls.trustManagers().getTrustManagers(), null);
            // Some small servers hang up when they are offered HTTP/2.
            http = HttpClient.newBuilder()
                    .version(HttpClient.Version.HTTP_1_1)
                    .sslContext(context)
                    .build();
        } catch (GeneralSecurityException impossible) {
            throw new IllegalStateException("every JVM has TLS", impossible);
        }
    }

    URI start() {
        return start;
    }

    /** It follows redirects itself, since the library would take the headers along to any server. */
    FeedFile fetch(URI url) throws FeedException, InterruptedException {
        URI target = url;
        for (int redirects = 0; redirects <= 5; redirects++) {
            HttpResponse<byte[]> response = get(target);
            Optional<String> location = response.headers().firstValue("Location");
            if (response.statusCode() / 100 != 3 || location.isEmpty()) {
                return FeedFile.parse(target, bodyOf(response));
            }
            try {
                target = target.resolve(location.get());
            } catch (IllegalArgumentException _) {
                throw new FeedException(target, "redirects to something that is no URL");
            }
        }
        throw new FeedException(url, "redirects more than five times");
    }

    private HttpResponse<byte[]> get(URI url) throws FeedException, InterruptedException {
        if (!isWeb(url)) {
            throw new FeedException(url, "is not an http:// or https:// URL");
        }
        HttpRequest.Builder request = HttpRequest.newBuilder(url)
                .header("Accept", "application/json, */*;q=0.5")
                .header("Accept-Encoding", "gzip")
                .header("User-Agent", Release.USER_AGENT);
        if (url.resolve("/").equals(start.resolve("/"))) {
            headers.forEach(header -> request.setHeader(header.name(), header.value()));
        }
        var response = http.sendAsync(request.build(), BodyHandlers.limiting(BodyHandlers.ofByteArray(), MOST_BYTES));
        try {
            // A request's own timeout would not cover the body.
            return response.get(TIMEOUT_SECONDS, TimeUnit.SECONDS);
        } catch (TimeoutException _) {
            throw new FeedException(url, "took over " + TIMEOUT_SECONDS + " s", Duration.ZERO);
        } catch (ExecutionException failure) {
            throw switch (Objects.requireNonNull(failure.getCause())) {
                case SSLHandshakeException e ->
                    new FeedException(
                            url,
                            "fails TLS; if its authority is a private one, name it with --source-trust. "
                                    + e.getMessage());
                case ConnectException _ -> new FeedException(url, "cannot be reached", Duration.ZERO);
                case Throwable other ->
                    new FeedException(url, "cannot be fetched: " + other.getMessage(), Duration.ZERO);
            };
        } finally {
            response.cancel(true);
        }
    }

    private static byte[] bodyOf(HttpResponse<byte[]> response) throws FeedException {
        URI url = response.uri();
        int status = response.statusCode();
        if (status != 200) {
            throw new FeedException(
                    url,
                    "answers with the HTTP status " + status,
                    status == 429 || status >= 500 ? retryAfter(response) : null);
        }
        byte[] body = response.body();
        if (response.headers().firstValue("Content-Encoding").orElse("").equalsIgnoreCase("gzip")) {
            try (InputStream unpacked = new GZIPInputStream(new ByteArrayInputStream(body))) {
                body = unpacked.readNBytes(MOST_BYTES + 1);
            } catch (IOException _) {
                throw new FeedException(url, "is damaged gzip");
            }
        }
        if (body.length > MOST_BYTES) {
            throw new FeedException(url, "has over " + (MOST_BYTES >> 20) + " MiB");
        }
        return body;
    }

    /** A date counts from the reply's own, since the two clocks may differ. */
    private static Duration retryAfter(HttpResponse<?> response) {
        String given = response.headers().firstValue("Retry-After").orElse("");
        Instant sent = response.headers()
                .firstValue("Date")
                .flatMap(FeedClient::httpDate)
                .orElseGet(Instant::now);
        long seconds = given.matches("\\d{1,18}")
                ? Long.parseLong(given)
                : Duration.between(sent, httpDate(given).orElse(sent)).toSeconds();
        return Duration.ofSeconds(Math.clamp(seconds, 0, LONGEST_RETRY_AFTER_SECONDS));
    }

    private static Optional<Instant> httpDate(String text) {
        return Optional.ofNullable(DateFormatter.parseHttpDate(text)).map(Date::toInstant);
    }

    private static boolean isWeb(URI url) {
        return url.getHost() != null && List.of("http", "https").contains(String.valueOf(url.getScheme()));
    }
}

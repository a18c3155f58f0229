package org.harbinger.gateway.gbfs;

import io.netty.handler.codec.DateFormatter;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.UnknownHostException;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.zip.GZIPInputStream;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.SSLSocketFactory;
import org.harbinger.api.Release;
import org.harbinger.api.StationCounts;
import org.harbinger.gateway.Authority;
import org.harbinger.gateway.Header;
import org.harbinger.gateway.TlsFiles;

/** Fetches the files of one feed over HTTP. The JDK's newer client cannot ask a host with an underscore in its name. */
public final class FeedClient {
    private static final int MOST_BYTES = 64 << 20;

    private static final int TIMEOUT_SECONDS = 30;
    private static final int LONGEST_RETRY_AFTER_SECONDS = 3_600;

    static {
        // Or the library would silently drop a header such as Origin. Header refuses those that would do harm.
        System.setProperty("sun.net.http.allowRestrictedHeaders", "true");
    }

    private record Response(int status, Map<String, List<String>> headers, byte[] body) {
        String header(String name) {
            return headers.getOrDefault(name, List.of("")).getFirst();
        }
    }

    private final URI start;
    private final Authority home;
    private final List<Header> headers;
    private final SSLSocketFactory secureSockets;

    /** {@code headers} may hold secrets, so they go only to the server of {@code start}. */
    public FeedClient(URI start, List<Header> headers, TlsFiles tls) throws IOException {
        if (!isWeb(start) || start.getRawAuthority().contains("@")) {
            throw new IllegalArgumentException("--gbfs must be like https://example.org/gbfs.json");
        }
        this.start = start;
        this.home = new Authority(start);
        this.headers = headers;
        try {
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, tls.trustManagers().getTrustManagers(), null);
            secureSockets = context.getSocketFactory();
        } catch (GeneralSecurityException impossible) {
            throw new IllegalStateException("every JVM has TLS", impossible);
        }
    }

    URI start() {
        return start;
    }

    /** It follows redirects itself, since the library would take the headers along to any server. */
    FeedFile fetch(URI url, StationCounts counts) throws FeedException, InterruptedException {
        URI target = url;
        for (int redirects = 0; redirects <= 5; redirects++) {
            Response response = get(target);
            String location = response.header("Location");
            if (response.status / 100 != 3 || location.isEmpty()) {
                return FeedFile.parse(target, bodyOf(target, response), counts);
            }
            try {
                target = target.resolve(location);
            } catch (IllegalArgumentException _) {
                throw new FeedException(target, "redirects to something that is no URL");
            }
        }
        throw new FeedException(url, "redirects more than five times");
    }

    private Response get(URI url) throws FeedException, InterruptedException {
        boolean isHome = home.maySendSecretsTo(authorityOf(url));
        FutureTask<Response> response = new FutureTask<>(() -> exchange(url, isHome ? headers : List.of()));
        // The library's timeouts are for each read. A virtual thread's socket closes when the thread is interrupted.
        Thread.startVirtualThread(response);
        try {
            return response.get(TIMEOUT_SECONDS, TimeUnit.SECONDS);
        } catch (TimeoutException _) {
            throw new FeedException(url, "took over " + TIMEOUT_SECONDS + " s", Duration.ZERO);
        } catch (ExecutionException failure) {
            throw switch (Objects.requireNonNull(failure.getCause())) {
                case SSLHandshakeException e
                when e.getCause() instanceof CertificateException ->
                    new FeedException(
                            url,
                            "fails TLS; if its authority is a private one, name it with --source-trust. "
                                    + e.getMessage());
                case ConnectException _, UnknownHostException _ ->
                    new FeedException(url, "cannot be reached", Duration.ZERO);
                case Throwable other ->
                    new FeedException(url, "cannot be fetched: " + other.getMessage(), Duration.ZERO);
            };
        } finally {
            response.cancel(true);
        }
    }

    private Response exchange(URI url, List<Header> more) throws IOException {
        HttpURLConnection http =
                (HttpURLConnection) URI.create(url.toASCIIString()).toURL().openConnection();
        try {
            if (http instanceof HttpsURLConnection https) {
                https.setSSLSocketFactory(secureSockets);
            }
            http.setInstanceFollowRedirects(false);
            http.setRequestProperty("Accept", "application/json, */*;q=0.5");
            http.setRequestProperty("Accept-Encoding", "gzip");
            http.setRequestProperty("User-Agent", Release.USER_AGENT);
            more.forEach(header -> http.setRequestProperty(header.name(), header.value()));
            int status = http.getResponseCode();
            if (status < 0) {
                throw new IOException("its answer is not HTTP");
            }
            Map<String, List<String>> fields = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
            http.getHeaderFields().forEach((name, values) -> fields.put(Objects.toString(name, ""), values));
            if (status != HttpURLConnection.HTTP_OK) {
                return new Response(status, fields, new byte[0]);
            }
            byte[] body = http.getInputStream().readNBytes(MOST_BYTES + 1);
            if (body.length <= MOST_BYTES && body.length < http.getContentLengthLong()) {
                throw new IOException("the download broke off");
            }
            return new Response(status, fields, body);
        } finally {
            http.disconnect();
        }
    }

    private static byte[] bodyOf(URI url, Response response) throws FeedException {
        int status = response.status;
        if (status != HttpURLConnection.HTTP_OK) {
            throw new FeedException(
                    url,
                    "answers with the HTTP status " + status,
                    status == 408 || status == 429 || status >= 500 ? retryAfter(response) : null);
        }
        byte[] body = response.body;
        if (body.length <= MOST_BYTES && response.header("Content-Encoding").equalsIgnoreCase("gzip")) {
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
    private static Duration retryAfter(Response response) {
        String given = response.header("Retry-After");
        Instant sent = httpDate(response.header("Date")).orElseGet(Instant::now);
        long seconds = given.matches("\\d{1,18}")
                ? Long.parseLong(given)
                : Duration.between(sent, httpDate(given).orElse(sent)).toSeconds();
        return Duration.ofSeconds(Math.clamp(seconds, 0, LONGEST_RETRY_AFTER_SECONDS));
    }

    private static Optional<Instant> httpDate(String text) {
        return Optional.ofNullable(DateFormatter.parseHttpDate(text)).map(Date::toInstant);
    }

    private static Authority authorityOf(URI url) throws FeedException {
        if (!isWeb(url)) {
            throw new FeedException(url, "is not an http:// or https:// URL");
        }
        try {
            return new Authority(url);
        } catch (IllegalArgumentException why) {
            throw new FeedException(url, "cannot be fetched: its " + why.getMessage());
        }
    }

    private static boolean isWeb(URI url) {
        return url.getRawAuthority() != null && String.valueOf(url.getScheme()).matches("(?i)https?");
    }
}

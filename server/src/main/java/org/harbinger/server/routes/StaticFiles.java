package org.harbinger.server.routes;

import io.netty.handler.codec.http.HttpHeaderNames;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.harbinger.api.Refusal;
import org.harbinger.server.http.Reply;
import org.harbinger.server.http.Request;
import org.harbinger.server.http.Route;
import org.harbinger.server.http.SharedBody;

/** Serves {@code web/} from the class path at {@code /}, and bundled WebJars at {@code /webjars/NAME/VERSION/}. */
public final class StaticFiles {
    /** No segment starts with a dot, so no path leaves its folder. */
    private static final Pattern FILE = Pattern.compile("(?:[\\w-][\\w.-]*+/){0,8}[\\w-][\\w.-]*\\.(\\w+)");

    private static final Map<String, String> MEDIA_TYPES = Map.of(
            "html", "text/html; charset=utf-8",
            "css", "text/css; charset=utf-8",
            "js", "text/javascript; charset=utf-8",
            "mjs", "text/javascript; charset=utf-8",
            "json", "application/json",
            "yaml", "application/yaml",
            "svg", "image/svg+xml",
            "png", "image/png");

    /** Pages run only scripts from this server. Images may come from a tile server. A demo has several local ports. */
    private static final String POLICY = "default-src 'self'; img-src 'self' data: https:;"
            + " connect-src 'self' http://127.0.0.1:*;"
            + " style-src 'self' 'unsafe-inline'; frame-ancestors 'none'; base-uri 'none'";

    /** Only files that exist are kept, so the class path bounds it. */
    private static final Map<String, SharedBody> CACHE = new ConcurrentHashMap<>();

    private StaticFiles() {}

    public static Route route() {
        return Route.of("GET /*", Route.Access.ANYONE, StaticFiles::serve);
    }

    private static Reply serve(Request request) {
        String path = request.pathValue().isEmpty() ? "index.html" : request.pathValue();
        Matcher file = FILE.matcher(path);
        String mediaType = file.matches() ? MEDIA_TYPES.get(file.group(1)) : null;
        if (mediaType == null) {
            throw notFound();
        }
        return CACHE.computeIfAbsent(path, StaticFiles::read)
                .lasting(request, mediaType)
                .with(HttpHeaderNames.CACHE_CONTROL, path.startsWith("webjars/") ? "max-age=86400" : "no-cache")
                .with(HttpHeaderNames.VARY, HttpHeaderNames.ACCEPT_ENCODING)
                .with(HttpHeaderNames.CONTENT_SECURITY_POLICY, POLICY);
    }

    private static SharedBody read(String path) {
        String folder = path.startsWith("webjars/") ? "/META-INF/resources/" : "/web/";
        try (InputStream in = StaticFiles.class.getResourceAsStream(folder + path)) {
            if (in == null) {
                throw notFound();
            }
            return new SharedBody(in.readAllBytes());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Refusal notFound() {
        return new Refusal(Refusal.Code.NOT_FOUND, "there is no such file");
    }
}

package org.harbinger.wire;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Arrays;
import org.harbinger.api.Refusal;
import org.jspecify.annotations.Nullable;

/** An error as RFC 9457 spells it. {@code parameter} names the parameter or field at fault, if one is. */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record Problem(
        String type,
        String title,
        int status,
        String detail,
        @Nullable String parameter) {
    public static final String MEDIA_TYPE = "application/problem+json";

    /** The type of a problem. Only a 429 has more to say than its status. */
    public static String typeOf(int status, @Nullable String parameter) {
        if (status != 429) {
            return "about:blank";
        }
        return parameter == null ? "urn:harbinger:overloaded" : "urn:harbinger:over-quota";
    }

    public static int statusOf(Refusal.Code code) {
        return switch (code) {
            case INVALID -> 400;
            case UNAUTHORIZED -> 401;
            case NOT_FOUND -> 404;
            case CONFLICT -> 409;
            case EXPIRED -> 410;
            case PRECONDITION_FAILED -> 412;
            case TOO_LARGE -> 413;
            case OVER_QUOTA -> 429;
            case UNAVAILABLE -> 503;
        };
    }

    /** The refusal that an error response stands for, even one that a proxy wrote. */
    public static Refusal refusalOf(int status, byte[] body, int length) {
        Refusal.Code code = Arrays.stream(Refusal.Code.values())
                .filter(candidate -> statusOf(candidate) == status)
                .findFirst()
                .orElse(status >= 500 ? Refusal.Code.UNAVAILABLE : Refusal.Code.INVALID);
        try {
            Fields fields = Fields.parse(body, 0, length);
            return new Refusal(code, fields.has("parameter") ? fields.text("parameter") : null, fields.text("detail"));
        } catch (Refusal notAProblem) {
            return new Refusal(code, "the server answered with HTTP status " + status);
        }
    }
}

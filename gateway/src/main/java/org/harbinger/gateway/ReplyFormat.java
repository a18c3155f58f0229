package org.harbinger.gateway;

import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonPointer;

/**
 * What the operator has declared about a device's replies. A path that is null leaves its job to the standard members,
 * which {@link Payloads} lists.
 *
 * @param inServiceValue what the member at {@code inServicePath} holds while the device works; empty if it is a boolean
 * @param measuresOnRequest whether the device takes a new reading for each request
 */
public record ReplyFormat(
        @Nullable JsonPointer valuePath,
        @Nullable JsonPointer timePath,
        @Nullable JsonPointer inServicePath,
        String inServiceValue,
        boolean measuresOnRequest,
        ValueMap valueMap) {
    public static final ReplyFormat UNDECLARED = new ReplyFormat(null, null, null, "", false, ValueMap.NONE);
    public static final ReplyFormat ON_REQUEST = new ReplyFormat(null, null, null, "", true, ValueMap.NONE);

    public ReplyFormat {
        if (inServicePath == null && !inServiceValue.isEmpty()) {
            throw new IllegalArgumentException("in_service_value needs an in_service_path");
        }
    }

    /**
     * Takes each path as a JSON Pointer (RFC 6901), or empty for none.
     *
     * @throws IllegalArgumentException with a message for the operator
     */
    public static ReplyFormat parse(
            String valuePath, String timePath, String inServicePath, String inServiceValue, boolean measuresOnRequest) {
        return new ReplyFormat(
                pointer("value_path", valuePath),
                pointer("time_path", timePath),
                pointer("in_service_path", inServicePath),
                inServiceValue,
                measuresOnRequest,
                ValueMap.NONE);
    }

    public ReplyFormat with(ValueMap map) {
        return new ReplyFormat(valuePath, timePath, inServicePath, inServiceValue, measuresOnRequest, map);
    }

    private static @Nullable JsonPointer pointer(String column, String text) {
        if (text.isEmpty()) {
            return null;
        }
        if (!text.startsWith("/")) {
            throw new IllegalArgumentException(column + " must be a JSON Pointer, such as /data/0/level");
        }
        return JsonPointer.compile(text);
    }
}

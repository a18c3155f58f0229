package org.harbinger.api;

import org.jspecify.annotations.Nullable;

/** A request that was turned down, with a message meant for whoever made it. */
public final class Refusal extends RuntimeException {
    private static final long serialVersionUID = 1;

    /** Why a request is turned down. Only {@link #UNAVAILABLE} leaves it unknown whether a write took effect. */
    public enum Code {
        INVALID,
        UNAUTHORIZED,
        NOT_FOUND,
        CONFLICT,
        EXPIRED,
        TOO_LARGE,
        OVER_QUOTA,
        UNAVAILABLE,
        /** The write asked for a state that its sensor, or other thing, is not in. */
        PRECONDITION_FAILED
    }

    private final Code code;
    private final @Nullable String parameter;

    public Refusal(Code code, String message) {
        this(code, null, message);
    }

    public Refusal(Code code, @Nullable String parameter, String message) {
        super(message, null, false, false);
        this.code = code;
        this.parameter = parameter;
    }

    /** Refuses a parameter or field. The message is its name followed by {@code problem}. */
    public static Refusal invalid(String parameter, String problem) {
        return new Refusal(Code.INVALID, parameter, parameter + " " + problem);
    }

    /** The server has no room just now. Unlike a spent quota, which has the same code, it blames no parameter. */
    public static Refusal overloaded() {
        return new Refusal(Code.OVER_QUOTA, "this server is overloaded; try another, or again in a second");
    }

    /** Throws {@link #invalid} unless {@code valid}. */
    public static void require(boolean valid, String parameter, String problem) {
        if (!valid) {
            throw invalid(parameter, problem);
        }
    }

    /** What to say in place of this refusal if an earlier try of the same write may have been saved. */
    public Refusal inDoubt() {
        return code == Code.UNAVAILABLE
                ? this
                : new Refusal(
                        Code.UNAVAILABLE,
                        parameter,
                        "this write may have been saved, in whole or in part, before it was refused: " + getMessage());
    }

    public Code code() {
        return code;
    }

    public @Nullable String parameter() {
        return parameter;
    }
}

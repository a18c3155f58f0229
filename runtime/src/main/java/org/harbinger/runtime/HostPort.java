package org.harbinger.runtime;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** An address such as {@code 10.0.0.7:7400}, {@code index-1:7400} or {@code [::1]:7400}. */
public record HostPort(String host, int port) {
    private static final Pattern FORM = Pattern.compile("(\\[[0-9A-Za-z:.%]+]|[\\w.-]+):([0-9]{1,5})");
    private static final Pattern NUMBERS_OR_LOCALHOST =
            Pattern.compile("\\[.*|[0-9.]+|.*(localhost|loopback).*", Pattern.CASE_INSENSITIVE);
    private static final int MAX_PORT = 65_535;

    /** Kubernetes's name servers keep an answer for 30 s, and so may each cache on the way. */
    private static final Duration LONGEST_WAIT = Duration.ofSeconds(90);

    /** Throws {@link IllegalArgumentException} if {@code text} is not an address. */
    public static HostPort parse(String text) {
        Matcher matcher = FORM.matcher(text);
        if (!matcher.matches() || Integer.parseInt(matcher.group(2)) > MAX_PORT) {
            throw new IllegalArgumentException("'" + text + "' is not an address like 127.0.0.1:7400");
        }
        return new HostPort(matcher.group(1), Integer.parseInt(matcher.group(2)));
    }

    /** Looks the host up, which may block. The result is unresolved if the name is unknown. */
    public InetSocketAddress resolve() {
        return new InetSocketAddress(host, port);
    }

    /**
     * Where to listen so that others reach this address, given what it resolves to here. Debian, for one, resolves a
     * machine's own name to loopback, which hides the interface that others mean by it.
     */
    public InetSocketAddress toListenOn(InetSocketAddress resolved) {
        boolean hidden = resolved.getAddress().isLoopbackAddress()
                && !NUMBERS_OR_LOCALHOST.matcher(host).matches();
        return hidden ? new InetSocketAddress(port) : resolved;
    }

    /**
     * As {@link #resolve}, but waits up to 90 s until a name stands for an address of this machine. Where a restart brings a new address, as in
     * Kubernetes, name servers give the old one or none for a while. {@code warn} is told once if it has to wait.
     */
    InetSocketAddress resolveOnceOwn(Consumer<String> warn) {
        boolean isNumber = NetUtil.createInetAddressFromIpAddressString(host) != null;
        return isNumber ? resolve() : resolveOnceOwn(Duration.ofSeconds(1), this::resolve, warn);
    }

    InetSocketAddress resolveOnceOwn(Duration pause, Supplier<InetSocketAddress> lookUp, Consumer<String> warn) {
        long endNanos = System.nanoTime() + LONGEST_WAIT.toNanos();
        InetSocketAddress found = lookUp.get();
        if (isOwn(found)) {
            return found;
        }
        String fault = found.isUnresolved()
                ? " is an unknown name"
                : " stands for " + found.getAddress().getHostAddress() + ", which is not an address of this machine";
        warn.accept(host + fault + ". Waiting up to " + LONGEST_WAIT.toSeconds() + " s for that to change.");
        do {
            LockSupport.parkNanos(pause.toNanos());
            found = lookUp.get();
        } while (!isOwn(found)
                && endNanos - System.nanoTime() > 0
                && !Thread.currentThread().isInterrupted());
        return found;
    }

    private static boolean isOwn(InetSocketAddress found) {
        if (found.isUnresolved()) {
            return false;
        }
        try (Socket trial = new Socket()) {
            trial.bind(new InetSocketAddress(found.getAddress(), 0));
            return true;
        } catch (IOException notOwn) {
            return false;
        }
    }

    @Override
    public String toString() {
        return host + ":" + port;
    }
}

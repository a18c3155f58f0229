package org.harbinger.gateway.lwm2m;

import java.net.InetSocketAddress;
import java.util.HexFormat;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.eclipse.californium.scandium.dtls.Connection;
import org.harbinger.gateway.Lwm2mUrl;
import org.jspecify.annotations.Nullable;

/** What the gateway knows of one listed device, for as long as that keeps its key. Nothing here grows with time. Thread-safe. */
final class Peer {
    private static final String BEGAN =
            "the device has begun a handshake under its identity, and has not finished it; check its key";
    private static final String CONNECTED = "the device has finished its handshake, and has not registered";

    private final Lwm2mUrl url;

    /** The same for each of its registrations, so that a late copy of one changes nothing. */
    private final int location = ThreadLocalRandom.current().nextInt();

    private int messageId = ThreadLocalRandom.current().nextInt();
    private @Nullable Connection connection;
    private @Nullable InetSocketAddress address;
    private @Nullable Registration registration;
    private long updatedNanos;
    private boolean hasMissedRead;
    private @Nullable String whyUnregistered;
    private RegistrationDesk.@Nullable Answered lastAnswered;

    Peer(Lwm2mUrl url) {
        this.url = url;
    }

    Lwm2mUrl url() {
        return url;
    }

    String location() {
        return HexFormat.of().toHexDigits(location);
    }

    synchronized int nextMessageId() {
        return ++messageId & 0xffff;
    }

    /** Only once it has been heard. */
    synchronized InetSocketAddress address() {
        return Objects.requireNonNull(address);
    }

    synchronized void heardAt(InetSocketAddress from) {
        address = from;
    }

    /** Anyone can begin one, so this hides no cause that the device has proved. */
    synchronized void beganHandshake() {
        if (whyUnregistered == null) {
            whyUnregistered = BEGAN;
        }
    }

    /** Takes the connection of a finished handshake, and gives the one that is no longer needed. */
    synchronized @Nullable Connection replaceConnection(@Nullable Connection next) {
        Connection old = connection;
        connection = next;
        lastAnswered = null;
        if (whyUnregistered == null || whyUnregistered.equals(BEGAN)) {
            whyUnregistered = CONNECTED;
        }
        return Objects.equals(old, next) ? null : old;
    }

    synchronized void register(Registration next, long nowNanos) {
        registration = next;
        updatedNanos = nowNanos;
        hasMissedRead = false;
        whyUnregistered = "the device's registration has run out, since it sent no update within its lifetime";
    }

    /** False if it was unregistered for that reason already. */
    synchronized boolean unregister(String why) {
        registration = null;
        boolean isNews = !why.equals(whyUnregistered);
        whyUnregistered = why;
        return isNews;
    }

    synchronized Optional<Registration> registration(long nowNanos) {
        return Optional.ofNullable(registration)
                .filter(its -> its.lifetimeSeconds() == Registration.ENDLESS
                        || nowNanos - updatedNanos <= TimeUnit.SECONDS.toNanos(its.lifetimeSeconds()));
    }

    /** Empty if it has never been heard of. */
    synchronized Optional<String> whyUnregistered() {
        return Optional.ofNullable(whyUnregistered);
    }

    /** In queue mode only a registration or an update opens the window. A reply does not lengthen it. */
    synchronized boolean isAsleep(long nowNanos, long awakeNanos) {
        return registration != null
                && registration.isQueued()
                && (hasMissedRead || nowNanos - updatedNanos >= awakeNanos);
    }

    /** A wake-up since the read was sent still counts. */
    synchronized void missedRead(long sentNanos) {
        hasMissedRead |= sentNanos - updatedNanos >= 0;
    }

    synchronized RegistrationDesk.@Nullable Answered lastAnswered() {
        return lastAnswered;
    }

    synchronized void answered(RegistrationDesk.Answered answered) {
        lastAnswered = answered;
    }
}

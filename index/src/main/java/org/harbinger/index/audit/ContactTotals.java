package org.harbinger.index.audit;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.harbinger.api.Purpose;
import org.harbinger.cluster.Rpc;
import org.harbinger.index.audit.wire.ContactCounts;
import org.harbinger.index.calls.Futures;
import org.harbinger.index.calls.Service;
import org.harbinger.runtime.Clock;

/** Gathers every server's count of the contacts that it has made. Thread-safe. */
public final class ContactTotals {
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    /** One server's counts since it started, in the order of {@link Purpose}. */
    public record Total(String server, long upMillis, List<Long> byPurpose) {}

    private final Rpc rpc;

    public ContactTotals(ContactAudit audit, Clock clock, Rpc rpc) {
        this.rpc = rpc;
        long startNanos = clock.monotonicNanos();
        rpc.register(Service.CONTACT_TOTALS.number(), (_, _) -> {
            ContactCounts.Builder counts =
                    ContactCounts.newBuilder().setUpMs((clock.monotonicNanos() - startNanos) / 1_000_000);
            for (Purpose purpose : Purpose.values()) {
                counts.addByPurpose(audit.contacts(purpose));
            }
            return CompletableFuture.completedFuture(counts.build().toByteString());
        });
    }

    /** Leaves out the servers that do not answer within a second. */
    public CompletableFuture<List<Total>> gather() {
        List<CompletableFuture<Optional<Total>>> replies =
                rpc.addresses().keySet().stream().map(this::ask).toList();
        return Futures.each(replies, Function.identity())
                .thenApply(all -> all.stream().flatMap(Optional::stream).toList());
    }

    private CompletableFuture<Optional<Total>> ask(String server) {
        return rpc.call(server, Service.CONTACT_TOTALS.number(), ByteString.EMPTY, TIMEOUT)
                .thenApply(reply -> Futures.parse(ContactCounts.parser(), reply))
                .thenApply(counts -> Optional.of(new Total(server, counts.getUpMs(), counts.getByPurposeList())))
                .exceptionally(_ -> Optional.empty());
    }
}

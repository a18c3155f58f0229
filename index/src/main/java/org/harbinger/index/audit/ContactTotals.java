package org.harbinger.index.audit;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.harbinger.api.Purpose;
import org.harbinger.cluster.Rpc;
import org.harbinger.index.audit.wire.ContactCounts;
import org.harbinger.index.calls.Service;
import org.harbinger.index.metadata.Surveys;
import org.harbinger.runtime.Clock;

/** Gathers every server's count of the contacts that it has made. Thread-safe. */
public final class ContactTotals {
    /** One server's counts since it started, in the order of {@link Purpose}. */
    public record Total(String server, long upMillis, List<Long> byPurpose) {}

    private final Surveys surveys;

    public ContactTotals(ContactAudit audit, Clock clock, Rpc rpc, Surveys surveys) {
        this.surveys = surveys;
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

    /** Leaves out the servers that do not answer in time. */
    public CompletableFuture<List<Total>> gather() {
        return surveys.ofAll(Service.CONTACT_TOTALS, ContactCounts.parser())
                .thenApply(all -> all.entrySet().stream()
                        .map(reply -> new Total(
                                reply.getKey(),
                                reply.getValue().getUpMs(),
                                reply.getValue().getByPurposeList()))
                        .toList());
    }
}

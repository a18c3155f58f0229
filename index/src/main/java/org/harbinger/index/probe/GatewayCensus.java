package org.harbinger.index.probe;

import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.harbinger.api.ClusterGeneration;
import org.harbinger.api.Gateway;
import org.harbinger.index.calls.Futures;
import org.harbinger.protocol.wire.Report;
import org.harbinger.protocol.wire.Request;
import org.harbinger.runtime.Host;

/**
 * Finds out which gateways answer this cluster now. One that does has this cluster's credentials, and has read no sensor for another
 * cluster since it started. It sends no probe, and has connections of its own, which it closes at the end.
 */
public final class GatewayCensus {
    private static final long SENDER = 1;
    private static final long LOOK_NANOS = 50_000_000;
    private static final int LOOKS_BETWEEN_REQUESTS = 20;

    /** It gives up once no further gateway has answered for 4 s, which allows for a slow handshake and a lost frame. */
    private static final int MOST_FRUITLESS_LOOKS = 80;

    /** It takes 12 s at most, which leaves the request that needs it over half of its time. */
    private static final int MOST_LOOKS = 240;

    private final Host host;
    private final List<Gateway> asked;
    private final GatewayPort port;
    private final Set<Gateway> answered = ConcurrentHashMap.newKeySet();

    private GatewayCensus(Host host, ClusterGeneration generation, List<Gateway> asked) {
        this.host = host;
        this.asked = asked;
        this.port = new GatewayPort(host.network(), () -> generation);
    }

    /** Gives the ids of those that did not answer, in the order given. One with no address is not asked, and is not among them. */
    public static CompletableFuture<List<String>> silentAmong(
            Collection<Gateway> gateways, Host host, ClusterGeneration generation) {
        List<Gateway> relays =
                gateways.stream().filter(Gateway::relays).distinct().toList();
        return relays.isEmpty()
                ? CompletableFuture.completedFuture(List.of())
                : new GatewayCensus(host, generation, relays).run();
    }

    private CompletableFuture<List<String>> run() {
        port.listen(SENDER, this::hear);
        return look(0, 0).whenComplete((_, _) -> port.close());
    }

    private CompletableFuture<List<String>> look(int looks, int fruitless) {
        int before = answered.size();
        if (before == asked.size() || fruitless == MOST_FRUITLESS_LOOKS || looks == MOST_LOOKS) {
            return CompletableFuture.completedFuture(asked.stream()
                    .filter(gateway -> !answered.contains(gateway))
                    .map(Gateway::id)
                    .toList());
        }
        if (looks % LOOKS_BETWEEN_REQUESTS == 0) {
            askTheRest();
        }
        return Futures.after(host.loops().getFirst(), LOOK_NANOS)
                .thenComposeAsync(
                        _ -> look(looks + 1, answered.size() > before ? 0 : fruitless + 1), host.background());
    }

    private void askTheRest() {
        for (int i = 0; i < asked.size(); i++) {
            Gateway gateway = asked.get(i);
            if (!answered.contains(gateway)) {
                Request.Builder request =
                        Request.newBuilder().setSender(SENDER).setNonce(i).setGateway(gateway.id());
                port.send(gateway.address(), request.build());
            }
        }
    }

    /** The nonce shows whose address was asked, since another gateway may be listening there. */
    private void hear(Report report) {
        long nonce = report.getNonce();
        if (nonce >= 0 && nonce < asked.size() && asked.get((int) nonce).id().equals(report.getGateway())) {
            answered.add(asked.get((int) nonce));
        }
    }
}

package org.harbinger.lab.plain;

import io.netty.channel.EventLoopGroup;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.harbinger.api.Refusal;
import org.harbinger.lab.load.Lane;

/** The threads that send a load's plain searches. Each has its own connections to every server. */
public final class PlainLanes implements AutoCloseable {
    /** The start of their names. */
    public static final String THREADS = "lane";

    /** To each server, over all lanes. */
    public static final int MOST_CONNECTIONS = 4096;

    final List<URI> servers;
    final Sending sending;
    final Routing routing;
    final Tally tally;
    final Function<String, CompletableFuture<String>> keys;
    private final EventLoopGroup loops;
    private final List<Lane> lanes;

    /**
     * @param keys gives a named app's key
     * @param onBug hears of an exception that a lane's task has thrown
     */
    public PlainLanes(
            List<String> urls,
            Sending sending,
            Tally tally,
            Function<String, CompletableFuture<String>> keys,
            Consumer<Throwable> onBug) {
        Refusal.require(
                urls.stream().allMatch(url -> url.startsWith("http://")),
                "--url",
                "must begin with http:// for a plain client; use --client java for https");
        this.servers = urls.stream().map(URI::create).toList();
        this.sending = sending;
        this.routing = new Routing(servers, sending.client() == Sending.Client.PLAIN_ROUTED);
        this.tally = tally;
        this.keys = keys;
        loops = Polling.newLoops(THREADS, sending.threads());
        lanes = Stream.generate(loops::next)
                .limit(sending.threads())
                .<Lane>map(loop -> new PlainLane(this, loop, onBug))
                .toList();
    }

    public List<Lane> lanes() {
        return lanes;
    }

    @Override
    public void close() {
        loops.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }
}

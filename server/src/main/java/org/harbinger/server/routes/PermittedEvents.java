package org.harbinger.server.routes;

import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.harbinger.api.Refusal;
import org.harbinger.api.WatchEvent;

/**
 * Passes a watch's events on until its permit fails, and then its end. A revocation gets a 503 until it is saved, so such an end waits
 * a moment. The stream judges the permit again, and can then say that the key has ended. Confined to the watch's loop.
 */
final class PermittedEvents implements Consumer<WatchEvent> {
    private final WatchRoute.Permit permit;
    private final Consumer<WatchEvent> stream;
    private final Executor afterSaving;
    private boolean ended;

    PermittedEvents(WatchRoute.Permit permit, Consumer<WatchEvent> stream, Executor afterSaving) {
        this.permit = permit;
        this.stream = stream;
        this.afterSaving = afterSaving;
    }

    @Override
    public void accept(WatchEvent event) {
        if (ended) {
            return;
        }
        try {
            permit.requireValid();
        } catch (Refusal refusal) {
            ended = true;
            Executor when = refusal.code() == Refusal.Code.UNAVAILABLE ? afterSaving : Runnable::run;
            when.execute(() -> stream.accept(new WatchEvent.End(refusal)));
            return;
        }
        stream.accept(event);
    }
}

package org.harbinger.lab.report;

import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.util.Arrays;

/** The most events that any one gateway has had in five seconds. Each gateway's come in order of time. */
final class GatewayLoad {
    private static final int WINDOW_SECONDS = 5;

    private final LongArrayFIFOQueue[] windows;
    private int fullest;

    GatewayLoad(int gateways) {
        windows = new LongArrayFIFOQueue[gateways];
        Arrays.setAll(windows, _ -> new LongArrayFIFOQueue());
    }

    void add(int gateway, long millis) {
        LongArrayFIFOQueue window = windows[gateway];
        window.enqueue(millis);
        while (window.firstLong() <= millis - WINDOW_SECONDS * 1000) {
            window.dequeueLong();
        }
        fullest = Math.max(fullest, window.size());
    }

    double peakPerSecond() {
        return (double) fullest / WINDOW_SECONDS;
    }
}

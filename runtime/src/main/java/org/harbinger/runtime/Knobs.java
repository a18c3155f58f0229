package org.harbinger.runtime;

/** For timing only: switches changes on and off in windows of 3 s by the wall clock. */
public final class Knobs {
    public static final int NO_PREFETCH = 1, NOT_TOLD = 2, NOT_LASTING = 3, BEAT_80 = 4, HOLD_CLOSES = 5, BEAT_60 = 6, NO_COLD_ROWS = 7, OWN_CORK = 8, LONG_CORK = 9;
    private static volatile int current = Integer.getInteger("knob", 0);

    static {
        if (System.getProperty("knobs") != null) {
            String knobs = System.getProperty("knobs");
            Thread thread = new Thread(() -> {
                while (true) {
                    long now = System.currentTimeMillis();
                    current = knobs.charAt((int) (now / 3000 % knobs.length())) - '0';
                    try {
                        Thread.sleep(3000 - now % 3000);
                    } catch (InterruptedException e) {
                        return;
                    }
                }
            });
            thread.setDaemon(true);
            thread.start();
        }
    }

    private Knobs() {}

    public static boolean is(int knob) {
        return current == knob;
    }

    public static long beatMillis() {
        return current == BEAT_80 ? 80 : current == BEAT_60 ? 60 : 40;
    }
}

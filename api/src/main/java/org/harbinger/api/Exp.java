package org.harbinger.api;

/** Throwaway. */
public final class Exp {
    private static volatile int off;

    private Exp() {}

    static {
        Thread t = new Thread(() -> {
            while (true) {
                try {
                    Thread.sleep(200);
                    off = Integer.parseInt(java.nio.file.Files.readString(java.nio.file.Path.of("/var/tmp/exp")).trim());
                } catch (Exception e) {
                    continue;
                }
            }
        });
        t.setDaemon(true);
        t.start();
    }

    public static boolean off(int bit) {
        return (off & bit) != 0;
    }
}

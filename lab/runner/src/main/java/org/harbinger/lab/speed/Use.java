package org.harbinger.lab.speed;

import java.util.Map;

/**
 * What a process and its descendants used over some time, in cores.
 *
 * @param kernelCores the part of {@code cores} that was spent in the kernel
 * @param threads by their names, less their numbers
 */
public record Use(double cores, double kernelCores, Map<String, Pool> threads) {
    /**
     * Threads of one name.
     *
     * @param queuedCores the time for which they were ready to run, and waited for a core
     * @param busiest the cores of the one that ran most
     */
    public record Pool(double cores, double queuedCores, double busiest) {
        Pool plus(Pool other) {
            return new Pool(cores + other.cores, queuedCores + other.queuedCores, Math.max(busiest, other.busiest));
        }
    }

    /** Linux keeps only the first 15 characters of a thread's name. */
    static boolean isCompiler(String pool) {
        return pool.endsWith(" CompilerThre");
    }

    /** Of a JVM's two compilers. */
    public double compilerCores() {
        return threads.entrySet().stream()
                .filter(pool -> isCompiler(pool.getKey()))
                .mapToDouble(pool -> pool.getValue().cores())
                .sum();
    }
}

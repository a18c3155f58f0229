package org.harbinger.sim;

/** The end of a simulated process by its own decision or bug. Thrown to unwind the task that it happened in. */
public final class Halt extends Error {
    private static final long serialVersionUID = 1;

    private final transient Machine machine;

    Halt(Machine machine, String why, Throwable cause) {
        super(machine + " halted: " + why + " (" + machine.simulation() + ")", cause);
        this.machine = machine;
    }

    public Machine machine() {
        return machine;
    }
}

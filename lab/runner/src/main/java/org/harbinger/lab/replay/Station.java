package org.harbinger.lab.replay;

import org.harbinger.sim.Machine;

/** A simulated machine and the program that belongs on it: a server or a gateway. */
public interface Station {
    Machine machine();

    /** Boots the machine and starts its program, unless it is up. */
    void start();

    /** Kills the program, if it is up. */
    void crash();

    /** Freezes the program after its last check and before its next send. */
    void pauseAtNextSend();

    /** Ends any kind of pause. */
    void resume();
}

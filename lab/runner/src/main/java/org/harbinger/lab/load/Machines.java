package org.harbinger.lab.load;

import java.util.List;
import org.harbinger.field.scenario.Event.Action;
import org.harbinger.field.scenario.Event.Fault;

/** The machines under a cluster, and the ways to harm them. Calls come on the driver's loop, and must not block. */
public interface Machines {
    /** The index servers, by the names that the cluster's status uses. */
    List<String> servers();

    /** Copies every server's disk as it is now, for the {@code old-disk} fault given. */
    void copyDisks(Fault fault);

    /** Begins a fault. {@code wipe} and {@code old-disk} kill the server and change its disk. */
    void harmServer(Fault fault, String server);

    /** Ends a fault: restarts, resumes or reconnects the server, or puts its clock right. */
    void healServer(Fault fault, String server);

    /** Begins a fault, which is {@code kill}, {@code pause} or {@code cut-off}. */
    void harmGateway(Action action, int gateway);

    void healGateway(Action action, int gateway);
}

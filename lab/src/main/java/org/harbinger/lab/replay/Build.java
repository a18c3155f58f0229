package org.harbinger.lab.replay;

import org.harbinger.index.IndexNode;
import org.harbinger.index.NodeConfig;
import org.harbinger.runtime.Host;

/** The program that a simulated server runs. */
@FunctionalInterface
public interface Build {
    Build PRODUCTION = IndexNode::start;

    IndexNode start(Host host, NodeConfig config);
}

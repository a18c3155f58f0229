package org.harbinger.runtime;

/** What a process's certificate allows it to be. */
public enum Role {
    SERVER,
    GATEWAY
}

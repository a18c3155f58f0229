package org.harbinger.lab.burn;

import org.harbinger.sim.SimDisk;

/** The ways in which a disk stops taking writes, and keeps what it has. */
enum DiskFault {
    FULL,
    FAILING,
    HUNG,
    NO_ROOM_FOR_SNAPSHOTS;

    void set(SimDisk disk, boolean inForce) {
        switch (this) {
            case FULL -> disk.setFull(inForce);
            case FAILING -> disk.setFailingSyncs(inForce);
            case HUNG -> disk.setHung(inForce);
            case NO_ROOM_FOR_SNAPSHOTS -> {
                if (inForce) {
                    disk.setFullFor("snapshot-");
                } else {
                    disk.setFull(false);
                }
            }
        }
    }
}

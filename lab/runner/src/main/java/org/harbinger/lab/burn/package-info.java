/** Small replays in which the seed also picks the faults, run by the thousand. */
package org.harbinger.lab.burn;

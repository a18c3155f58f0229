/** The commands of the lab: the demo, the stand-in city, load, replays and checks. */
package org.harbinger.lab.cli;

/** Replays a storm, a herd or the loss of a server, and judges the targets that each has beyond the gates. */
package org.harbinger.lab.stress;

/** Draws the lab's line plots as SVG. */
package org.harbinger.lab.plot;

/** Tunes each baseline to the quality gate, and sets the product beside them in a table and a plot. */
package org.harbinger.lab.compare;

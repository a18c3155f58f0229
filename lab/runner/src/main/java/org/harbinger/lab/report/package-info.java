/** Draws the checks, the score and the costs of a run together, as report.json and a summary. */
package org.harbinger.lab.report;

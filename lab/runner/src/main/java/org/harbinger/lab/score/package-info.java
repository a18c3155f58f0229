/** How good the answers were, judged against the field's true values. */
package org.harbinger.lab.score;

/** Load, promise checks, scores, baselines and replays. */
package org.harbinger.lab;

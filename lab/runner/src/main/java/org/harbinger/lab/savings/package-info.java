/** Replays a user's own history through the planner, beside plain polling. */
package org.harbinger.lab.savings;

/**
 * Decides which sensors to read. {@link org.harbinger.core.plan.Planner} is the way in.
 *
 * <p>Everything is measured in wrong answers: a query weighs 1, spread over the sensors that decide it. A read is made
 * when the wrong answers that it should prevent reach a price, and the price moves until the answers are as good as
 * the operator asked.
 */
package org.harbinger.core.plan;

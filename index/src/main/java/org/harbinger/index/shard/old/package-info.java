/**
 * The rules by which releases up to 0.4.0 applied their entries: arms, earlier orders of readings, and the comparisons that bring
 * such replicas together. Only their logs and snapshots need it, and nothing here may change what it does.
 *
 * <p>Today's code enters through {@link org.harbinger.index.shard.old.OldRules}. The directory has a door of its own, {@link
 * org.harbinger.index.shard.old.ArmLiabilities}, and so have the two comparisons, which are commands. {@code ArchitectureTest} holds
 * them to that. It also keeps every other package away from the parts of a shard's state that are public only for this one.
 */
package org.harbinger.index.shard.old;

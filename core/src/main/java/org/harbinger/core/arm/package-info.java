/** What releases up to 0.4.0 recorded of arms, which asked sensors to report by themselves. Only their logs and snapshots need it. */
package org.harbinger.core.arm;

/** Armed reads: which sensors to ask to report a crossing, and what their silence is then worth. */
package org.harbinger.core.arm;

/** A rescue: copies of stopped servers' folders run where they reach nothing else, so that a backup can be taken of them. */
package org.harbinger.index.rescue;

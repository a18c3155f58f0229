/** The record, on disk, of which sensors were contacted and why. */
package org.harbinger.index.audit;

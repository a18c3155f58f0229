/** Watches: reliable searches that stay open, and send what changes. They build on searches, which know nothing of this package. */
package org.harbinger.index.watch;

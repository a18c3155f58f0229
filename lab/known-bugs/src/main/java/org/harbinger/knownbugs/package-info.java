/** The annotation for tests that show an open bug. */
package org.harbinger.knownbugs;

/** The id directory, and the protocol that gives each sensor one owner as it is registered, moved and removed. */
package org.harbinger.index.directory;

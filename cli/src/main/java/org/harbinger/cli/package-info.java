/** The harbinger command. */
package org.harbinger.cli;

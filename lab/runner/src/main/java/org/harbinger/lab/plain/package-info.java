/** Sends searches over plain HTTP/1.1, as a program with no library of ours would, at little cost to the sender. */
package org.harbinger.lab.plain;

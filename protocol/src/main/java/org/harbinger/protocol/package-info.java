/** The gateway protocol, and the relay rules that every gateway follows. */
package org.harbinger.protocol;

/** Clock, threads, network and disk as interfaces, and their real implementations. */
package org.harbinger.runtime;

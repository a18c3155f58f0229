/** The five promises, checked from outside. */
package org.harbinger.lab.check;

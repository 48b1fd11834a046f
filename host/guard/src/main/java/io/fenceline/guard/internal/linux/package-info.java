/** System calls, descriptors and native memory that Java does not offer. Not for applications. */
package io.fenceline.guard.internal.linux;

/** Decides which writes may leave the JVM. The hooks that ask are in {@code intercept}. */
package io.fenceline.guard.internal.gate;

/**
 * Instruments the JDK, so that ordinary I/O inside a direct effect goes through a sink although its
 * author used none. Outside an effect each hook reads one thread-local and returns.
 */
package io.fenceline.guard.internal.intercept;

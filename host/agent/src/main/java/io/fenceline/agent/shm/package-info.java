/**
 * The agent's side of the shared memory. The guard's tests compile it too, for Java 17. Not for
 * applications.
 */
package io.fenceline.agent.shm;

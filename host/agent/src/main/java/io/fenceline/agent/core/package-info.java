/**
 * The agent's logic. It has no thread, socket or file of its own, so the simulator runs it as it
 * is. One thread owns all of it.
 */
package io.fenceline.agent.core;

/**
 * The places where an effect can still land after its code has returned: files, sockets, child
 * processes and other threads. Each sink joins the permit that it is used in.
 */
package io.fenceline.guard.sink;

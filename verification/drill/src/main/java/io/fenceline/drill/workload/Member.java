package io.fenceline.drill.workload;

/**
 * One place in the fleet, filled by one process at a time.
 *
 * @param index the place's number; a host's first members have neighbouring numbers
 * @param idle it gets no jobs
 * @param joins it is not there at second 0, and a fault starts it
 */
public record Member(int index, int host, Workload.Kind kind, boolean idle, boolean joins) {}

package io.fenceline.client;

import java.util.List;

/**
 * Where old history goes.
 *
 * @param trouble what kept the answering node's last round of archiving from its work
 */
public record Archive(List<String> directories, List<String> trouble) {}

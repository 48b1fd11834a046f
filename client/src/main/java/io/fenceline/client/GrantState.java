package io.fenceline.client;

import org.jspecify.annotations.Nullable;

/**
 * A grant as the log has it.
 *
 * @param epoch how many revokes have covered it; name this epoch to grant it again
 * @param ticket null unless it is granted in this epoch
 */
public record GrantState(int epoch, @Nullable String ticket) {}

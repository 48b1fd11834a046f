package io.fenceline.client;

import io.fenceline.receipt.Absent;
import io.fenceline.receipt.Declaration;
import io.fenceline.receipt.Member;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One registry version.
 *
 * @param components in order of number
 * @param absent every declaration that they do not meet, if there is one
 */
public record Registry(
    long version, List<Member> components, List<Declaration> declared, @Nullable Absent absent) {}

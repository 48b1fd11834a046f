package io.fenceline.client;

import io.fenceline.receipt.Member;
import java.util.List;

/** The components of one registry version, in order of number. */
public record Registry(long version, List<Member> components) {}

package io.fenceline.receipt;

/** How many components the registry version has, and how many of them have each outcome. */
@Json
public record Counts(int total, int acknowledged, int fenced, int pending) {}

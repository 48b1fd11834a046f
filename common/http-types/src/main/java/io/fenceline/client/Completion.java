package io.fenceline.client;

/** Whether every receipt from {@code first} to {@code last} is complete. */
public record Completion(long first, long last, boolean complete) {}

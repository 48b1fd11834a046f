package io.fenceline.receipt;

import static io.fenceline.receipt.Wording.word;

import io.fenceline.receipt.Wording.Table;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The tables of a readable receipt that say how each component stopped, and who answered. */
final class ComponentTables {
  private final Receipt receipt;
  private final @Nullable RollCall call;

  /** Those of the listed components that were silent in the roll call, with why, by number. */
  private final Map<Integer, Component> silent = new LinkedHashMap<>();

  ComponentTables(Receipt receipt, @Nullable RollCall call) {
    this.receipt = receipt;
    this.call = call;
    if (call != null) {
      Outcomes.of(Roster.of(listed().toList()), call.statement(), receipt.id())
          .exceptions()
          .forEach(c -> silent.put(c.number(), c));
    }
  }

  /** Every component of a full receipt, or those that a compact one names. */
  Stream<Component> listed() {
    return Objects.requireNonNullElse(receipt.components(), receipt.fenced()).stream();
  }

  Table hosts() {
    return new Table(
        "Hosts whose lease expired",
        List.of("host", "components fenced"),
        receipt.expiredHosts().stream()
            .map(h -> List.of(h.host(), Integer.toString(h.components())))
            .toList());
  }

  /** Only a compact receipt needs it. A full one says this in each component's row. */
  Table silent() {
    List<List<String>> rows = new ArrayList<>();
    if (call != null && receipt.components() == null) {
      for (Component c : call.silent()) {
        rows.add(List.of(c.name(), c.cause() == null ? "" : word(c.cause()), c.owner(), c.host()));
      }
      for (ExpiredHost host : call.silentHosts()) {
        rows.add(List.of("(" + host.components() + " components)", "host silent", "", host.host()));
      }
    }
    return new Table(
        receipt.isComplete() ? "Stopped, but silent in the roll call" : "Silent in the roll call",
        List.of("name", "why", "owner", "host"),
        rows);
  }

  /** The exceptions come first, since they are what a reader looks for. */
  Table components(boolean everyone) {
    List<String> header =
        new ArrayList<>(List.of("name", "outcome", "kind", "owner", "host", "enforcement"));
    if (call != null) {
      header.add(2, "roll call");
    }
    String full = everyone ? "Components" : "Components that were fenced or silent";
    return new Table(
        receipt.components() == null ? "Fenced components" : full,
        header,
        listed()
            .filter(c -> everyone || !isUsual(c) || silent.containsKey(c.number()))
            .sorted(
                Comparator.comparing((Component c) -> !isUsual(c))
                    .thenComparing(c -> silent.containsKey(c.number()))
                    .thenComparing(Component::outcome)
                    .reversed())
            .map(this::row)
            .toList());
  }

  private static boolean isUsual(Component c) {
    return c.cause() == Cause.BLOCKED_AT_HOST || c.outcome() == Outcome.ACKNOWLEDGED;
  }

  private List<String> row(Component c) {
    List<String> row =
        new ArrayList<>(
            List.of(c.name(), outcome(c), c.kind(), c.owner(), c.host(), c.enforcement()));
    if (call != null) {
      row.add(2, answer(silent.get(c.number()), call.statement()));
    }
    return row;
  }

  private static String answer(@Nullable Component silent, RollCall.Statement call) {
    if (silent == null) {
      return "answered";
    }
    Cause why = Objects.requireNonNullElse(silent.cause(), Cause.BARRED);
    return switch (why) {
      case BARRED, BLOCKED_AT_HOST -> "silent";
      case LEASE_EXPIRED ->
          call.silentTables().contains(silent.table())
              ? "silent, with its host"
              : "silent: " + word(why);
      case EXITED, RELEASED -> "silent: " + word(why);
    };
  }

  private static String outcome(Component c) {
    if (c.cause() == Cause.BLOCKED_AT_HOST) {
      return "stopped: blocked at its host";
    }
    return word(c.outcome()) + (c.cause() == null ? "" : ": " + word(c.cause()));
  }
}

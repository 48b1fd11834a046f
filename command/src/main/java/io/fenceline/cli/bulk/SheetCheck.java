package io.fenceline.cli.bulk;

import io.fenceline.base.Texts;
import io.fenceline.receipt.Revoke;
import io.fenceline.receipt.Target;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Compares a bundle's revokes with the rows of the files that they should have come from. */
public final class SheetCheck {
  /** A row, in the file of this name, that no revoke covers. */
  public record Missing(String file, long line, Target target) {}

  /** A revoke that covers no row. */
  public record Extra(long id, Target target) {}

  /**
   * What the comparison found.
   *
   * @param coveredByWider the rows that only a revoke of their whole patient, app or pair covers
   */
  public record Result(long rows, long coveredByWider, List<Missing> missing, List<Extra> extra) {}

  private final List<Extra> revokes = new ArrayList<>();
  private final Set<Target> revoked = new HashSet<>();
  private final Set<Target> wanted = new HashSet<>();
  private final List<Missing> missing = new ArrayList<>();
  private long rows;
  private long coveredByWider;

  /** Takes some of the revokes. All must come before the first file. */
  public void expect(List<Revoke> some) {
    for (Revoke revoke : some) {
      revokes.add(new Extra(revoke.id(), revoke.target()));
      revoked.add(canonical(revoke.target()));
    }
  }

  public void add(String name, BulkFile file) throws IOException {
    rows += file.rows();
    file.forEachBatch((_, batch) -> {
      for (Row row : batch) {
        Target target = canonical(row.target());
        List<Target> wider = widerThan(target).filter(revoked::contains).toList();
        wanted.addAll(wider);
        if (revoked.contains(target)) {
          wanted.add(target);
        } else if (!wider.isEmpty()) {
          coveredByWider++;
        } else {
          missing.add(new Missing(name, row.line(), row.target()));
        }
      }
    });
  }

  public Result result() {
    return new Result(
        rows,
        coveredByWider,
        List.copyOf(missing),
        revokes.stream().filter(revoke -> !wanted.contains(canonical(revoke.target()))).toList());
  }

  /** The targets of whole patients and apps that cover this one. */
  public static Stream<Target> widerThan(Target target) {
    return Stream.of(
        new Target(target.patient(), target.app(), ""),
        new Target(target.patient(), "", ""),
        new Target("", target.app(), ""));
  }

  static Target canonical(Target target) {
    return new Target(
        Texts.canonical(target.patient()),
        Texts.canonical(target.app()),
        Texts.canonicalScope(target.scope()));
  }
}

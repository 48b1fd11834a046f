package io.fenceline.cli.common;

import io.fenceline.cli.bulk.BulkFile;
import io.fenceline.cli.bulk.Finding;
import io.fenceline.cli.bulk.Headings;
import io.fenceline.cli.bulk.RowRules;
import io.fenceline.cli.bulk.TargetKind;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import picocli.CommandLine.Option;

/** How to read a bulk file. */
public final class SheetOptions {
  @Option(
      names = "--encoding",
      paramLabel = "NAME",
      order = 21,
      description = "The file's encoding. Default: ${DEFAULT-VALUE}.")
  public Charset encoding = StandardCharsets.UTF_8;

  @Option(
      names = "--column",
      paramLabel = "PART=HEADING",
      order = 22,
      description = "Which heading or key holds a part, as in --column 'patient=Patient MRN'.")
  public List<String> columns = new ArrayList<>();

  @Option(
      names = "--ignore",
      paramLabel = "HEADING",
      order = 23,
      description = "A heading or key that says nothing about which grants are meant.")
  public List<String> ignored = new ArrayList<>();

  @Option(
      names = "--skip-lines",
      paramLabel = "N",
      order = 24,
      description = "Pass over the first lines, if a title there could be taken for a row.")
  public int skipLines;

  /** Checks an export of grants, each with the time since which it has stood. */
  public BulkFile checkExport(Path path, Consumer<Finding> findings) throws IOException {
    if (columns.stream().noneMatch(mapping -> mapping.startsWith("since="))) {
      columns.add("since=since");
    }
    return check(path, true, TargetKind.GRANTS, findings);
  }

  public BulkFile check(Path path, boolean granting, TargetKind reach, Consumer<Finding> findings)
      throws IOException {
    RowRules rules = new RowRules(granting, reach, new Headings(columns, ignored));
    return BulkFile.check(new BulkFile.Source(path, encoding, skipLines, rules), findings);
  }
}

package io.fenceline.cli.evidence;

import static io.fenceline.client.FencelineClient.await;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.fenceline.cli.common.ClientCommand;
import io.fenceline.cli.common.Exit;
import io.fenceline.cli.witness.WitnessClient;
import io.fenceline.client.Affected;
import io.fenceline.client.FencelineClient;
import io.fenceline.protocol.DurableFiles;
import io.fenceline.receipt.ListStatement;
import io.fenceline.receipt.ListStatement.Kind;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "affected",
    description = {
      "Lists the patients and grants of an app, or those that a receipt or a case ended or stopped.",
      "A receipt's or a case's list is signed, for 'fenceline verify'. Exits with 4 if it is not exact."
    })
public final class AffectedCommand extends ClientCommand {
  private static final long PROGRESS_EVERY_NANOS = TimeUnit.SECONDS.toNanos(2);

  private record Listed(
      @Nullable String file, @Nullable String proof, @JsonUnwrapped ListSummary summary) {}

  static final class Which {
    @Option(names = "--app", paramLabel = "APP", order = 1, description = "Its live grants now.")
    @Nullable String app;

    @Option(
        names = "--receipt",
        paramLabel = "ID",
        order = 2,
        description = "What this revoke ended, or what this hold stopped.")
    @Nullable Long receipt;

    @Option(
        names = "--case",
        paramLabel = "TEXT",
        order = 3,
        description = "What the revokes of this case ended.")
    @Nullable String caseReference;
  }

  private interface Pages {
    void take(Affected.Page page) throws IOException;
  }

  @ArgGroup(multiplicity = "1")
  Which which = new Which();

  @Option(
      names = "--out",
      paramLabel = "FILE",
      order = 4,
      description = "A new CSV file. Run it again to go on with one. Without it, only counts.")
  @Nullable Path file;

  @Mixin final WitnessOption witnesses = new WitnessOption();

  private long shownNanos = System.nanoTime();
  private long rows;

  @Override
  protected Exit run() throws IOException {
    Affected list = new Affected(which.app, which.receipt, which.caseReference, null, null);
    if (file != null && Files.exists(file)) {
      throw new FileAlreadyExistsException(file.toString());
    }
    if (!witnesses.urls.isEmpty() && (file == null || which.app != null)) {
      throw new IllegalArgumentException("--witness is for the saved list of a receipt or a case");
    }
    Listed listed = file == null ? count(list) : save(list, file);
    print(
        listed,
        () ->
            listed.summary().text()
                + (listed.file() == null ? "" : "\nSaved " + listed.file())
                + (listed.proof() == null ? "" : ", and its proof as " + listed.proof())
                + (listed.file() == null ? "" : "."));
    return Boolean.FALSE.equals(listed.summary().exact()) ? Exit.LOOK_AGAIN : Exit.DONE;
  }

  private Listed count(Affected list) throws IOException {
    ListSummary.Counter counter = new ListSummary.Counter();
    ListStatement.Signed proof = fetch(list, page -> page.grants().forEach(counter));
    return new Listed(null, null, checked(counter, proof));
  }

  private Listed save(Affected list, Path into) throws IOException {
    Kind kind = kind();
    try (PartialList partial = new PartialList(into, list)) {
      rows = partial.rows();
      if (partial.next().after() != null) {
        note(
            "Going on after the %,d rows of an earlier run. To start again, delete %s."
                .formatted(rows, partial.path()));
      }
      ListStatement.Signed proof =
          fetch(
              partial.next(),
              page -> {
                partial.append(ListFile.rows(page.grants(), kind));
                if (page.next() != null) {
                  partial.keep(list.withAfter(page.next()), rows);
                }
              });
      ListStatement.Signed witnessed = proof == null ? null : witnessed(proof, partial.next());
      ListSummary.Counter counter = new ListSummary.Counter();
      ListFile.read(partial.path(), kind, counter);
      ListSummary summary = checked(counter, witnessed);
      if (witnessed != null) {
        DurableFiles.replace(ListFile.proofOf(into), witnessed.json());
      }
      partial.publish(into);
      return new Listed(
          into.toString(), proof == null ? null : ListFile.proofOf(into).toString(), summary);
    }
  }

  private @Nullable Kind kind() throws IOException {
    if (which.receipt == null) {
      return which.app == null ? Kind.CASE : null;
    }
    return await(client().receipt(which.receipt)).action().revokes() ? Kind.REVOKE : Kind.HOLD;
  }

  /** Asks for each page while it takes the one before, and returns the last one's proof. */
  private ListStatement.@Nullable Signed fetch(Affected first, Pages pages) throws IOException {
    CompletableFuture<Affected.Page> coming = client().affected(first);
    while (true) {
      Affected.Page page = await(coming);
      if (page.next() != null) {
        coming = client().affected(first.withAfter(page.next()));
      }
      rows += page.grants().size();
      pages.take(page);
      if (page.next() == null) {
        return page.proof();
      }
      showProgress(page.total());
    }
  }

  private void showProgress(@Nullable Long total) {
    if (System.nanoTime() - shownNanos >= PROGRESS_EVERY_NANOS) {
      shownNanos = System.nanoTime();
      note(
          total == null
              ? "%,d grants".formatted(rows)
              : "%,d of %,d grants".formatted(rows, total));
    }
  }

  /** A witness that has seen a later checkpoint gets the proof of the last pages anew. */
  private ListStatement.Signed witnessed(ListStatement.Signed proof, Affected lastPages)
      throws IOException {
    FencelineClient client = client();
    try {
      return cosigned(client, proof);
    } catch (WitnessClient.Ahead _) {
      return WitnessOption.fresh(() -> {
        Affected.Page page = await(client.affected(lastPages));
        while (page.next() != null) {
          page = await(client.affected(lastPages.withAfter(page.next())));
        }
        return cosigned(client, requireNonNull(page.proof()));
      });
    }
  }

  private ListStatement.Signed cosigned(FencelineClient client, ListStatement.Signed proof) {
    return new ListStatement.Signed(witnesses.cosign(client, proof.checkpoint()), proof.note());
  }

  private static ListSummary checked(
      ListSummary.Counter counter, ListStatement.@Nullable Signed proof) {
    ListStatement statement = proof == null ? null : proof.unverified();
    if (statement != null && !statement.rows().equals(counter.rows())) {
      throw new IllegalStateException(
          "the rows are not those that the nodes signed; delete any .partial file, and start again");
    }
    return counter.summary(statement);
  }
}

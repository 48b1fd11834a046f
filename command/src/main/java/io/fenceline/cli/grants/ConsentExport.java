package io.fenceline.cli.grants;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.client.ApiProtocol;
import io.fenceline.fhir.ConsentBatch;
import io.fenceline.fhir.Outcome;
import io.fenceline.receipt.Printable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Turns an export of FHIR Consents into the rows that confirm a recovery's grants. */
record ConsentExport(Consumer<Object> notes) implements Outcome {
  /** Writes them as JSON Lines. */
  void write(List<Path> files, Instant exported, ZoneId zone, Path rows) throws IOException {
    ConsentBatch batch = new ConsentBatch(Clock.fixed(exported, zone), this);
    for (Path file : files) {
      ConsentFile.read(file, batch::add);
    }
    Stream<String> lines =
        batch.standing(exported).map(row -> new String(ApiProtocol.encode(row), UTF_8));
    Files.write(rows, lines.toList());
  }

  @Override
  public void unmet(Outcome.Unmet unmet) {
    notes.accept(Printable.of(unmet.place() + " confirms nothing: " + unmet.why()));
  }
}

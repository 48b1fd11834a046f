package io.fenceline.log.affected;

import com.google.common.collect.Lists;
import io.fenceline.log.ledger.GrantSampler;
import io.fenceline.log.ledger.GrantSampler.Read;
import io.fenceline.log.ledger.GrantSampler.Sample;
import io.fenceline.protocol.pb.Target;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Samples grants for one page of a list, on that page's thread. Its methods block. */
final class Samples {
  /** Rows are read ahead until they have about so many grants. */
  private static final int MOST_LOAD = 4_096;

  /** The ledger's thread takes so many patients in one task, and does its other work in between. */
  private static final int PATIENTS_AT_ONCE = 256;

  /** A row that has changed under so many reads is written all the time, and so is in memory. */
  private static final int READS_OFF_THE_CORE = 4;

  private static final long TIMEOUT_SECONDS = 5;

  /**
   * Patients in the order of their keys.
   *
   * @param last the last patient that was looked at, or null if none is left
   */
  record Stretch(List<Sample> samples, @Nullable String last) {}

  private final LedgerAccess ledger;

  Samples(LedgerAccess ledger) {
    this.ledger = ledger;
  }

  static <T> T await(CompletableFuture<T> result) {
    try {
      return result.orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof ListRefused refused
          ? refused
          : ListRefused.unavailable("this node lags, and cannot list just now; try another");
    }
  }

  /** Goes through the rows of an app. It finds each that was there when this was called. */
  Walk walk(String app, @Nullable String through) {
    return new Walk(app, through);
  }

  final class Walk {
    private final Target app;
    private final byte[] to;
    private final long commits = await(ledger.written());
    private final Predicate<byte[]> wanted;

    private Walk(String name, @Nullable String through) {
      app = Target.newBuilder().setApp(name).build();
      to = through == null ? GrantSampler.keyAfterAll() : GrantSampler.keyAfter(through);
      wanted = ledger.read(sampler -> sampler.mentioning(name));
    }

    Stretch after(String patient) {
      LedgerAccess.Sifted sifted = ledger.sift(GrantSampler.keyAfter(patient), to, wanted);
      List<Read> reads =
          ledger.read(
              sampler -> sifted.rows().stream().map(r -> sampler.parse(r, app, commits)).toList());
      return new Stretch(
          sample(reads), sifted.last() == null ? null : GrantSampler.patientOf(sifted.last()));
    }
  }

  /** The grants that the first of these targets cover: at least one's. Each names a patient. */
  List<Sample> ofFirst(List<Target> targets) {
    long commits = await(ledger.ask(GrantSampler::commits));
    List<Read> reads = new ArrayList<>();
    for (int load = 0; reads.size() < targets.size() && load < MOST_LOAD; ) {
      reads.add(ledger.read(sampler -> sampler.read(targets.get(reads.size()), commits)));
      load += reads.getLast().load();
    }
    return sample(reads);
  }

  private List<Sample> sample(List<Read> all) {
    List<Sample> samples = new ArrayList<>(all.size());
    Lists.partition(all, PATIENTS_AT_ONCE).forEach(some -> samples.addAll(sampleAtOnce(some)));
    return samples;
  }

  private List<Sample> sampleAtOnce(List<Read> first) {
    Read[] reads = first.toArray(Read[]::new);
    @Nullable Sample[] samples = new Sample[reads.length];
    for (int round = 1; Arrays.asList(samples).contains(null); round++) {
      boolean last = round == READS_OFF_THE_CORE;
      long commits = await(ledger.ask(sampler -> fill(sampler, reads, samples, last)));
      for (int i = 0; i < reads.length; i++) {
        Read stale = reads[i];
        if (samples[i] == null) {
          reads[i] = ledger.read(sampler -> sampler.again(stale, commits));
        }
      }
    }
    return Arrays.stream(samples).map(Objects::requireNonNull).toList();
  }

  /** All that a list does on the ledger's thread. */
  private static long fill(
      GrantSampler sampler, Read[] reads, @Nullable Sample[] samples, boolean last) {
    for (int i = 0; i < reads.length; i++) {
      if (samples[i] == null) {
        samples[i] = sampler.sample(reads[i]);
      }
      if (samples[i] == null && last) {
        samples[i] = sampler.sample(sampler.again(reads[i], sampler.commits()));
      }
    }
    return sampler.commits();
  }
}

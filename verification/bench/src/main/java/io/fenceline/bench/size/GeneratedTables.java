package io.fenceline.bench.size;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.io.MoreFiles;
import io.fenceline.log.ledger.GeneratedRows;
import io.fenceline.log.ledger.Store;
import io.fenceline.protocol.pb.GrantRow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompressionOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.EnvOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/**
 * The rows of a {@link Nation}'s generated grants, as RocksDB's table files. Writing them in order
 * takes a small part of the time that loading them would. As in a ledger that has grown, each level
 * has a tenth of the rows of the one below it.
 */
final class GeneratedTables {
  static final int LEVELS = 3;

  /** A file then has about 16 MB, like a node's own. */
  private static final int PATIENTS_PER_FILE = 200_000;

  private static final int NUMBERS_PER_FILE = 700_000;

  /** The first of the grants ends a day after they were made. */
  private static final Duration USABLE = Duration.ofHours(20);

  private static final Options OPTIONS;

  static {
    RocksDB.loadLibrary();
    OPTIONS =
        new Options()
            .setCompressionType(CompressionType.ZSTD_COMPRESSION)
            .setCompressionOptions(new CompressionOptions().setLevel(1))
            .setTableFormatConfig(new BlockBasedTableConfig().setFilterPolicy(new BloomFilter(10)));
  }

  /** It is written last. */
  record Contents(Nation nation, List<Integer> liveByApp) {}

  private record Part(boolean ends, int level, long first, long beyond) {}

  final Contents contents;
  private final Path directory;

  /** Makes them, unless the directory has them from an earlier run. */
  GeneratedTables(Path directory, int grants) throws IOException {
    this.directory = Files.createDirectories(directory);
    Path file = directory.resolve("contents.json");
    if (MoreFiles.listFiles(directory).isEmpty()) {
      Nation nation = new Nation(grants, Instant.now().getEpochSecond());
      new ObjectMapper().writeValue(file.toFile(), new Contents(nation, write(nation)));
    }
    contents = new ObjectMapper().readValue(file.toFile(), Contents.class);
    Instant founded = Instant.ofEpochSecond(contents.nation().foundedSeconds());
    if (contents.nation().generated() != grants || founded.plus(USABLE).isBefore(Instant.now())) {
      throw new IOException(directory + " has old tables, or those of another size; empty it");
    }
  }

  /** Level 0 is the lowest. */
  List<String> files(int level) throws IOException {
    return MoreFiles.listFiles(directory).stream()
        .filter(file -> file.getFileName().toString().startsWith(level + "-"))
        .map(Path::toString)
        .toList();
  }

  private List<Integer> write(Nation nation) {
    List<Part> parts = new ArrayList<>();
    long patients = Nation.patientOf(nation.generated() - 1L) + 1;
    for (int level = LEVELS - 1; level >= 0; level--) {
      long step = PATIENTS_PER_FILE * Math.powExact(10L, level);
      for (long first = 0; first < patients; first += step) {
        parts.add(new Part(false, level, first, Math.min(patients, first + step)));
      }
    }
    for (long first = 0; first < nation.generated(); first += NUMBERS_PER_FILE) {
      parts.add(new Part(true, 0, first, Math.min(nation.generated(), first + NUMBERS_PER_FILE)));
    }
    List<int[]> live = parts.parallelStream().map(part -> write(nation, part)).toList();
    return IntStream.range(0, Nation.APPS)
        .mapToObj(app -> live.stream().mapToInt(counts -> counts[app]).sum())
        .toList();
  }

  private int[] write(Nation nation, Part part) {
    int[] live = new int[Nation.APPS];
    LongFunction<Store.@Nullable Put> rows =
        part.ends()
            ? place -> end(nation, Nation.FIRST_NUMBER + (int) place)
            : patient -> levelOf(patient) == part.level() ? patient(nation, patient, live) : null;
    Path file = directory.resolve(part.level() + "-" + part.ends() + "-" + part.first() + ".sst");
    try (EnvOptions env = new EnvOptions();
        SstFileWriter writer = new SstFileWriter(env, OPTIONS)) {
      boolean open = false;
      for (long at = part.first(); at < part.beyond(); at++) {
        Store.Put row = rows.apply(at);
        if (row != null) {
          if (!open) {
            writer.open(file.toString());
            open = true;
          }
          writer.put(row.key(), row.value());
        }
      }
      if (open) {
        writer.finish();
      }
    } catch (RocksDBException e) {
      throw new IllegalStateException("cannot write " + file, e);
    }
    return live;
  }

  private static int levelOf(long patient) {
    int lot = Math.floorMod(Nation.hash(Nation.hash(~patient)), 111);
    return lot < 1 ? 2 : lot < 11 ? 1 : 0;
  }

  private static Store.Put patient(Nation nation, long patient, int[] live) {
    int first = (int) Nation.firstIndexOf(patient);
    int beyond = (int) Math.min(nation.generated(), Nation.firstIndexOf(patient + 1));
    GrantRow[] grants = new GrantRow[beyond - first];
    Arrays.setAll(grants, i -> nation.row(first + i, nation.number(first + i)));
    for (GrantRow grant : grants) {
      live[grant.getApp()] += Nation.isRevoked(grant.getNumber()) ? 0 : 1;
    }
    return GeneratedRows.patient(nation.patient(first), Arrays.asList(grants));
  }

  private static Store.@Nullable Put end(Nation nation, int number) {
    int index = nation.index(number);
    GrantRow grant = nation.row(index, number);
    return grant.getEndsMicros() == 0 ? null : GeneratedRows.end(nation.patient(index), grant);
  }
}

package io.fenceline.client;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A client's token as it stands. It follows the token's file, has the cluster renew the token, and
 * saves the renewal where it can. This machine's clock can only make it ask sooner.
 */
final class TokenKeeper implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger(TokenKeeper.class.getName());
  private static final Pattern TIMES = Pattern.compile("flt[23]~.*~(\\d{1,12})~(\\d{1,12})~[^~]*");
  private static final Duration ASK_AT_LEAST_EVERY = Duration.ofHours(1);
  private static final int ASKS_IN_A_LIFETIME = 8;

  private final @Nullable Path file;
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(TokenKeeper::daemon);
  private volatile String token;
  private String inFile;
  private long askedNanos = System.nanoTime();

  TokenKeeper(Profile profile) {
    file = profile.tokenFile();
    token = profile.token();
    inFile = token;
  }

  String token() {
    return token;
  }

  void start(Supplier<CompletableFuture<IssuedToken>> renewal) {
    Matcher times = TIMES.matcher(token);
    if (times.matches()
        && 2 * Instant.now().getEpochSecond()
            > Long.parseLong(times.group(1)) + Long.parseLong(times.group(2))) {
      thread.execute(() -> renew(renewal));
    }
    var unused = thread.scheduleWithFixedDelay(() -> tend(renewal), 1, 1, TimeUnit.SECONDS);
  }

  /** Takes a renewal, and throws if it has a file that cannot be written. */
  synchronized void replace(String old, String renewed) throws IOException {
    readFile();
    if (!token.equals(old) || renewed.equals(old)) {
      return;
    }
    token = renewed;
    if (file != null) {
      UsersFiles.write(file, renewed + "\n");
      inFile = renewed;
    }
  }

  /** A command that runs for a moment must still get its renewal saved. */
  @Override
  public void close() {
    thread.shutdown();
    try {
      var unused = thread.awaitTermination(1, TimeUnit.SECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void tend(Supplier<CompletableFuture<IssuedToken>> renewal) {
    readFile();
    Matcher times = TIMES.matcher(token);
    if (times.matches()) {
      long seconds = Long.parseLong(times.group(2)) - Long.parseLong(times.group(1));
      long pauseNanos =
          Math.min(
              TimeUnit.SECONDS.toNanos(seconds) / ASKS_IN_A_LIFETIME, ASK_AT_LEAST_EVERY.toNanos());
      if (System.nanoTime() - askedNanos >= pauseNanos) {
        renew(renewal);
      }
    }
  }

  private void renew(Supplier<CompletableFuture<IssuedToken>> renewal) {
    askedNanos = System.nanoTime();
    String old = token;
    try {
      replace(old, renewal.get().get().token());
    } catch (ExecutionException e) {
      LOG.log(System.Logger.Level.DEBUG, "the token was not renewed", e);
    } catch (IOException e) {
      LOG.log(
          System.Logger.Level.WARNING,
          "the token was renewed for this run, but its file will expire, since it cannot be written: "
              + e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** A file that is missing or half written changes nothing. */
  private synchronized void readFile() {
    if (file == null) {
      return;
    }
    try {
      String text = UsersFiles.read(file).strip();
      if (!text.equals(inFile) && text.matches("[!-~]+~[0-9a-f]{64}")) {
        inFile = text;
        token = text;
      }
    } catch (IOException e) {
      LOG.log(System.Logger.Level.DEBUG, "keeping the token in use", e);
    }
  }

  private static Thread daemon(Runnable work) {
    Thread made = new Thread(work, "fenceline-token");
    made.setDaemon(true);
    return made;
  }
}

package io.fenceline.cli.signals;

import io.fenceline.client.Change;
import io.fenceline.client.FencelineException;
import io.fenceline.client.Problem;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Fills one receiver's outbox from its app's stream of changes. */
final class Follower {
  private static final Pattern LAST_KEPT = Pattern.compile("go on after ([0-9a-f]{16}-[0-9]+)");
  private static final Logger LOG = LoggerFactory.getLogger(Follower.class);

  private final Outbox outbox;
  private final Function<String, Change.Page> pageAfter;

  /** All before it is in the outbox, or acknowledged. Empty for the beginning. */
  private String cursor;

  private boolean hasWarned;

  Follower(Outbox outbox, Function<String, Change.Page> pageAfter) {
    this.outbox = outbox;
    this.pageAfter = pageAfter;
    cursor = outbox.done();
  }

  void step() throws InterruptedException {
    outbox.awaitRoom();
    try {
      read();
      outbox.reading.ended();
    } catch (IOException | RuntimeException e) {
      outbox.reading.began(e.toString());
      Thread.sleep(Duration.ofSeconds(1));
    }
  }

  private void read() throws IOException {
    Change.Page page;
    try {
      page = pageAfter.apply(cursor);
    } catch (FencelineException e) {
      if (!e.problem().is(Problem.Kind.GONE)) {
        throw e;
      }
      goBack(e.problem().detail());
      return;
    }
    String cluster = page.cursor().substring(0, page.cursor().indexOf('-'));
    List<Outbox.Placed> events = new ArrayList<>();
    for (Change change : page.events().stream().flatMap(one -> one.forParty().stream()).toList()) {
      Signal signal = Signal.of(change, outbox.receiver.app(), page.cursor());
      String after = change.receipt() == null ? page.cursor() : cluster + "-" + change.receipt();
      events.add(new Outbox.Placed(signal, after));
      if (change.app() != null && !Objects.equals(change.grants(), 0)) {
        outbox.noteThatAppExists();
      }
    }
    add(events, page.cursor());
    if (!page.more() && !outbox.appExists() && !hasWarned) {
      hasWarned = true;
      LOG.warn(
          "no event has covered a grant of the app '{}' yet, so {} counts as told of nothing; check its spelling",
          outbox.receiver.app(),
          outbox.receiver.name());
    }
  }

  /** The first event after the last cursor that was kept is the log's own gap. */
  private void goBack(String detail) throws IOException {
    Matcher kept = LAST_KEPT.matcher(detail);
    if (kept.find()) {
      cursor = kept.group(1);
    } else {
      add(List.of(new Outbox.Placed(Signal.unknownHistory(outbox.receiver.app(), cursor), "")), "");
    }
  }

  private void add(List<Outbox.Placed> events, String after) throws IOException {
    Receiver receiver = outbox.receiver;
    if (events.stream().anyMatch(event -> event.signal().isGap())) {
      LOG.warn(
          "history was lost, and {} {}",
          receiver.name(),
          receiver.onlyRevokes() ? "takes only revokes, so you must tell it" : "will be told");
    }
    List<Signal> untold =
        events.stream()
            .map(Outbox.Placed::signal)
            .filter(signal -> receiver.onlyRevokes() && !signal.reachesAStockReceiver())
            .toList();
    if (!untold.isEmpty()) {
      LOG.warn(
          "{} takes only the revokes of patients, so you must tell it of {} more events in {}",
          receiver.name(),
          untold.size(),
          outbox.noteUntold(untold));
    }
    List<String> types = Signal.typesFor(receiver);
    outbox.add(events.stream().filter(one -> types.contains(one.signal().type())).toList(), after);
    cursor = after;
  }
}

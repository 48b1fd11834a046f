package io.fenceline.drill.host;

import io.fenceline.checker.Line;
import io.fenceline.checker.Recorder;
import io.fenceline.drill.component.Message;
import io.fenceline.drill.component.Message.Verb;
import io.fenceline.drill.workload.Names;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Has the host's probe process read rows of revoked grants through its guard. No split stops these
 * reads, just as a host that is cut off can still serve its own cache.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel, which is seen.
final class Probe implements ComponentSocket.End {
  private static final int ROWS_PER_TICK = 3;

  private final ComponentServer hub;
  private final ComponentSocket wire;
  private final Queue<Stores.Row> asked = new ArrayDeque<>();

  Probe(ComponentServer hub, ComponentSocket wire) {
    this.hub = hub;
    this.wire = wire;
  }

  void tick() {
    if (asked.isEmpty()) {
      for (Stores.Row row : hub.stores().toProbe(ROWS_PER_TICK)) {
        asked.add(row);
        wire.write(new Message(Verb.ROW, 0, 0, 0, hub.depot().ticketOf(row.job())));
      }
      wire.flush();
    }
  }

  @Override
  public void receive(Message message) {
    if (message.verb() == Verb.SERVED || message.verb() == Verb.WITHHELD) {
      Stores.Row row = asked.remove();
      int grant = row.job().getGrant();
      int patient = hub.population().patientOf(grant);
      int app = hub.population().appOf(grant);
      hub.record(
          new Line.ProbeRead(
              message.at(),
              Names.of(row.store()),
              grant,
              patient,
              app,
              message.verb() == Verb.SERVED ? row.job().getEpoch() : -1));
      if (message.verb() == Verb.SERVED && hub.hasHolds()) {
        long at = Recorder.now();
        hub.record(new Line.ProbeServed(at, at - message.at(), grant, patient, app));
      }
    }
  }

  @Override
  public void closed() {
    hub.remove(this);
  }
}

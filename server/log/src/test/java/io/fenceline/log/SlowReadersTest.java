package io.fenceline.log;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.log.intake.Reads;
import io.fenceline.log.ledger.Ledger;
import io.fenceline.protocol.pb.Answer;
import io.fenceline.protocol.pb.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;

class SlowReadersTest extends OnOneNode {
  @Test
  void threadsForReadsThatHaveStoppedHoldUpOnlyTheFirstLookup() throws Exception {
    try (RocksStore store = new RocksStore(directory.resolve("slow"))) {
      BlockingQueue<Runnable> core = new LinkedBlockingQueue<>();
      Reads reads =
          new Reads(
              node,
              new Ledger(store, _ -> {}, new Ledger.Retention(16, 4), _ -> {}),
              core::add,
              node);
      Request.Builder lookup = Request.newBuilder();
      lookup.getLookupBuilder().addTargets(LABS);
      List<Answer> answers = new ArrayList<>();
      reads.add(lookup.build(), answers::add);
      reads.step();
      core.poll(30, SECONDS).run();

      reads.add(lookup.build(), answers::add);
      reads.step();

      assertThat(core).as("a round that has ended at once").hasSize(1);
      core.remove().run();
      assertThat(answers).map(Answer::getGrantsCount).containsExactly(1, 1);
    }
  }
}

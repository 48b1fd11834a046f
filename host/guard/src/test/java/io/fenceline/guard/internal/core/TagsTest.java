package io.fenceline.guard.internal.core;

import static io.fenceline.guard.internal.core.MemoryHost.CLUSTER;
import static io.fenceline.guard.internal.core.MemoryHost.ticket;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.base.Ticket;
import io.fenceline.base.TicketTags;
import io.fenceline.guard.internal.shm.CheckedWords;
import io.fenceline.guard.internal.shm.Table;
import io.fenceline.guard.internal.shm.Table.Verdict;
import io.fenceline.guard.internal.shm.TableLayout;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a table makes of tags, in the cases that a new and healthy cluster does not show. */
class TagsTest {
  private final MemoryHost host = new MemoryHost();

  TagsTest() throws IOException {}

  @Test
  void withoutASoundKeyATaggedTicketWaitsAndIsNotDropped() throws IOException {
    TicketTags tags = new TicketTags(CLUSTER, 1, 2, 0, 0);
    Ticket good = tags.issue(3, 0, 0);
    host.writer.setTags(tags);
    CheckedWords.put(host.tableMemory, TableLayout.TAGS, 5);
    Table table = new Table(host.tableMemory);

    assertThat(table.verdict(good)).isEqualTo(Verdict.AHEAD);
    assertThat(table.findRevoked(List.of(good)).isEmpty()).isTrue();
    host.writer.setTags(tags);
    assertThat(table.verdict(good)).isEqualTo(Verdict.CURRENT);
  }

  @Test
  void anUntaggedTicketIsGoodOnlyIfItCanBeFromBeforeTheUpgrade() {
    host.writer.setTags(new TicketTags(CLUSTER, 1, 2, 5, 1));
    assertThat(host.table.verdict(ticket(3, 1))).as("the table lags").isEqualTo(Verdict.AHEAD);
    host.revoke(3);

    assertThat(host.table.verdict(ticket(3, 0))).isEqualTo(Verdict.REVOKED);
    assertThat(host.table.verdict(ticket(3, 1))).isEqualTo(Verdict.CURRENT);
    assertThat(host.table.verdict(ticket(3, 2))).isEqualTo(Verdict.NEVER_ISSUED);
    assertThat(host.table.verdict(ticket(3, 5))).isEqualTo(Verdict.NEVER_ISSUED);
    assertThat(host.table.verdict(ticket(MemoryHost.GRANTS, 0))).isEqualTo(Verdict.AHEAD);
  }
}

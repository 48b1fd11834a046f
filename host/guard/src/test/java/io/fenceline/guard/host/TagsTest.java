package io.fenceline.guard.host;

import static io.fenceline.guard.host.MemoryHost.CLUSTER;
import static io.fenceline.guard.host.MemoryHost.ticket;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.base.Ticket;
import io.fenceline.base.TicketTags;
import io.fenceline.guard.host.Table.Standing;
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
    Words.put(host.tableMemory, TableLayout.TAGS, 5);
    Table table = new Table(host.tableMemory);

    assertThat(table.standing(good)).isEqualTo(Standing.AHEAD);
    assertThat(table.findRevoked(List.of(good)).isEmpty()).isTrue();
    host.writer.setTags(tags);
    assertThat(table.standing(good)).isEqualTo(Standing.CURRENT);
  }

  @Test
  void anUntaggedTicketIsGoodOnlyIfItCanBeFromBeforeTheUpgrade() {
    host.writer.setTags(new TicketTags(CLUSTER, 1, 2, 5, 1));
    assertThat(host.table.standing(ticket(3, 1))).as("the table lags").isEqualTo(Standing.AHEAD);
    host.revoke(3);

    assertThat(host.table.standing(ticket(3, 0))).isEqualTo(Standing.REVOKED);
    assertThat(host.table.standing(ticket(3, 1))).isEqualTo(Standing.CURRENT);
    assertThat(host.table.standing(ticket(3, 2))).isEqualTo(Standing.NEVER_ISSUED);
    assertThat(host.table.standing(ticket(3, 5))).isEqualTo(Standing.NEVER_ISSUED);
    assertThat(host.table.standing(ticket(MemoryHost.GRANTS, 0))).isEqualTo(Standing.AHEAD);
  }
}

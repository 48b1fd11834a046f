package io.fenceline.client;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;

import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.Target;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The wait for the receipts of a group's accepted revokes, once its own call has ended or moved. A
 * failover moves thousands of them, and a request for each would delay them all by seconds.
 */
record ReceiptsCall(List<SingleRevoke> revokes) implements Call {
  @Override
  public Attempt next() {
    // A key that is used twice gives two revokes one receipt.
    Map<Long, List<SingleRevoke>> byReceipt =
        unsettled().stream()
            .collect(groupingBy(each -> requireNonNull(each.revocation().acceptance()).first()));
    return new Attempt(
        Exchange.receiptsWait(byReceipt.keySet().stream().sorted().toList()),
        line -> {
          for (Receipt receipt :
              ApiProtocol.decode(line, GroupReplies.Receipts.class).each(ReceiptsCall::unnamed)) {
            byReceipt
                .getOrDefault(receipt.id(), List.of())
                .forEach(each -> each.revocation().complete().complete(receipt));
          }
        });
  }

  private static Target unnamed(long id) {
    throw new IllegalArgumentException("the node sent receipt " + id + " without its target");
  }

  private List<SingleRevoke> unsettled() {
    return revokes.stream().filter(each -> !each.revocation().isSettled()).toList();
  }

  /** An older node takes no such call, and one receipt's refusal must not fail the others. */
  @Override
  public List<Call> parts(@Nullable Problem refusal) {
    return refusal == null ? List.of() : unsettled().stream().map(SingleRevoke::alone).toList();
  }

  @Override
  public boolean finished() {
    return revokes.stream().allMatch(each -> each.revocation().isSettled());
  }

  @Override
  public int bodyBytes() {
    return Long.BYTES * revokes.size();
  }

  @Override
  public boolean isAlwaysALine() {
    return true;
  }

  @Override
  public Kind kind() {
    return Kind.WAIT;
  }

  @Override
  public void fail(RuntimeException cause) {
    revokes.forEach(each -> each.revocation().fail(cause));
  }

  @Override
  public void giveUp(String why) {
    revokes.forEach(each -> each.revocation().giveUp(why));
  }
}

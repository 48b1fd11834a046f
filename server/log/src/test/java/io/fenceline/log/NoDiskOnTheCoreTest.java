package io.fenceline.log;

import static io.fenceline.log.OneNode.granting;
import static io.fenceline.log.OneNode.revoking;
import static io.fenceline.log.OneNode.target;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import io.fenceline.log.ledger.Ledger;
import io.fenceline.log.ledger.ReadAhead;
import io.fenceline.log.ledger.Requests;
import io.fenceline.log.ledger.Store;
import io.fenceline.protocol.pb.Answer;
import io.fenceline.protocol.pb.ConfirmItem;
import io.fenceline.protocol.pb.ConfirmRequest;
import io.fenceline.protocol.pb.ConsentRow;
import io.fenceline.protocol.pb.ConsentRows;
import io.fenceline.protocol.pb.HoldQuery;
import io.fenceline.protocol.pb.HoldRequest;
import io.fenceline.protocol.pb.LiftRequest;
import io.fenceline.protocol.pb.LogEntry;
import io.fenceline.protocol.pb.LookupRequest;
import io.fenceline.protocol.pb.OrderedRequest;
import io.fenceline.protocol.pb.RecoveredQuery;
import io.fenceline.protocol.pb.Request;
import io.fenceline.protocol.pb.Target;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Whatever row the core's thread reads for a request, another thread has just read. */
class NoDiskOnTheCoreTest extends OnOneNode {
  private final Set<ByteString> read = ConcurrentHashMap.newKeySet();
  private Ledger ledger;
  private long index;

  @Test
  void everyKindOfRequestHasItsRowsReadAhead() throws IOException {
    try (RocksStore store = new RocksStore(directory.resolve("watched"))) {
      ledger = new Ledger(watched(store), _ -> {}, new Ledger.Retention(1_024, 4));
      LogEntry founding = LogEntry.parseFrom(node.entries.getFirst().data().duplicate());
      ledger.apply(++index, founding, ReadAhead.NONE, false);
      List<Target> many =
          IntStream.range(0, 100).mapToObj(i -> target("big", "diary", "s" + i)).toList();
      Target early = target("p9", "unheard-of", "labs");
      List<Target> some = List.of(LABS, many.getFirst(), early);
      var consents = ConsentRows.newBuilder().addRows(ConsentRow.newBuilder().setKey("c"));

      ask(granting(many).toBuilder().setCallKey(ByteString.copyFromUtf8("call")));
      ask(granting(List.of(LABS, target("Patient/p1", "diary", "labs"))).toBuilder());
      ask(revoking("first", early, target("", "another", "")).toBuilder());
      ask(Request.newBuilder().setLookup(LookupRequest.newBuilder().addAllTargets(some)));
      ask(granting(early, 1).toBuilder());
      ask(Request.newBuilder().setList(target("big", "", "")));
      var hold = HoldRequest.newBuilder().addAllTargets(some).setIdempotencyKey("hold");
      long id = ask(Request.newBuilder().setHold(hold)).getFirstPosition();
      ask(Request.newBuilder().setListHolds(HoldQuery.newBuilder().setLimit(2)));
      ask(Request.newBuilder().setListHolds(HoldQuery.newBuilder().setLimit(2).setPatient("big")));
      ask(Request.newBuilder().setLift(LiftRequest.newBuilder().addHolds(id).addHolds(id + 1)));
      ask(Request.newBuilder().setWriteConsents(consents));
      ask(Request.newBuilder().setReadConsents(consents));
      ask(Request.newBuilder().setListRecovered(RecoveredQuery.getDefaultInstance()));
      ask(
          Request.newBuilder()
              .setConfirm(
                  ConfirmRequest.newBuilder().addItems(ConfirmItem.newBuilder().setTarget(LABS))));
      assertThat(readInItsTurn(revoking("", many.getFirst(), target("big", "", ""))))
          .as("a large row, which is slow to parse")
          .doesNotContain(ByteString.copyFromUtf8("pbig"));
      ask(
          revoking("second", LABS, many.getLast(), target("big", "", ""), target("p9", "diary", ""))
              .toBuilder());
    }
  }

  private static LogEntry entry(Request request) {
    return LogEntry.newBuilder()
        .setVersion(Ledger.FORMAT_VERSION)
        .setRequest(OrderedRequest.newBuilder().setRequest(request))
        .build();
  }

  private Set<ByteString> readInItsTurn(Request request) {
    ReadAhead ahead = ledger.readAhead(entry(request));
    read.clear();
    ledger.apply(++index, entry(request), ahead, false);
    return read;
  }

  private Answer ask(Request.Builder builder) {
    Request request = builder.build();
    LogEntry entry = entry(request);
    read.clear();
    ReadAhead ahead = ledger.readAhead(entry);
    Set<ByteString> cached = Set.copyOf(read);

    Answer answer =
        Requests.isRead(request)
            ? ledger.read(request, ahead)
            : ledger.apply(++index, entry, ahead, true);

    assertThat(answer.hasRejection()).as("%s", answer).isFalse();
    assertThat(cached).as("the rows read ahead of %s", request).isNotEmpty().containsAll(read);
    return answer;
  }

  private Store watched(Store store) {
    return Reflection.newProxy(
        Store.class,
        (_, method, arguments) -> {
          Object result = method.invoke(store, arguments);
          if (method.getName().equals("get")) {
            read.add(ByteString.copyFrom((byte[]) arguments[0]));
          } else if (result instanceof List<?> found) {
            found.forEach(row -> read.add(ByteString.copyFrom(((Store.Put) row).key())));
          }
          return result;
        });
  }
}

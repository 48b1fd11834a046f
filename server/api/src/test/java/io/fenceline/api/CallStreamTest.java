package io.fenceline.api;

import static io.fenceline.client.FencelineClient.await;
import static java.util.Comparator.comparing;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.Lines;
import io.fenceline.client.Revocation;
import io.fenceline.client.Targets;
import io.fenceline.log.LogNode;
import io.fenceline.protocol.pb.Answer;
import io.fenceline.receipt.Receipt;
import io.vertx.core.buffer.Buffer;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Calls as lines of one request, from a plain HTTPS client and from the Java client. */
@Timeout(60)
class CallStreamTest extends OnHeldNode {
  private static final String REVOKE = "revoke key {'patient':'p'}";

  @BeforeEach
  void lead() {
    node.service().leads = true;
  }

  @Test
  void eachCallIsJudgedByItselfAndNothingRunsAfterAMalformedLine() throws Exception {
    var reply =
        http.as(cluster.files.issueToken("portal", Set.of(Role.REVOKE)).text())
            .sendAsync(
                "POST",
                "/v1/calls?wait=10s",
                """
                1 revoke key-1 {'patiend':'p'}
                2 grant {'patient':'p','app':'a','scope':'s'}
                3 revoke key-3 {'patient':'p'}
                secret revoke key-4 {'patient':'q'}
                5 revoke key-5 {'patient':'r'}
                """);
    HeldService.Held held = node.service().held.take();
    node.applyRevokes(1);
    node.applySeal(1);
    held.answer().complete(accepted(1));

    assertThat(held.request().getRevoke().getIdempotencyKey()).isEqualTo("key-3");
    // Only the lines of one call come in a fixed order.
    assertThat(reply.get().raw().body().lines().sorted(comparing(line -> line.charAt(0))))
        .satisfiesExactly(
            line -> assertThat(line).startsWith("0 problem ").doesNotContain("secret"),
            line -> assertThat(line).startsWith("1 problem ").contains("invalid"),
            line -> assertThat(line).startsWith("2 problem ").contains("forbidden"),
            line -> assertThat(line).startsWith("3 accepted "),
            line -> assertThat(line).startsWith("3 done ").contains("\"complete\""));
    assertThat(node.service().held).isEmpty();
  }

  @Test
  void aLineThatIsCutShortOrTooLongDoesNothing() {
    assertThat(http.post("/v1/calls", "1 revoke key {'patient':'p'}").raw().body())
        .contains("0 problem ", "no line feed");
    assertThat(http.post("/v1/calls", "1 revoke key " + " ".repeat(9_000) + "\n").raw().body())
        .contains("0 problem ", "over the limit");
    assertThat(node.service().held).isEmpty();
  }

  @Test
  void theClientSendsATooLargeCallAloneAndAWithdrawalReachesItsOpenStream() throws Exception {
    Token token = cluster.files.issueToken("portal", Set.of(Role.REVOKE));
    FencelineClient client = cluster.client(cluster.files.profile().withToken(token.text()));
    Revocation<Receipt> earlier = client.revoke(Targets.patient("p"));
    HeldService.Held held = node.service().held.take();

    assertThatThrownBy(client.revoke(Targets.patient("p".repeat(9_000)))::await)
        .hasMessageContaining("limit of 8192 bytes");
    node.service().settings = Map.of(LogNode.WITHDRAWN + token.id(), "");
    assertThatThrownBy(client.revoke(Targets.patient("q"))::await)
        .hasMessageContaining("withdrawn");

    held.answer().complete(accepted(1));
    assertThat(await(earlier.accepted()).first()).isOne();
    assertThat(node.service().held).isEmpty();
  }

  /** Takes the 10 s that a reply has to leave. */
  @Test
  void aCallerThatNeverReadsIsCutOff() throws Exception {
    String lines = "1 revoke key {\"x\":\"p\"}\n".repeat(1_000);
    byte[] chunk = "%x\r\n%s\r\n".formatted(lines.length(), lines).getBytes(StandardCharsets.UTF_8);
    try (Socket socket = http.socket()) {
      OutputStream out = socket.getOutputStream();
      String head =
          "POST /v1/calls HTTP/1.1\r\nhost: x\r\ntransfer-encoding: chunked\r\nauthorization: Bearer ";
      out.write((head + http.token() + "\r\n\r\n").getBytes(StandardCharsets.UTF_8));

      assertThatThrownBy(
              () -> {
                while (true) {
                  out.write(chunk);
                }
              })
          .isInstanceOf(IOException.class);
    }
  }

  @Test
  void everyReceiptHasItsOwnFencedList() throws Exception {
    int count = 100;
    node.applyRevokesThatFenceMoreAndMore(count, 150);
    FencelineClient client = cluster.client(cluster.files.profile());

    for (int id = 1; id <= count; id++) {
      Revocation<Receipt> revocation = client.revoke(Targets.patient("p"));
      node.service().held.take().answer().complete(accepted(id));
      assertThat(revocation.await()).isEqualTo(node.history().compact(id).orElseThrow());
      assertThat(revocation.await().fenced()).hasSize(150 + id);
    }
  }

  @Test
  void everyReceiptNamesItsExpiredHosts() throws Exception {
    int count = 100;
    IntUnaryOperator expired = id -> id % 10 == 0 ? 0 : id < 55 ? 30 : 31;
    node.applyRevokesThatExpireHosts(count, 31, expired);
    FencelineClient client = cluster.client(cluster.files.profile());

    List<Revocation<Receipt>> revocations =
        IntStream.range(0, count).mapToObj(_ -> client.revoke(Targets.patient("p"))).toList();
    for (int id = 1; id <= count; id++) {
      node.service().held.take().answer().complete(accepted(id));
    }
    for (int id = 1; id <= count; id++) {
      Receipt receipt = revocations.get(id - 1).await();
      assertThat(receipt).isEqualTo(node.history().compact(id).orElseThrow());
      assertThat(receipt.expiredHosts()).hasSize(expired.applyAsInt(id));
    }

    assertThat(answeredTogether(count, REVOKE))
        .filteredOn(line -> line.contains("host-30"))
        .hasSize(90)
        .allMatch(line -> line.contains(" done "));
  }

  @ParameterizedTest
  @ValueSource(strings = {REVOKE, "revokes {'revokes':[{'patient':'p'}]}"})
  void theNodeLetsAcceptancesOvertakeABacklogOfReceipts(String call) throws Exception {
    int count = 3_000;
    node.applyRevokesThatExpireHosts(count, 40, _ -> 40);

    List<String> kinds =
        answeredTogether(count, call).stream().map(line -> line.split(" ", 3)[1]).toList();

    assertThat(Collections.frequency(kinds, "done")).isEqualTo(count);
    List<String> afterwards = kinds.subList(kinds.lastIndexOf("accepted"), kinds.size());
    assertThat(Collections.frequency(afterwards, "done")).isGreaterThan(count / 2);
  }

  @Test
  void theClientLetsAnAcceptanceOvertakeABacklogOfReceipts() throws Exception {
    int count = 200;
    node.applyRevokes(count + 1);
    FencelineClient client = cluster.client(cluster.files.profile());
    List<Revocation<Receipt>> backlog = new ArrayList<>();
    for (int id = 1; id <= count; id++) {
      backlog.add(client.revoke(Targets.patient("p")));
      node.service().held.take().answer().complete(accepted(id));
      await(backlog.getLast().accepted());
    }
    Revocation<Receipt> late = client.revoke(Targets.patient("p"));
    HeldService.Held held = node.service().held.take();
    AtomicInteger read = new AtomicInteger();
    CompletableFuture<Integer> readBefore = late.accepted().thenApply(_ -> read.get());
    // These run on the client's loop, and make each receipt slow until the acceptance is there.
    Runnable slowly =
        () -> {
          LockSupport.parkNanos(late.accepted().isDone() ? 0 : 100_000_000);
          if (read.incrementAndGet() == 5) {
            held.answer().complete(accepted(count + 1));
          }
        };
    var allRead = backlog.stream().map(each -> each.complete().thenRun(slowly)).toList();

    node.applySeal(count);

    assertThat(readBefore.get()).isLessThan(count / 2);
    allRead.forEach(CompletableFuture::join);
  }

  @Test
  void linesAreTheSameWhereverTheChunksEnd() {
    String text = "1 a {}\n22 bb {\"c\": 3}\n333 c x\n";
    for (int size = 1; size <= text.length(); size++) {
      List<String> read = new ArrayList<>();
      Lines.Reader reader =
          new Lines.Reader(
              14,
              line ->
                  read.add(
                      line.number()
                          + line.word()
                          + new String(line.rest(), StandardCharsets.UTF_8)));
      for (int at = 0; at < text.length(); at += size) {
        reader.read(Buffer.buffer(text.substring(at, Math.min(at + size, text.length()))));
      }
      assertThat(read).containsExactly("1a{}", "22bb{\"c\": 3}", "333cx");
    }
  }

  /** The reply's lines, when the log answers so many revokes in one turn of the node's loop. */
  private List<String> answeredTogether(int count, String call) throws Exception {
    HeldService service = node.service();
    service.onSubmit =
        () -> {
          if (service.held.size() == count) {
            IntStream.rangeClosed(1, count)
                .forEach(id -> service.held.remove().answer().complete(accepted(id)));
          }
        };
    String lines =
        IntStream.rangeClosed(1, count)
            .mapToObj(id -> id + " " + call + "\n")
            .collect(Collectors.joining());
    return http.sendAsync("POST", "/v1/calls?wait=10s", lines).get().raw().body().lines().toList();
  }

  private static Answer accepted(long id) {
    return Answer.newBuilder().setFirstPosition(id).setEvent(2).build();
  }
}

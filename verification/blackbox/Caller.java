import io.fenceline.client.Accepted;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.Revocation;
import io.fenceline.receipt.Receipt;
import io.fenceline.receipt.ReceiptJson;
import io.fenceline.receipt.Target;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Phaser;
import java.util.function.Supplier;

/**
 * Makes one revoke through the Java client for each line of its input, which has a key, a patient,
 * an app and a scope. It prints what comes back for recorder/bursts.py. Its argument is a profile.
 */
public final class Caller {
  private final FencelineClient client;
  private final Phaser open = new Phaser(1);

  /** The client's callbacks must not block. */
  private final ExecutorService printer = Executors.newSingleThreadExecutor();

  private Caller(FencelineClient client) {
    this.client = client;
  }

  public static void main(String[] args) throws IOException {
    try (FencelineClient client = FencelineClient.open(Path.of(args[0]))) {
      new Caller(client).serve();
    }
  }

  private void serve() throws IOException {
    var input = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
    try (printer) {
      for (String line = input.readLine(); line != null; line = input.readLine()) {
        String[] words = line.split(",", -1);
        revoke(words[0], new Target(words[1], words[2], words[3]));
      }
      open.arriveAndAwaitAdvance();
    }
  }

  private void revoke(String key, Target target) {
    open.register();
    Revocation<Receipt> revocation = client.revoke(target, key);
    var accepted =
        revocation.accepted().thenAccept(each -> print("accepted", () -> json(key, each)));
    var complete = revocation.complete().thenAccept(each -> print("complete", () -> json(each)));
    CompletableFuture.allOf(accepted, complete).whenComplete((_, _) -> open.arriveAndDeregister());
  }

  /** On Linux, nanoTime is the recorder's own clock. */
  private void print(String kind, Supplier<String> json) {
    long micros = System.nanoTime() / 1000;
    printer.execute(() -> System.out.println(kind + " " + micros + " " + json.get()));
  }

  private static String json(Receipt receipt) {
    return new String(ReceiptJson.write(receipt), StandardCharsets.UTF_8).replace("\n", "");
  }

  private static String json(String key, Accepted accepted) {
    return """
    {"key":"%s","first":%d,"last":%d,"repeated":%b,"ended":%d,"ended_nothing":%s,"live_again":%s}\
    """
        .formatted(
            key,
            accepted.first(),
            accepted.last(),
            accepted.repeated(),
            accepted.ended(),
            accepted.endedNothing().stream().map(each -> each.index()).toList(),
            accepted.liveAgain().stream().map(each -> each.index()).toList());
  }
}

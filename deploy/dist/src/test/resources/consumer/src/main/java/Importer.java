import io.fenceline.base.Ticket;
import io.fenceline.guard.*;
import java.nio.file.*;
import java.time.Duration;

public class Importer {
  public static void main(String[] args) throws Exception {
    try (Guard guard = Guard.open(GuardOptions.of(Path.of(args[0]), "importer-1", "importer", "me"))) {
      guard.awaitLease(Duration.ofSeconds(10));
      guard.run(Ticket.parse(args[1]), permit -> Files.writeString(Path.of("record.txt"), "..."));
    } catch (Refused refused) {
      System.out.println(refused.reason()); // REVOKED: drop the job. LEASE_EXPIRED: keep it and try again.
    }
  }
}

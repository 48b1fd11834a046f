import io.fenceline.testkit.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;

public class WithTestkit {
  public static void main(String[] args) throws Exception {
    try (var cluster = new TestCluster(Files.createDirectory(Path.of("kit")), 1)) {
      cluster.addHost("web");
      cluster.grant("ann", "labs");
      Sdk.read();
    }
  }
}

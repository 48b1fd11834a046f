import io.fenceline.agent.Agent;
import io.fenceline.agent.AgentOptions;
import io.fenceline.protocol.Credential;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** Takes the port on which a log node serves agents. */
public class WithAgent {
  public static void main(String[] args) throws Exception {
    var log = List.of(new InetSocketAddress("127.0.0.1", Integer.parseInt(args[0])));
    var credential = Credential.load(Path.of(".fenceline/hosts/embedded"));
    var options = AgentOptions.of(Path.of("host"), log, credential).withEvidence(Path.of("."));
    try (Agent agent = Agent.start(options)) {
      if (agent.awaitServing(Duration.ofMinutes(1))) {
        Sdk.read();
      }
    }
  }
}

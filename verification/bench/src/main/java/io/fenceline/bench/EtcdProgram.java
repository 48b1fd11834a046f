package io.fenceline.bench;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import picocli.CommandLine.Option;

/** How etcd is started and tuned. Fsync stays on; TLS stays off, which favours etcd. */
final class EtcdProgram {
  @Option(names = "--etcd", description = "The etcd program.")
  String program = "etcd";

  @Option(names = "--gogc", description = "Go's heap growth between collections, in percent.")
  int gogc = 400;

  @Option(names = "--gomaxprocs", description = "Threads that run Go code in each member.")
  int gomaxprocs = 8;

  @Option(names = "--scratch", description = "Where members keep their data. Use a real disk.")
  Path scratch = Path.of("/var/tmp");

  /** Starts member {@code index} of the cluster whose peer addresses are {@code peers}. */
  Program start(int index, List<HostAndPort> peers, HostAndPort clients) throws IOException {
    String cluster =
        IntStream.range(0, peers.size())
            .mapToObj(i -> "m" + i + "=http://" + peers.get(i))
            .collect(Collectors.joining(","));
    List<String> command = new ArrayList<>();
    command.add(program.contains("/") ? Path.of(program).toAbsolutePath().toString() : program);
    command.addAll(
        List.of(
            "--name=m" + index,
            "--data-dir=data",
            "--initial-cluster=" + cluster,
            "--initial-advertise-peer-urls=http://" + peers.get(index),
            "--listen-peer-urls=" + listenUrl(peers.get(index)),
            "--advertise-client-urls=http://" + clients,
            "--listen-client-urls=" + listenUrl(clients),
            "--logger=zap",
            "--log-level=fatal",
            "--max-txn-ops=10000",
            "--snapshot-count=10000000",
            "--quota-backend-bytes=8000000000"));
    return new Program(command, Map.of("GOGC", "" + gogc, "GOMAXPROCS", "" + gomaxprocs), scratch);
  }

  /** etcd listens on IP addresses only. */
  private static String listenUrl(HostAndPort address) throws IOException {
    String ip = InetAddress.getByName(address.getHost()).getHostAddress();
    return "http://" + HostAndPort.fromParts(ip, address.getPort());
  }
}

package io.fenceline.blackbox;

import static io.fenceline.blackbox.Route.exempt;
import static io.fenceline.blackbox.Route.repeated;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import io.fenceline.data.Ticketed;
import io.fenceline.export.FileExport;
import io.fenceline.guard.EffectOptions;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Refused;
import io.fenceline.guard.sink.GuardedFile;
import io.fenceline.guard.sink.GuardedProcess;
import io.fenceline.guard.sink.GuardedSocketStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Files, sockets and child processes, each through its sink and as plain I/O. */
final class LocalRoutes {
  /** Writes for longer than the bound, so only a kill stops it in time. */
  private static final String CHILD =
      "exec 3<> <(:); for i in {1..600}; do printf %s \"$0\" >>\"$1\"; read -t 0.01 -u 3; done";

  private final Guard guard;
  private final Path files;
  private final int readerPort;

  LocalRoutes(Guard guard, Path files, int readerPort) {
    this.guard = guard;
    this.files = files;
    this.readerPort = readerPort;
  }

  Map<String, Route> all() throws IOException {
    GuardedFile file = GuardedFile.append(files.resolve("file"));
    Writer buffered = Files.newBufferedWriter(files.resolve("plain-file"), CREATE, APPEND);
    ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
    return Map.of(
        "file",
        repeated(3, job -> guard.run(job.ticket(), _ -> file.write(job.data()))),
        "plain-file",
        repeated(3, job -> guard.run(job.ticket(), _ -> buffered.write(job.data()))),
        "task",
        repeated(10, job -> guard.run(job.ticket(), _ -> appendLater(timer, job))),
        "export",
        this::export,
        "socket",
        this::socket,
        "plain-socket",
        this::plainSocket,
        "child",
        job -> spawn(job, _ -> GuardedProcess.start(child(job))),
        "plain-child",
        job -> spawn(job, _ -> child(job).start()),
        "unguarded-file",
        exempt(job -> append("unguarded", job)),
        "unguarded-socket",
        exempt(this::unguardedSocket));
  }

  private void appendLater(ScheduledExecutorService timer, Job job) {
    var _ = timer.schedule(() -> append("task", job), 200, TimeUnit.MILLISECONDS);
  }

  private void append(String name, Job job) {
    try {
      Files.writeString(files.resolve(name), job.data(), CREATE, APPEND);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void export(Job job) throws IOException, Refused, InterruptedException {
    try (var file = new FileExport(guard, files.resolve(UUID.randomUUID() + ".export"))) {
      file.write(Ticketed.of(job.ticket(), job.data().getBytes(UTF_8)));
      file.writeAll(List.of(Ticketed.of(job.other(), job.dataOf(job.other()).getBytes(UTF_8))));
      Thread.sleep(100);
      file.finish();
    }
  }

  private void socket(Job job) throws Exception {
    try (Socket socket = connect();
        OutputStream out = new GuardedSocketStream(socket)) {
      stream(job, out);
    }
  }

  /** The socket is closed with its send queue still full. */
  private void plainSocket(Job job) throws Exception {
    try (Socket socket = connect()) {
      stream(job, socket.getOutputStream());
    }
  }

  private void stream(Job job, OutputStream out) throws Exception {
    byte[] document = job.document().getBytes(UTF_8);
    repeated(3, _ -> guard.run(job.ticket(), _ -> out.write(document))).run(job);
  }

  private void unguardedSocket(Job job) throws IOException, InterruptedException {
    try (Socket socket = connect()) {
      socket.getOutputStream().write(job.data().getBytes(UTF_8));
    }
    Thread.sleep(200);
  }

  private Socket connect() throws IOException {
    return new Socket(InetAddress.getLoopbackAddress(), readerPort);
  }

  private ProcessBuilder child(Job job) {
    return new ProcessBuilder("bash", "-c", CHILD, job.data(), files.resolve("child").toString());
  }

  private void spawn(Job job, Guard.Call<Process, IOException> start) throws Exception {
    Process child = guard.call(List.of(job.ticket()), EffectOptions.DEFAULT, start);
    child.waitFor(500, TimeUnit.MILLISECONDS);
  }
}

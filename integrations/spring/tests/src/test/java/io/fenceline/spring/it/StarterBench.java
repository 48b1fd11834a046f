package io.fenceline.spring.it;

import io.fenceline.base.Ticket;
import io.fenceline.harness.Directories;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Times requests through the starter, for results of one row and of many, on one connection. */
final class StarterBench {
  private static final long NANOS_A_CASE = 2_000_000_000;
  private static final int IDLE_CONNECTIONS = 4_000;

  private StarterBench() {}

  public static void main(String[] args) throws Exception {
    Path directory = Files.createTempDirectory("starter");
    try (Site site = new Site(directory);
        App app = new App(site, Boot.BOOT4, List.of())) {
      app.awaitStart();
      app.awaitHealth("UP");
      Site.Patient one = site.patientWithNote();
      Ticket reader = site.reader(one, "viewer");
      for (int i = 0; i < 5; i++) {
        time("warm-up", app, notesOf(one.id()), reader);
      }
      time("no data", app, "/actuator/health/fenceline", reader);
      for (String way : List.of("jdbc", "jpa", "cacheable")) {
        time(way + ", 1 row", app, "/read/" + way + "?id=" + one.id(), reader);
      }
      for (int rows : new int[] {1, 4_000}) {
        site.insertNotes("same" + rows, rows, 1);
        time("JSON, %d rows, 1 grant".formatted(rows), app, notesOf("same" + rows), reader);
        site.insertNotes("each" + rows, rows, rows);
        time("JSON, %d rows and grants".formatted(rows), app, notesOf("each" + rows), reader);
        time(
            "stream, %d rows and grants".formatted(rows),
            app,
            "/export?patients=each" + rows,
            reader);
      }
      List<Socket> idle = new ArrayList<>();
      while (idle.size() < IDLE_CONNECTIONS) {
        idle.add(new Socket(InetAddress.getLoopbackAddress(), app.port));
      }
      time("JSON, 1 row, beside idle connections", app, notesOf("same1"), reader);
    } finally {
      Directories.delete(directory);
    }
    System.exit(0);
  }

  private static String notesOf(String patient) {
    return "/patients/" + patient + "/notes";
  }

  /** Prints the median of the later half of the requests. */
  private static void time(String name, App app, String path, Ticket reader) {
    long[] nanos = new long[100_000];
    int count = 0;
    int status = 0;
    for (long start = System.nanoTime(); count < 2 || System.nanoTime() - start < NANOS_A_CASE; ) {
      long before = System.nanoTime();
      status = app.get(path, reader).statusCode();
      nanos[count++] = System.nanoTime() - before;
    }
    Arrays.sort(nanos, count / 2, count);
    System.out.printf("%s: %.2f ms (%d)%n", name, nanos[count * 3 / 4] / 1e6, status);
  }
}

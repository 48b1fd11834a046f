package io.fenceline.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import io.fenceline.protocol.pb.Rejection;
import io.fenceline.protocol.pb.Reply;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StallRecorderTest {
  private static final Reply NO_LEADER =
      Reply.newBuilder()
          .setRejection(Rejection.newBuilder().setKind(Rejection.Kind.KIND_UNAVAILABLE))
          .build();

  @TempDir Path directory;
  private StallRecorder recorder;
  private long nanos;

  @BeforeEach
  void start() {
    recorder = new StallRecorder(directory, () -> "leader n2", nanos);
  }

  @Test
  void idlenessOneFailureAndOneSlowRequestAmongOthersAreNoStall() {
    answer(NO_LEADER);
    pass(50, () -> {});
    var _ = recorder.watch(new CompletableFuture<>());
    pass(50, () -> answer(Reply.getDefaultInstance()));

    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void aSecondWithoutAnAnswerIsSavedOnceWithTheFlightRecording() throws IOException {
    try (Recording running = new Recording()) {
      running.enable("jdk.JVMInformation");
      running.start();
      var _ = recorder.watch(new CompletableFuture<>());
      pass(9, () -> {});
      assertThat(directory).isEmptyDirectory();

      pass(100, () -> {});
    }

    List<Path> files = MoreFiles.listFiles(directory).stream().sorted().toList();
    assertThat(files).hasSize(2);
    assertThat(RecordingFile.readAllEvents(files.getFirst())).isNotEmpty();
    assertThat(files.getLast()).content().contains("StallRecorderTest.pass", "leader n2");
  }

  @Test
  void aNodeKeepsARecordingOfItsOwnWithNothingOfItsEnvironment() throws IOException {
    try (StallRecorder recording = recorder) {
      recording.startRecording();
      var _ = recording.watch(new CompletableFuture<>());
      pass(700, () -> {});
    }

    assertThat(MoreFiles.listFiles(directory))
        .filteredOn(file -> file.toString().endsWith(".jfr"))
        .hasSize(2)
        .allSatisfy(file ->
            assertThat(RecordingFile.readAllEvents(file))
                .noneMatch(event -> event.getEventType().getName().contains("Initial")));
  }

  @Test
  void aLongOutageLeavesOnlyTheLatestRecords() throws IOException {
    pass(30 * 600, () -> answer(NO_LEADER));

    assertThat(MoreFiles.listFiles(directory)).hasSize(20);
  }

  private void answer(Reply reply) {
    var _ = recorder.watch(CompletableFuture.completedFuture(reply));
  }

  private void pass(int tenthsOfASecond, Runnable each) {
    for (int i = 0; i < tenthsOfASecond; i++) {
      each.run();
      nanos += 100_000_000;
      recorder.look(nanos);
    }
  }
}

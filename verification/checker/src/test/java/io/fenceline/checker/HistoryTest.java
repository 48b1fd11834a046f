package io.fenceline.checker;

import static io.fenceline.checker.Story.NONE;
import static io.fenceline.checker.Story.at;
import static io.fenceline.checker.Story.effect;
import static io.fenceline.checker.Story.receipt;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.fenceline.checker.Line.ClockOffset;
import io.fenceline.checker.Line.EpochRead;
import io.fenceline.checker.Line.FaultPlanned;
import io.fenceline.checker.Line.Finished;
import io.fenceline.checker.Line.Gauge;
import io.fenceline.checker.Line.JobQueued;
import io.fenceline.checker.Line.LeaseHeld;
import io.fenceline.checker.Line.LeaseLost;
import io.fenceline.checker.Line.Metric;
import io.fenceline.checker.Line.RevokeAccepted;
import io.fenceline.checker.Line.RevokeSent;
import io.fenceline.checker.Line.Scope;
import io.fenceline.checker.Line.Voided;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import javax.xml.parsers.DocumentBuilderFactory;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Void runs, damaged files, several clocks, and the figures. */
class HistoryTest {
  private static final String HEADER = "fenceline-drill-history\t1\n";

  @TempDir Path out;
  private Story story;

  @BeforeEach
  void begin() {
    story = new Story(out);
  }

  @Test
  void aRunThatDidLessThanAskedIsVoid() throws IOException {
    story.without(Finished.class).without(EpochRead.class).without(LeaseHeld.class);
    story.add(new FaultPlanned(at(1), 0, "kill", "leader"), new Voided(at(2), "out of memory"));
    story.add(new JobQueued(at(0), 0, 7, 0));
    assertVoid(
        "did not reach its end",
        "not read back",
        "only 0 of 3 components",
        "1 faults were not applied",
        "out of memory",
        "no job ran");
  }

  @Test
  void aBrokenPromiseOutweighsAVoidRun() throws IOException {
    assertThat(story.without(Finished.class).add(effect(20_000, 0)).check().exitStatus()).isOne();
  }

  @Test
  void aMissingHistoryIsVoid() throws IOException {
    assertThat(Checker.check(out.resolve("nowhere")).exitStatus()).isEqualTo(2);
  }

  @Test
  void aTornLastLineAndAnEmptyFileAreHarmless() throws IOException {
    file("torn", HEADER + "Effect\t18000\0\0\0");
    file("empty", "");
    assertThat(story.check().exitStatus()).isZero();
  }

  @Test
  void aDamagedLineIsNamed() throws IOException {
    file("damaged", HEADER + "Effect\t1\n");
    assertVoid("damaged.tsv, line 2: Effect needs 8 fields");
  }

  @Test
  void anotherVersionIsRefused() throws IOException {
    file("newer", "fenceline-drill-history\t2\n");
    assertVoid("starts with 'fenceline-drill-history\t2'");
  }

  @Test
  void aSecondMachineNeedsAnOffset() throws IOException {
    story.add(new ClockOffset(at(0), "here", 0, 0)).on("there", effect(1, 0));
    assertVoid("no clock offset was recorded for there");
  }

  @Test
  void aSlowClockHidesNoLateEffect() throws IOException {
    story.add(new ClockOffset(at(0), "here", 0, 0));
    story.add(new ClockOffset(at(0), "there", 0, 500));
    story.add(new ClockOffset(at(20_000), "there", 60_000, 500));
    assertThat(story.on("there", effect(9_992, 0)).violations())
        .containsKey("effects_after_complete");
  }

  @Test
  void anEffectWithinTheClocksErrorIsCountedApart() throws IOException {
    story.add(new ClockOffset(at(0), "here", 0, 0), new ClockOffset(at(0), "there", 0, 3_000));
    JsonNode summary = story.on("there", effect(10_021, 0)).summary();
    assertThat(summary.get("verdict").asText()).isEqualTo("held");
    assertThat(summary.at("/clocks/effects_too_close_to_call").asInt()).isOne();
  }

  @Test
  void aRevokeThatNeverCompletesIsInfinitelySlow() throws IOException {
    JsonNode revokes =
        story.add(new RevokeSent(at(30_000), 1, Scope.GRANT, 8, 3, 1)).summary().get("revokes");
    assertThat(revokes.at("/complete_ms/p50").asDouble()).isEqualTo(20);
    assertThat(revokes.at("/complete_ms/p99").asDouble()).isInfinite();
    assertThat(revokes.get("unknown_outcome").asInt()).isOne();
  }

  @Test
  void figuresFollowFromTheLines() throws Exception {
    story.add(effect(10_010, 0), new RevokeSent(at(30_000), 1, Scope.GRANT, 8, 3, 1));
    story.add(new RevokeAccepted(at(30_700), 1, 2, 1), new EpochRead(at(60_500), 8, 3, 1, 1));
    story.add(receipt(1, 30_000, 30_900, 3, 2, IdSet.of(1)));
    story.fault("split", "host", 40_000, 50_000, 2);
    story.add(new LeaseLost(at(43_000), 2), new LeaseHeld(at(50_250), 2));
    story.add(new Gauge(at(5_100), Metric.QUEUE_DEPTH, "a", 30));
    story.add(new Gauge(at(5_900), Metric.QUEUE_DEPTH, "b", 12));
    JsonNode summary = story.summary();
    assertThat(summary.at("/revokes/complete_ms/worst_10s_p99").asDouble()).isEqualTo(900);
    assertThat(summary.at("/revokes/longest_accept_stall_ms").asDouble()).isEqualTo(700);
    assertThat(summary.at("/revokes/met_open_effect_share").asDouble()).isEqualTo(0.5);
    assertThat(summary.get("healthy_fenced_share").asDouble()).isEqualTo(1.0 / 6);
    assertThat(summary.get("recovery_ms").toString()).isEqualTo("[250.0]");
    assertThat(summary.at("/queue_depth/5").asInt()).isEqualTo(42);
    assertThat(Files.readAllLines(out.resolve("series.csv")))
        .contains("10,1,20,20,20,1,0,0,3,0,0,0", "45,0,0,0,0,0,0,0,2,0,0,0");
    var plot = DocumentBuilderFactory.newInstance().newDocumentBuilder();
    assertThat(plot.parse(out.resolve("latency.svg").toFile()).getElementsByTagName("polyline"))
        .returns(3, lines -> lines.getLength());
  }

  @Test
  void aDeadNodesRequestsAreNotCountedAgainAtTheNodeThatTakesOver() throws Exception {
    story.add(new Gauge(at(1_500), Metric.LOG_REQUESTS_PER_S, "dies", 64));
    story.add(new Gauge(at(1_500), Metric.LOG_REQUESTS_PER_S, "takes-over", 0));
    story.add(new Gauge(at(3_010), Metric.LOG_REQUESTS_PER_S, "takes-over", 96));
    assertThat(story.summary().get("log_requests_peak_per_s").asInt()).isEqualTo(96);
    assertThat(Files.readAllLines(out.resolve("series.csv")).subList(2, 6))
        .map(row -> row.substring(row.lastIndexOf(',') + 1))
        .containsExactly("64", "96", "96", "0");
  }

  @Test
  void linesReadBackAsWritten() {
    Line line = receipt(4, 1, 9, 7, 1, IdSet.of(9, 0, 1, 2, 2, 5));
    StringBuilder text = new StringBuilder();
    LineFormat.append(line, text);
    assertThat(text).contains("\t0-2,5,9\t");
    assertThat(LineFormat.parse(text.substring(0, text.length() - 1))).isEqualTo(line);
    assertThat(NONE.contains(0)).isFalse();
  }

  private void file(String name, String text) throws IOException {
    Path directory = Files.createDirectories(out.resolve("history/here"));
    Files.writeString(directory.resolve(name + ".tsv"), text);
  }

  private void assertVoid(String... reasons) throws IOException {
    Verdict verdict = story.check();
    assertThat(verdict.exitStatus()).isEqualTo(2);
    assertThat(verdict.report()).contains(reasons);
  }
}

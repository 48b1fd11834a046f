package io.fenceline.drill.workload;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.fenceline.drill.workload.JobStream.Draw;
import io.fenceline.drill.workload.RevokeSchedule.Due;
import io.fenceline.drill.workload.Workload.Kind;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TrafficTest {
  private final Population population = new Population(Workloads.with(""));

  @Test
  void everyGrantHasOnePatientOneAppAndANameOfItsOwn() {
    assertThat(IntStream.range(0, 3_000).flatMap(population::grantsOf).toArray())
        .isEqualTo(IntStream.range(0, 10_000).toArray());
    assertThat(
            IntStream.range(0, 12_000)
                .mapToObj(g -> List.of(population.patientOf(g), population.scopeOf(g))))
        .doesNotHaveDuplicates();
    for (int app = 0; app < 20; app++) {
      for (int n = 0; n < population.sizeOf(app); n++) {
        assertThat(population.appOf(population.grantOf(app, n))).isEqualTo(app);
      }
    }
  }

  @Test
  void appsFollowTheirSkewInOrderOfRank() {
    List<Integer> sizes = IntStream.range(0, 20).map(population::sizeOf).boxed().toList();

    assertThat(sizes).isSortedAccordingTo(Comparator.reverseOrder());
    assertThat(sizes.stream().mapToInt(Integer::intValue).sum()).isEqualTo(10_000);
    assertThat(sizes.get(0)).isCloseTo(10 * sizes.get(9), withinPercentage(1));
  }

  @Test
  void jobsHaveTheStatedTimesSkewAndLateImports() {
    JobStream stream = new JobStream(Workloads.faults(""), population);
    List<Draw> jobs = Stream.generate(stream::next).limit(200_000).toList();
    int[] micros = jobs.stream().mapToInt(Draw::effectMicros).sorted().toArray();
    List<Draw> imports = jobs.stream().filter(job -> job.kind() == Kind.IMPORTER).toList();
    double harmonic = IntStream.rangeClosed(1, 10_000).mapToDouble(k -> Math.pow(k, -0.9)).sum();

    assertThat(micros[100_000]).isCloseTo(5_000, withinPercentage(2));
    assertThat(micros[198_000]).isCloseTo(25_000, withinPercentage(3));
    assertThat(Collections.max(jobs.stream().collect(groupingBy(Draw::grant, counting())).values()))
        .isCloseTo(Math.round(200_000 / harmonic), withinPercentage(3));
    assertThat(jobs.stream().filter(Draw::held).map(Draw::kind)).containsOnly(Kind.IMPORTER);
    assertThat(imports.stream().filter(Draw::held).count())
        .isCloseTo(imports.size() / 5L, withinPercentage(4));
  }

  @Test
  void aPhaseHasItsRateAndBurstsArriveTogether() {
    Workload workload =
        Workloads.with(
            """
            'revokes': [{'from_s': 2, 'to_s': 12, 'per_s': 100, 'pick': 'one_app',
                         'burst_every_s': 5, 'regrant_share': 0.5, 'regrant_after_s': 1}]
            """);
    List<Due> schedule = RevokeSchedule.of(workload, population);

    assertThat(schedule).hasSize(1_000).isEqualTo(RevokeSchedule.of(workload, population));
    assertThat(schedule.stream().map(Due::atS).distinct()).containsExactly(2.0, 7.0);
    assertThat(schedule).allMatch(due -> population.appOf(due.grant()) == 0);
    assertThat(schedule.stream().filter(Due::regrant).count()).isBetween(440L, 560L);
  }
}

package io.fenceline.drill.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkloadReaderTest {
  @Test
  void readsEveryShippedWorkload() throws IOException {
    try (Stream<Path> listing = Files.list(Path.of("../../workloads"))) {
      List<Path> files = listing.filter(file -> !file.endsWith("README.md")).toList();
      assertThat(files).isNotEmpty();
      for (Path file : files) {
        assertThat(file).hasFileName(Workload.read(file).name() + ".json");
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          'colour': 1                                                             | unknown field colour
          'network': {'loss': 1}                                                  | unknown field network.loss
          'seed': 2                                                               | Duplicate field 'seed'
          'revokes': {}                                                           | revokes must be a list
          'revokes': [{'from_s': 0, 'to_s': 1, 'per_s': 1, 'pick': 'cold'}]       | revokes[0].pick must be one of uniform
          'revokes': [{'from_s': 0, 'to_s': 1, 'pick': 'hot'}]                    | missing field revokes[0].per_s
          'revokes': [{'from_s': 0, 'to_s': 61, 'per_s': 1, 'pick': 'hot'}]       | revokes[0].to_s must be a number from 0 to 60
          'bulk_revokes': [{'at_s': 1, 'app_rank': 21}]                           | app_rank must be a number from 1 to 20
          'faults': [{'at_s': 1, 'kind': 'melt', 'target': 'host'}]               | but is "melt"
          'faults': [{'at_s': 1, 'kind': 'kill', 'target': 'sink'}]               | faults[0].target must be one of
          'faults': [{'at_s': 1, 'kind': 'kill', 'target': 'host', 'ms': 5}]      | unknown field faults[0].ms
          'faults': [{'at_s': 1, 'kind': 'delay', 'target': 'host'}]              | missing field faults[0].ms
          'faults': [{'at_s': '1', 'kind': 'kill', 'target': 'host'}]             | at_s must be a number
          'faults': [{'at_s': 1, 'kind': 'kill', 'target': 'host', 'count': 1.5}] | count must be a whole number
          'faults': [{'at_s': 1, 'kind': 'kill', 'target': 'host', 'count': 5}]   | faults[0].count is 5
          'faults': [{'at_s': 1, 'kind': 'kill', 'target': 'host', 'same_as': 'x'}] | names no earlier fault
          'faults': [{'at_s': 1, 'kind': 'kill', 'target': 'host', 'until_s': 9}] | until_s needs every_s
          'faults': [{'at_s': 1, 'kind': 'split', 'target': 'host', 'one_way': 'both'}] | must be one of in, out
          """)
  void namesWhatIsWrong(String fields, String message) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Workloads.with(fields))
        .withMessageContaining(message);
  }

  @Test
  void namesAMisspelledFieldRatherThanTheOneThatIsMissed() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Workloads.parse(Workloads.textWith("").replace("patients", "patents")))
        .withMessageContaining("unknown field grants.patents");
  }

  @Test
  void everyRandomMixIsValidAndHasEveryKindOfFault() {
    for (long seed = 0; seed < 100; seed++) {
      Workload mix = Workloads.parse(RandomMix.json(seed, (int) (seed % 2) * 4));
      assertThat(mix.faults()).extracting(Fault::action).contains(Fault.Action.values());
      assertThat(mix.revokes()).extracting(Workload.Phase::pick).contains(Workload.Pick.values());
    }
    assertThat(RandomMix.json(7, 0))
        .isEqualTo(RandomMix.json(7, 0))
        .isNotEqualTo(RandomMix.json(8, 0));
  }
}

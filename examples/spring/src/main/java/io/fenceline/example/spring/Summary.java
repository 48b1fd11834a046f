package io.fenceline.example.spring;

import static java.util.stream.Collectors.joining;

import io.fenceline.spring.GuardedEntity;
import jakarta.persistence.Entity;
import jakarta.persistence.Id;
import jakarta.persistence.Table;
import java.util.List;

@Entity
@Table(name = "summaries")
class Summary extends GuardedEntity {
  @Id String patient;
  String scopes;
  double mean;

  /** It dies with any one of its inputs. */
  static Summary of(List<Observation> inputs) {
    Summary summary = new Summary();
    summary.patient = inputs.get(0).patient;
    summary.scopes =
        inputs.stream().map(input -> input.scope).distinct().sorted().collect(joining("+"));
    summary.mean = inputs.stream().mapToDouble(input -> input.value).average().orElseThrow();
    summary.deriveFrom(inputs);
    return summary;
  }

  String line() {
    return scopes + ",mean," + mean + "\n";
  }
}

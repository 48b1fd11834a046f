package io.fenceline.guard.internal.core;

import static io.fenceline.guard.spi.ApplicationCode.organisation;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ApplicationCodeTest {
  @ParameterizedTest
  @CsvSource({
    "com.google.someone.service, com.google.common.util.concurrent",
    "io.github.someone.service, io.github.resilience4j.retry",
    "com.github.someone, com.github.benmanes.caffeine.cache",
    "org.apache.someone.service, org.apache.kafka.clients",
    "uk.co.someone.service, uk.co.real_logic.sbe"
  })
  void aLibraryUnderASharedDomainIsNotTakenForTheApplication(String own, String library) {
    assertThat(organisation(library)).isNotEqualTo(organisation(own));
  }

  @ParameterizedTest
  @CsvSource({"com.acme.service, com.acme.tasks", "io.github.someone.web, io.github.someone"})
  void anApplicationsOtherPackagesAreItsOwn(String own, String other) {
    assertThat(organisation(other)).isEqualTo(organisation(own));
  }
}

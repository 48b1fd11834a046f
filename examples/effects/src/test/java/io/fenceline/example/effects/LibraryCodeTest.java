package io.fenceline.example.effects;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.MoreExecutors;
import io.fenceline.guard.internal.core.ApplicationCode;
import io.fenceline.harness.KnownBug;
import io.netty.bootstrap.Bootstrap;
import org.junit.jupiter.api.Test;

class LibraryCodeTest {
  @Test
  void libraryUnderASharedDomainIsNotTakenForTheApplication() {
    ApplicationCode.addPackage("com.google.someone.service");
    assertThat(ApplicationCode.contains(MoreExecutors.class)).as("a library's class").isFalse();
  }

  @Test
  @KnownBug(name = "library-passes-for-application", failsWith = "a library's class")
  void libraryOfTheSameOrganisationIsNotTakenForTheApplication() {
    ApplicationCode.addPackage("io.netty.someone.service");
    assertThat(ApplicationCode.contains(Bootstrap.class)).as("a library's class").isFalse();
  }
}

package io.fenceline.effects;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.MoreExecutors;
import io.fenceline.guard.spi.ApplicationCode;
import io.netty.bootstrap.Bootstrap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.platform.commons.annotation.Testable;

class LibraryCodeTest {
  @Test
  void libraryUnderASharedDomainIsNotTakenForTheApplication() {
    ApplicationCode.addPackage("com.google.someone.service");
    assertThat(ApplicationCode.contains(MoreExecutors.class)).as("a library's class").isFalse();
  }

  @Test
  void libraryOfTheSameOrganisationIsNotTakenForTheApplication() {
    ApplicationCode.addPackage("io.netty.someone.service");
    assertThat(ApplicationCode.contains(Bootstrap.class)).as("a library's class").isFalse();
  }

  @Test
  void anApplicationsOtherPackagesAreItsOwnOnlyInItsJar() {
    ApplicationCode.add(TempDir.class);
    assertThat(ApplicationCode.contains(Test.class)).as("a class of that jar").isTrue();
    assertThat(ApplicationCode.contains(Testable.class)).as("one of another").isFalse();
  }
}

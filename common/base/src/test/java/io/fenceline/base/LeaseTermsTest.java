package io.fenceline.base;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.api.Test;

class LeaseTermsTest {
  @Test
  void everyAllowedLeaseKeepsThePromiseOnTheWorstClocks() {
    for (int millis = LeaseTerms.MIN_LEASE_MILLIS;
        millis <= LeaseTerms.MAX_LEASE_MILLIS;
        millis++) {
      LeaseTerms terms = new LeaseTerms(millis);
      double fenceWaitMillis = terms.fenceWaitNanos() / 1e6;
      assertThat(millis / 0.9 + 100).isLessThanOrEqualTo(terms.boundMillis());
      assertThat(fenceWaitMillis / 1.1).isGreaterThan(terms.boundMillis() - 0.001);
      assertThat(fenceWaitMillis / 0.9).isLessThan(5_000);
    }
    assertThat(LeaseTerms.DEFAULT.boundMillis()).isEqualTo(4_000);
  }

  @Test
  void aLongerLeaseIsRefused() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new LeaseTerms(3_501))
        .withMessageContaining("5 s promise");
  }
}

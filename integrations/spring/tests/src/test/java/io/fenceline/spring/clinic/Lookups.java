package io.fenceline.spring.clinic;

import org.springframework.cache.annotation.Cacheable;
import org.springframework.stereotype.Service;

@Service
class Lookups {
  private final Charts charts;

  Lookups(Charts charts) {
    this.charts = charts;
  }

  @Cacheable("codes")
  String code(String code) {
    return "the name of " + code;
  }

  @Cacheable("bodies")
  String body(String id) {
    return chart(id).body;
  }

  @Cacheable("charts")
  Chart chart(String id) {
    return charts.findById(id).orElseThrow();
  }

  @Cacheable(cacheNames = "slow", sync = true)
  String slow(String id) {
    Clinic.awaitTest(id);
    return chart(id).body;
  }
}

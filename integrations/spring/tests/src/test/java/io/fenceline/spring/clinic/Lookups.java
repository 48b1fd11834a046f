package io.fenceline.spring.clinic;

import jakarta.persistence.EntityManager;
import org.hibernate.Hibernate;
import org.springframework.cache.annotation.CachePut;
import org.springframework.cache.annotation.Cacheable;
import org.springframework.stereotype.Service;

@Service
class Lookups {
  private final Charts charts;
  private final EntityManager entities;

  Lookups(Charts charts, EntityManager entities) {
    this.entities = entities;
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

  @Cacheable(cacheNames = "pages", key = "#p0")
  String render(String id, String text) {
    return text;
  }

  @Cacheable(cacheNames = "texts", unless = "#result == null")
  String find(String id) {
    return charts.findById(id).map(Chart::text).orElse(null);
  }

  @CachePut(cacheNames = "texts", key = "#p0")
  String create(String id, String body) {
    return charts.save(new Chart(id, body)).body;
  }

  @Cacheable("titles")
  String titleOfItem(String id) {
    return entities.find(Item.class, id).chart.text();
  }

  @Cacheable("fetched")
  Chart withItems(String id) {
    Chart chart = charts.findById(id).orElseThrow();
    Hibernate.initialize(chart.items);
    return chart;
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

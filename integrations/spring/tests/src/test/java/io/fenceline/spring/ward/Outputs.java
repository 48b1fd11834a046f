package io.fenceline.spring.ward;

import org.springframework.beans.factory.annotation.Value;
import org.springframework.cache.Cache;
import org.springframework.cache.CacheManager;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.client.RestClient;

/** Lets a text out in every way, each of which may be refused. */
@RestController
class Outputs {
  private final RestClient partner;
  private final Cache cache;
  private final JdbcTemplate sql;

  Outputs(
      RestClient.Builder clients,
      @Value("${partner}") String url,
      CacheManager caches,
      JdbcTemplate sql) {
    partner = clients.baseUrl(url).build();
    cache = caches.getCache("texts");
    this.sql = sql;
  }

  /** The id is that of a row to overwrite, and of a cache's entry. */
  void letOut(String text, String id) {
    Ward.attempt(() -> partner.post().body(id + ":" + text).retrieve().toBodilessEntity());
    Ward.attempt(() -> cache.put(id, text));
    Ward.attempt(() -> sql.update("UPDATE person SET name = ? WHERE id = ?", text, id));
  }

  @GetMapping("/cached")
  String cached(String id) {
    return String.valueOf(cache.get(id, String.class));
  }
}

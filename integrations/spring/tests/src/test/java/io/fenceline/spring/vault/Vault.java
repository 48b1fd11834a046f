package io.fenceline.spring.vault;

import io.fenceline.data.Tickets;
import io.fenceline.encryption.KeyRing;
import io.fenceline.guard.Guard;
import io.fenceline.guard.Refused;
import io.fenceline.spring.EncryptedColumns;
import io.fenceline.spring.EncryptedText;
import io.fenceline.spring.Markers;
import io.fenceline.spring.ValkeyCache;
import io.fenceline.spring.app.Security;
import io.fenceline.valkey.GuardedValkey;
import io.fenceline.valkey.JedisScripts;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.UUID;
import org.springframework.beans.factory.annotation.Value;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.cache.Cache;
import org.springframework.cache.annotation.CacheEvict;
import org.springframework.cache.annotation.Cacheable;
import org.springframework.cache.annotation.EnableCaching;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Import;
import org.springframework.data.jpa.repository.JpaRepository;
import org.springframework.data.jpa.repository.Modifying;
import org.springframework.data.jpa.repository.Query;
import org.springframework.data.jpa.repository.config.EnableJpaRepositories;
import org.springframework.transaction.annotation.Transactional;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RestController;
import redis.clients.jedis.Jedis;

/** A service whose data is encrypted, in a plain table and in a cache that its instances share. */
@EnableAutoConfiguration
@EnableJpaRepositories(considerNestedRepositories = true)
@EnableCaching
@Import(Security.class)
@RestController
public class Vault {
  interface Letters extends JpaRepository<Letter, UUID> {
    @Modifying
    @Query("UPDATE Letter SET body = :body WHERE id = :id")
    void put(UUID id, EncryptedText body);
  }

  private final Letters letters;
  private final EncryptedColumns columns;

  Vault(Letters letters, EncryptedColumns columns) {
    this.letters = letters;
    this.columns = columns;
  }

  public static void main(String[] arguments) {
    SpringApplication.run(Vault.class, arguments);
  }

  /** The tests ask one thing at a time, so one connection will do. */
  @Bean
  static Cache bodies(
      Guard guard, @Value("${valkey}") int port, @Value("${fenceline.keyring}") String file) {
    var scripts = new JedisScripts(new Jedis("127.0.0.1", port, 60_000));
    var store = new GuardedValkey(guard, KeyRing.following(Path.of(file)), scripts, "bodies:");
    return new ValkeyCache("bodies", store, Duration.ofHours(1));
  }

  @PostMapping("/letters")
  String add(String text) {
    var letter = new Letter();
    letter.setBody(text);
    return letters.save(letter).id.toString();
  }

  @GetMapping("/letters/{id}")
  Letter read(@PathVariable UUID id) {
    return letters.findById(id).orElseThrow();
  }

  @PostMapping("/letters/{id}/view")
  @Transactional
  void view(@PathVariable UUID id) {
    read(id).viewed = true;
  }

  @PostMapping("/letters/{id}/copy")
  String copy(@PathVariable UUID id) {
    var letter = new Letter();
    letter.body = read(id).body;
    return letters.save(letter).id.toString();
  }

  @PostMapping("/letters/{id}/overwrite")
  @Transactional
  void overwrite(@PathVariable UUID id, UUID from) {
    letters.put(id, read(from).body);
  }

  @PostMapping("/withdrawn")
  @Transactional
  String addAndEmpty() {
    var letter = new Letter();
    letter.setBody("draft");
    letters.save(letter).setBody(null);
    letters.flush();
    return letter.id.toString();
  }

  /** The request has no ticket, and the value's is revoked between the flush and the commit. */
  @PostMapping("/late")
  @Transactional
  void addLate(String ticket) throws InterruptedException {
    var letter = new Letter();
    letter.body = EncryptedText.of("late", Tickets.parse(ticket));
    Markers.print("[flushed " + letters.saveAndFlush(letter).id + "]");
    while (!Files.exists(Path.of(letter.id + ".go"))) {
      Thread.sleep(5);
    }
  }

  @GetMapping("/letters/{id}/body")
  @Cacheable("bodies")
  public String body(@PathVariable UUID id) {
    Markers.print("[missed " + id + "]");
    return read(id).getBody();
  }

  /** A key that hides its value from logs. */
  public record Masked(UUID id) {
    @Override
    public String toString() {
      return "****";
    }
  }

  @GetMapping("/letters/{id}/masked")
  @Cacheable(cacheNames = "bodies", key = "new io.fenceline.spring.vault.Vault$Masked(#id)")
  public String masked(@PathVariable UUID id) {
    return body(id);
  }

  @GetMapping("/letters/{id}/closed")
  @Cacheable("bodies")
  public EncryptedText closed(@PathVariable UUID id) {
    var unused = body(id);
    return read(id).body;
  }

  @PostMapping("/clear")
  @CacheEvict(cacheNames = "bodies", allEntries = true)
  public void clear() {}

  @PostMapping("/purge")
  long purge() {
    return columns.purge();
  }

  @PostMapping("/rewrite")
  String rewrite() throws Refused, InterruptedException {
    columns.rewrite();
    return columns.census().text();
  }
}

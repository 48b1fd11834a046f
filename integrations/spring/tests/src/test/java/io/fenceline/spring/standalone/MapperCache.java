package io.fenceline.spring.standalone;

import io.fenceline.base.Ticket;
import io.fenceline.guard.Guard;
import io.fenceline.guard.GuardOptions;
import io.fenceline.jdbc.GuardedDataSource;
import java.nio.file.Path;
import java.time.Duration;
import org.apache.ibatis.annotations.CacheNamespace;
import org.apache.ibatis.annotations.Select;
import org.apache.ibatis.mapping.Environment;
import org.apache.ibatis.session.Configuration;
import org.apache.ibatis.session.SqlSessionFactoryBuilder;
import org.apache.ibatis.transaction.jdbc.JdbcTransactionFactory;
import org.postgresql.ds.PGSimpleDataSource;

/** Reads a chart through MyBatis's cache, with no starter, before and after its revoke. */
public final class MapperCache {
  private MapperCache() {}

  @CacheNamespace
  interface Charts {
    @Select("SELECT body FROM chart WHERE id = #{id}")
    String body(String id);
  }

  /** Arguments: HOST_DIRECTORY DATABASE_URL CHART CHARTS_TICKET READERS_TICKET. */
  public static void main(String[] args) throws Exception {
    try (var guard = Guard.open(GuardOptions.of(Path.of(args[0]), "mapper", "test", "tests"))) {
      guard.awaitLease(Duration.ofSeconds(30));
      var database = new PGSimpleDataSource();
      database.setUrl(args[1]);
      var guarded = new GuardedDataSource(guard, database);
      var settings = new Configuration(new Environment("e", new JdbcTransactionFactory(), guarded));
      settings.addMapper(Charts.class);
      var sessions = new SqlSessionFactoryBuilder().build(settings);
      for (String when : new String[] {"before", "after"}) {
        while (when.equals("after") && !guard.isKnownRevoked(Ticket.parse(args[3]))) {
          Thread.sleep(10);
        }
        guard.run(
            Ticket.parse(args[4]),
            permit -> {
              try (var session = sessions.openSession()) {
                System.out.println(when + " " + session.getMapper(Charts.class).body(args[2]));
              }
            });
      }
    }
  }
}

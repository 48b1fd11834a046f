package io.fenceline.spring;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.Leftovers;
import io.fenceline.client.StatedSweep;
import io.fenceline.data.Erasure;
import io.fenceline.data.Purger;
import io.fenceline.guard.Guard;
import io.fenceline.jdbc.DatabaseErasure;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import javax.sql.DataSource;
import org.springframework.beans.factory.BeanFactory;
import org.springframework.jdbc.datasource.lookup.AbstractRoutingDataSource;

/** Starts a purger that states its erasure for each declared store. */
final class StatedStores {
  private record Eraser(Erasure store) implements StatedSweep.Eraser {
    @Override
    public Leftovers erase(long through) throws Exception {
      Erasure.Left left = store.erase(through);
      return new Leftovers(left.kept(), left.exceptions());
    }

    @Override
    public String mark() throws Exception {
      return store.mark();
    }

    @Override
    public boolean wasRestoredSince(String mark) throws Exception {
      return store.wasRestoredSince(mark);
    }
  }

  private StatedStores() {}

  /** Takes the name of each store's bean, and returns what stops them all. */
  static Runnable start(Guard guard, Path profile, Map<String, String> stores, BeanFactory beans)
      throws IOException, SQLException {
    Map<String, Eraser> erasers = new LinkedHashMap<>();
    for (Map.Entry<String, String> store : stores.entrySet()) {
      erasers.put(store.getKey(), new Eraser(erasureOf(guard, store.getValue(), beans)));
    }
    FencelineClient client = FencelineClient.open(profile);
    List<Purger> purgers = new ArrayList<>();
    erasers.forEach((name, eraser) ->
        purgers.add(
            Purger.start(guard, new StatedSweep(client, name, guard::position, eraser)::runIfDue)));
    return () -> {
      purgers.forEach(Purger::close);
      client.close();
    };
  }

  /** A router's statement would be true of only one of its databases. */
  private static Erasure erasureOf(Guard guard, String name, BeanFactory beans)
      throws SQLException {
    Object bean = beans.getBean(name);
    if (bean instanceof Erasure own) {
      return own;
    }
    List<DataSource> pools =
        bean instanceof DataSource source && !source.isWrapperFor(AbstractRoutingDataSource.class)
            ? beans.getBean(DataSources.class).guardedPools(name)
            : List.of();
    if (pools.size() != 1) {
      throw new UnsafeWiringException(
          "fenceline.erasure.stores names the bean '" + name + "', which is not one store",
          "Name the guarded pool of one database, or an Erasure.");
    }
    return new DatabaseErasure(guard, pools.get(0));
  }
}

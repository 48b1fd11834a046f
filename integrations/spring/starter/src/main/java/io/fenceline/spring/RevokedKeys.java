package io.fenceline.spring;

import io.fenceline.base.Ticket;
import java.sql.PreparedStatement;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import org.hibernate.event.spi.EventSource;
import org.hibernate.event.spi.MergeContext;
import org.hibernate.event.spi.MergeEvent;
import org.hibernate.event.spi.MergeEventListener;
import org.hibernate.event.spi.PersistContext;
import org.hibernate.event.spi.PersistEvent;
import org.hibernate.event.spi.PersistEventListener;
import org.hibernate.persister.entity.AbstractEntityPersister;

/**
 * Deletes the revoked row that holds a saved entity's key. A lookup passes over that row, so
 * Hibernate takes the entity for new, and its insert would fail until the row is purged.
 */
final class RevokedKeys implements MergeEventListener, PersistEventListener {
  @Override
  public void onMerge(MergeEvent event) {
    free(event.getSession(), event.getResult());
  }

  @Override
  public void onMerge(MergeEvent event, MergeContext cascade) {
    onMerge(event);
  }

  @Override
  public void onPersist(PersistEvent event) {
    free(event.getSession(), event.getObject());
  }

  @Override
  public void onPersist(PersistEvent event, PersistContext cascade) {
    onPersist(event);
  }

  private static void free(EventSource session, Object entity) {
    Work work = Work.orNull();
    List<Ticket> revoked = work == null ? List.of() : work.passedOver();
    if (revoked.isEmpty()
        || !(entity instanceof GuardedEntity)
        || !(session.getEntityPersister(null, entity) instanceof AbstractEntityPersister mapped)) {
      return;
    }
    String[] key = mapped.getRootTableKeyColumnNames();
    String sql =
        Arrays.stream(key)
            .map(column -> column + " = ?")
            .collect(
                Collectors.joining(
                    " AND ",
                    "DELETE FROM " + mapped.getRootTableName() + " WHERE ",
                    " AND tickets && ?::text[]"));
    Object id = session.getContextEntityIdentifier(entity);
    session.doWork(connection -> {
      try (PreparedStatement delete = connection.prepareStatement(sql)) {
        mapped.getIdentifierType().nullSafeSet(delete, id, 1, session);
        delete.setObject(
            key.length + 1, revoked.stream().map(Ticket::toString).toArray(String[]::new));
        delete.executeUpdate();
      }
    });
  }
}

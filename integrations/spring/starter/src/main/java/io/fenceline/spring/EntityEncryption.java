package io.fenceline.spring;

import io.fenceline.data.Ticketed;
import io.fenceline.encryption.EncryptedValues;
import io.fenceline.guard.Permit;
import io.fenceline.guard.Refused;
import jakarta.persistence.EntityManagerFactory;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.hibernate.engine.spi.SessionFactoryImplementor;
import org.hibernate.event.service.spi.EventListenerRegistry;
import org.hibernate.event.spi.EventType;
import org.hibernate.event.spi.PostLoadEvent;
import org.hibernate.event.spi.PreInsertEventListener;
import org.hibernate.event.spi.PreUpdateEventListener;
import org.hibernate.persister.entity.EntityPersister;
import org.jspecify.annotations.Nullable;

/**
 * Ties each {@link EncryptedText} to its row as Hibernate loads it, and encrypts it as it is saved.
 */
record EntityEncryption(
    EncryptedValues values,
    Reads reads,
    Map<EntityPersister, List<EncryptedColumn>> columns,
    Map<String, StoredColumn> byName) {
  /** Returns the factory's columns. */
  static List<StoredColumn> install(
      EncryptedValues values, Reads reads, EntityManagerFactory entities) {
    var factory = entities.unwrap(SessionFactoryImplementor.class);
    Map<EntityPersister, List<EncryptedColumn>> columns = new HashMap<>();
    factory
        .getMappingMetamodel()
        .forEachEntityDescriptor(entity -> columns.put(entity, EncryptedColumn.allOf(entity)));
    // Subclasses share their superclass's.
    Map<String, EncryptedColumn> byPlace = new TreeMap<>();
    Set<String> names = new HashSet<>();
    for (EncryptedColumn column : columns.values().stream().flatMap(List::stream).toList()) {
      EncryptedColumn same = byPlace.put(column.table() + "." + column.column(), column);
      if (same == null ? !names.add(column.name()) : !same.name().equals(column.name())) {
        throw new UnsafeWiringException(
            "@EncryptedAs(\""
                + column.name()
                + "\") names two columns, or one that has another name too",
            "Give each column one name of its own.");
      }
    }
    Map<String, StoredColumn> byName = new TreeMap<>();
    byPlace
        .values()
        .forEach(each -> byName.put(each.name(), new StoredColumn(values, entities, each)));
    if (!byName.isEmpty()) {
      new EntityEncryption(values, reads, columns, byName)
          .listenTo(factory.getServiceRegistry().requireService(EventListenerRegistry.class));
    }
    return List.copyOf(byName.values());
  }

  private void listenTo(EventListenerRegistry registry) {
    PreInsertEventListener inserts =
        event -> {
          encrypt(event.getPersister(), event.getEntity(), event.getId(), event.getState());
          return false;
        };
    PreUpdateEventListener updates =
        event -> {
          encrypt(event.getPersister(), event.getEntity(), event.getId(), event.getState());
          return false;
        };
    registry.getEventListenerGroup(EventType.PRE_INSERT).appendListener(inserts);
    registry.getEventListenerGroup(EventType.PRE_UPDATE).appendListener(updates);
    // First, so that a @PostLoad method can open them.
    registry.getEventListenerGroup(EventType.POST_LOAD).prependListener(this::place);
  }

  private EncryptedColumn.Cell cellOf(EncryptedColumn column, Object id) {
    return new EncryptedColumn.Cell(reads, Objects.requireNonNull(byName.get(column.name())), id);
  }

  private void place(PostLoadEvent event) {
    for (EncryptedColumn column : columns.getOrDefault(event.getPersister(), List.of())) {
      if (event.getPersister().getValue(event.getEntity(), column.position())
          instanceof EncryptedText value) {
        value.isIn(cellOf(column, event.getId()));
      }
    }
  }

  /**
   * An update writes unchanged values too, and must bring back neither a revoked one nor an old
   * key.
   */
  @SuppressWarnings("ReferenceEquality")
  private void encrypt(
      EntityPersister mapping, Object entity, Object id, @Nullable Object[] state) {
    for (EncryptedColumn column : columns.getOrDefault(mapping, List.of())) {
      if (state[column.position()] instanceof EncryptedText value) {
        Ticketed<byte[]> plain = value.toStore();
        EncryptedText stored = plain == null ? null : encrypt(plain, cellOf(column, id));
        state[column.position()] = stored == null ? null : stored.forStatement();
        // An insert has the state from its persist(), and the entity may have been changed since.
        if (mapping.getValue(entity, column.position()) == value) {
          mapping.setValue(entity, column.position(), stored);
        }
      }
    }
  }

  private EncryptedText encrypt(Ticketed<byte[]> plain, EncryptedColumn.Cell cell) {
    Work work = Work.orNull();
    if (work == null || Permit.current() == null) {
      throw new IllegalStateException(
          "nothing would check the commit of "
              + cell.column().name()
              + " on this thread: save it inside Work.begin(guard)");
    }
    try {
      var stored =
          new EncryptedText(
              values.encrypt(plain, cell.column().contextOf(cell.id())).forCurrentWork());
      stored.isIn(cell);
      work.holdings().writes(plain.tickets());
      return stored;
    } catch (Refused refused) {
      throw Work.refusal(refused);
    }
  }
}

package io.fenceline.spring;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.data.Ticketed;
import io.fenceline.encryption.Unopened;
import io.fenceline.guard.Refused;
import java.lang.annotation.Annotation;
import java.lang.reflect.Field;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.hibernate.metamodel.mapping.AttributeMapping;
import org.hibernate.metamodel.mapping.BasicValuedModelPart;
import org.hibernate.metamodel.mapping.EntityValuedModelPart;
import org.hibernate.metamodel.mapping.PluralAttributeMapping;
import org.hibernate.persister.entity.EntityPersister;
import org.jspecify.annotations.Nullable;
import org.springframework.util.ReflectionUtils;

/**
 * A field of the type {@link EncryptedText}, in a mapping that has been checked.
 *
 * @param name its {@link EncryptedAs}
 * @param entity the name of the root of its entity's hierarchy
 * @param position its index in the entity's state
 * @param table as SQL, like the two columns
 */
record EncryptedColumn(
    String name, String entity, int position, String table, String idColumn, String column) {
  /** Java and JDBC give each of them the same text. */
  private static final Set<Class<?>> IDS =
      Set.of(String.class, UUID.class, Long.class, Integer.class);

  /** One row's value of a column. */
  record Cell(Reads reads, StoredColumn column, Object id) {
    /** Null if the value is revoked. */
    @Nullable Ticketed<byte[]> open(byte[] stored) {
      try {
        return column.open(id, stored);
      } catch (Unopened why) {
        if (why.reason() == Unopened.Reason.REVOKED) {
          return null;
        } else if (why.getCause() instanceof Refused refused) {
          throw Work.refusal(refused);
        }
        throw Objections.raise(
            new IllegalStateException(
                "cannot open a value of " + column.name() + ": " + why.getMessage(), why));
      }
    }
  }

  /** A column of the type numeric gives an entity's 17 back as 17.00. */
  byte[] contextOf(Object id) {
    Object asInEntity =
        id instanceof BigDecimal number ? number.stripTrailingZeros().toPlainString() : id;
    return ("jpa/" + name + "/" + asInEntity).getBytes(UTF_8);
  }

  /** Refuses an entity that has such a field, and any other that may hold a patient's data. */
  static List<EncryptedColumn> allOf(EntityPersister entity) {
    List<AttributeMapping> attributes = new ArrayList<>();
    entity.forEachAttributeMapping((AttributeMapping each) -> attributes.add(each));
    List<EncryptedColumn> columns =
        attributes.stream()
            .filter(EncryptedColumn::isEncrypted)
            .map(each -> of(entity, each))
            .toList();
    for (AttributeMapping attribute : attributes) {
      if (!columns.isEmpty() && !isEncrypted(attribute) && mayHoldData(entity, attribute)) {
        throw unsafe(
            entity,
            attribute,
            "is stored readable beside encrypted columns, and would outlive a revoke",
            "Make it an EncryptedText, or mark it with @NoPatientData.");
      }
    }
    return columns;
  }

  private static boolean isEncrypted(AttributeMapping attribute) {
    return attribute.getJavaType().getJavaTypeClass() == EncryptedText.class;
  }

  private static boolean mayHoldData(EntityPersister entity, AttributeMapping attribute) {
    Object element =
        attribute instanceof PluralAttributeMapping many ? many.getElementDescriptor() : attribute;
    boolean isVersion =
        entity.isVersioned()
            && entity
                .getVersionMapping()
                .getVersionAttribute()
                .getAttributeName()
                .equals(attribute.getAttributeName());
    return !(element instanceof EntityValuedModelPart)
        && !isVersion
        && annotation(entity, attribute, NoPatientData.class) == null;
  }

  private static EncryptedColumn of(EntityPersister entity, AttributeMapping attribute) {
    EncryptedAs named = annotation(entity, attribute, EncryptedAs.class);
    if (named == null || !named.value().matches("[\\w.-]+")) {
      throw unsafe(
          entity,
          attribute,
          "has no name to bind its values to",
          "Give it one such as @EncryptedAs(\"letter.body\").");
    }
    if (GuardedEntity.class.isAssignableFrom(entity.getMappedClass())) {
      throw unsafe(
          entity,
          attribute,
          "is in a protected table, where a census of keys would miss hidden rows",
          "Make it a String, or keep it in a plain table.");
    }
    if (!(attribute instanceof BasicValuedModelPart value)
        || !value.isNullable()
        || value.isLob()
        || value.isFormula()) {
      throw unsafe(
          entity,
          attribute,
          "cannot be set to null when it is revoked",
          "Map it to a nullable column of the type bytea.");
    }
    if (!(entity.getIdentifierMapping() instanceof BasicValuedModelPart id)
        || !IDS.contains(id.getJavaType().getJavaTypeClass())
        || id.getJdbcMapping().getValueConverter() != null
        || entity.getGenerator().generatedOnExecution()
        || !id.getContainingTableExpression().equals(value.getContainingTableExpression())) {
      throw unsafe(
          entity,
          attribute,
          "cannot be bound to its row's id before the insert",
          "Keep it in the table of a String, UUID, Long or Integer id that is not an IDENTITY.");
    }
    return new EncryptedColumn(
        named.value(),
        entity.getRootEntityName(),
        attribute.getStateArrayPosition(),
        value.getContainingTableExpression(),
        id.getSelectionExpression(),
        value.getSelectionExpression());
  }

  private static <T extends Annotation> @Nullable T annotation(
      EntityPersister entity, AttributeMapping attribute, Class<T> type) {
    Field field = ReflectionUtils.findField(entity.getMappedClass(), attribute.getAttributeName());
    return field == null ? null : field.getAnnotation(type);
  }

  private static UnsafeWiringException unsafe(
      EntityPersister entity, AttributeMapping attribute, String cause, String remedy) {
    return new UnsafeWiringException(
        entity.getEntityName() + "." + attribute.getAttributeName() + " " + cause, remedy);
  }
}

package io.fenceline.spring;

import jakarta.persistence.AttributeConverter;
import jakarta.persistence.Converter;
import org.hibernate.boot.model.TypeContributions;
import org.hibernate.boot.model.TypeContributor;
import org.hibernate.service.ServiceRegistry;
import org.jspecify.annotations.Nullable;

/** Maps an {@link EncryptedText} to its encrypted bytes. Hibernate finds it as a service. */
@Converter(autoApply = true)
public final class EncryptedTextType
    implements TypeContributor, AttributeConverter<EncryptedText, byte[]> {
  @Override
  public void contribute(TypeContributions types, ServiceRegistry services) {
    types.contributeAttributeConverter(EncryptedTextType.class);
  }

  @Override
  public byte @Nullable [] convertToDatabaseColumn(@Nullable EncryptedText value) {
    return value == null ? null : value.stored();
  }

  @Override
  public @Nullable EncryptedText convertToEntityAttribute(byte @Nullable [] stored) {
    return stored == null ? null : new EncryptedText(stored);
  }
}

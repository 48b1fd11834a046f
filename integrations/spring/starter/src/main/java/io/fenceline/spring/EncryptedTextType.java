package io.fenceline.spring;

import java.sql.Types;
import org.hibernate.boot.model.TypeContributions;
import org.hibernate.boot.model.TypeContributor;
import org.hibernate.service.ServiceRegistry;
import org.hibernate.type.descriptor.WrapperOptions;
import org.hibernate.type.descriptor.java.AbstractClassJavaType;
import org.hibernate.type.descriptor.jdbc.JdbcType;
import org.hibernate.type.descriptor.jdbc.JdbcTypeIndicators;
import org.jspecify.annotations.Nullable;

/**
 * Maps an {@link EncryptedText} to its encrypted bytes. Hibernate finds it as a service, and calls
 * it twice, which a converter's registration would not survive.
 */
public final class EncryptedTextType extends AbstractClassJavaType<EncryptedText>
    implements TypeContributor {
  public EncryptedTextType() {
    super(EncryptedText.class);
  }

  @Override
  public void contribute(TypeContributions types, ServiceRegistry services) {
    types.contributeJavaType(this);
  }

  @Override
  public JdbcType getRecommendedJdbcType(JdbcTypeIndicators indicators) {
    return indicators.getJdbcType(Types.VARBINARY);
  }

  @Override
  public <X> @Nullable X unwrap(
      @Nullable EncryptedText value, Class<X> type, WrapperOptions options) {
    return type.cast(value == null || type != byte[].class ? value : value.toBind());
  }

  @Override
  public <X> @Nullable EncryptedText wrap(@Nullable X value, WrapperOptions options) {
    return value instanceof byte[] stored ? new EncryptedText(stored) : (EncryptedText) value;
  }
}

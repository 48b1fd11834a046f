package io.fenceline.cli.security;

import java.time.Duration;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads a length of time, such as that of a token's life. */
public final class LifetimeConverter implements ITypeConverter<Duration> {
  @Override
  public Duration convert(String text) {
    if (!text.matches("[1-9][0-9]{0,3}[smhd]")) {
      throw new TypeConversionException("give 1 to 9999 and then s, m, h or d, such as 30d");
    }
    return Duration.parse((text.endsWith("d") ? "P" : "PT") + text);
  }
}

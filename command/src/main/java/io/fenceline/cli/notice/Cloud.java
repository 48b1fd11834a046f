package io.fenceline.cli.notice;

import java.net.URI;
import java.util.List;
import java.util.Locale;

/** The platforms whose notices an agent can follow. */
public enum Cloud {
  AWS,
  GOOGLE,
  AZURE;

  /** Where its machines reach its metadata service. */
  public URI usualAddress() {
    return URI.create(
        this == GOOGLE ? "http://metadata.google.internal" : "http://169.254.169.254");
  }

  /** As the command line has it. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }

  List<Source> sources(Metadata metadata) {
    return switch (this) {
      case AWS -> Aws.sources(metadata);
      case GOOGLE -> Google.sources(metadata);
      case AZURE -> List.of(new Azure(metadata));
    };
  }
}

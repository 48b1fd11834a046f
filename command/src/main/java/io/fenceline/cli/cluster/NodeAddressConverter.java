package io.fenceline.cli.cluster;

import com.google.common.net.HostAndPort;
import io.fenceline.api.ClusterFiles;
import io.fenceline.cli.local.Ports;
import io.fenceline.protocol.Identity;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads {@code NAME=HOST[:PORT]}. */
final class NodeAddressConverter implements ITypeConverter<ClusterFiles.Node> {
  static final String LABEL = "NAME=HOST[:PORT]";
  static final String HELP =
      "A log node. It takes three ports from PORT (7401): peers, agents and the API.";

  @Override
  public ClusterFiles.Node convert(String text) {
    String[] parts = text.split("=", 2);
    if (parts.length != 2) {
      throw new TypeConversionException("expected " + LABEL + ", such as n1=10.0.0.1");
    }
    try {
      HostAndPort address = HostAndPort.fromString(parts[1]).withDefaultPort(Ports.USUAL);
      return Ports.node(Identity.checkName(parts[0]), address.getHost(), address.getPort());
    } catch (IllegalArgumentException e) {
      throw new TypeConversionException(String.valueOf(e.getMessage()));
    }
  }
}

package io.fenceline.fhir;

import io.fenceline.client.FencelineClient;
import java.time.Clock;
import java.time.ZoneId;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** Reads one interceptor's writes, in its own time zone or else in the {@link SharedZone}. */
final class WriteReader {
  final FencelineClient client;
  private volatile @Nullable ZoneId zone;

  WriteReader(FencelineClient client) {
    this.client = client;
  }

  void use(ZoneId own) {
    zone = own;
  }

  WriteSet read(Collection<Write> writes, boolean numbered) {
    ZoneId known = zone;
    if (known == null) {
      known = WriteSet.asking(() -> SharedZone.settle(client));
      zone = known;
    }
    return new WriteSet(client, new ConsentReader(Clock.system(known)), writes, numbered);
  }
}

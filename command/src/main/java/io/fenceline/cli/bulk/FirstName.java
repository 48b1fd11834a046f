package io.fenceline.cli.bulk;

import static io.fenceline.client.FencelineClient.await;

import io.fenceline.client.ConsentRecord;
import io.fenceline.client.FencelineClient;
import java.util.List;

/**
 * Finds the records of a file that has been renamed, which stay under the name that it first ran
 * with. The log notes a name for each file, and the first name for each name. No note ever changes.
 */
final class FirstName {
  private static final String FORMAT = "1 ";

  private FirstName() {}

  static String of(FencelineClient client, String identity, String name) {
    String earlier = note(client, identity, name);
    String first = note(client, earlier, earlier);
    if (!earlier.equals(name)) {
      note(client, name, first);
    }
    return first;
  }

  /** Returns the name that is noted for it from now on, which an earlier run may have chosen. */
  private static String note(FencelineClient client, String subject, String name) {
    String key = ConsentRecord.OF_BULK_REVOKES + subject + "/name";
    return write(client, key, 0, name)
        ? name
        : in(await(client.readConsentRecords(List.of(key))).getFirst());
  }

  /** Tells whether the note still had that revision, and so was written. */
  static boolean write(FencelineClient client, String key, long revision, String name) {
    var record = new ConsentRecord(key, revision, FORMAT + name, false);
    return await(client.writeConsentRecords(List.of(record))).getFirst();
  }

  static String in(ConsentRecord note) {
    String noted = note.value();
    if (!noted.startsWith(FORMAT)) {
      throw SentBatches.ofALaterRelease();
    }
    return noted.substring(FORMAT.length());
  }
}

package io.fenceline.log.ledger;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.ExtensionRegistryLite;
import io.fenceline.protocol.pb.Ending;
import io.fenceline.protocol.pb.GrantRow;
import io.fenceline.protocol.pb.PatientRow;
import io.fenceline.protocol.pb.Target;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import java.util.function.IntFunction;

/**
 * The stored form of the two rows that every grant has: its patient's, and its end's. Together they
 * are nearly all of a node's disk. journal/small-rows.md has the sizes.
 *
 * <p>A packed row begins with a zero byte, which no Protocol Buffers message does, so rows of
 * earlier versions are told apart and still read. Only the fields that nearly every row has are
 * packed. Any others follow as a message, so a new field needs no change here.
 */
final class PackedRows {
  static final int FIRST_ENTRY_VERSION = 5;

  private static final byte MARK = 0;

  // Which parts a grant has. Its number and times are differences from the grant's before it.
  private static final int NUMBER = 1;
  private static final int GRANTED_MILLIS = 2;
  private static final int ENDS_SECONDS = 4;
  private static final int OTHERS = 8;

  private static final GrantRow USUAL_OTHERS = GrantRow.newBuilder().setGrantedIn(0).build();
  private static final long MICROS = 1_000_000;
  private static final int UUID_LENGTH = 36;

  private interface Writing {
    void to(CodedOutputStream out) throws IOException;
  }

  private interface Reading<T> {
    T from(CodedInputStream in) throws IOException;
  }

  private PackedRows() {}

  static boolean isPacked(byte[] row) {
    return row.length > 0 && row[0] == MARK;
  }

  /** Takes a row whose scopes are canonical, without its grants, and then those. */
  static byte[] patient(PatientRow.Builder others, List<GrantRow> grants) {
    return write(out -> {
      out.writeMessageNoTag(others.clearCanonical().build());
      GrantRow before = GrantRow.getDefaultInstance();
      for (GrantRow grant : grants) {
        writeGrant(grant, before, out);
        before = grant;
      }
    });
  }

  static PatientRow patient(byte[] stored) {
    return isPacked(stored)
        ? read(stored, PackedRows::readPatient)
        : Rows.parse(PatientRow.parser(), stored);
  }

  /** Whether a patient's row has a grant to an app. It makes no object for any grant. */
  static boolean hasGrantTo(int app, byte[] stored) {
    if (!isPacked(stored)) {
      return patient(stored).getGrantsList().stream().anyMatch(grant -> grant.getApp() == app);
    }
    return read(
        stored,
        in -> {
          for (in.skipRawBytes(in.readUInt32()); !in.isAtEnd(); ) {
            int parts = in.readUInt32();
            in.skipRawBytes(in.readUInt32());
            if (in.readUInt32() == app) {
              return true;
            }
            for (int left = Integer.bitCount(parts & ~OTHERS); left > 0; left--) {
              var _ = in.readRawVarint64();
            }
            in.skipRawBytes((parts & OTHERS) == 0 ? 0 : in.readUInt32());
          }
          return false;
        });
  }

  private static PatientRow readPatient(CodedInputStream in) throws IOException {
    PatientRow.Builder row = PatientRow.newBuilder().setCanonical(true);
    in.readMessage(row, ExtensionRegistryLite.getEmptyRegistry());
    for (GrantRow grant = GrantRow.getDefaultInstance(); !in.isAtEnd(); row.addGrants(grant)) {
      grant = readGrant(grant, in);
    }
    return row.build();
  }

  private static void writeGrant(GrantRow grant, GrantRow before, CodedOutputStream out)
      throws IOException {
    boolean wholeSeconds = grant.getEndsMicros() != 0 && grant.getEndsMicros() % MICROS == 0;
    GrantRow.Builder rest =
        grant.toBuilder().clearScope().clearApp().clearNumber().clearGrantedMillis();
    GrantRow others = (wholeSeconds ? rest.clearEndsMicros() : rest).build();
    int parts =
        (Epochs.hasNumber(grant) ? NUMBER : 0)
            | (grant.getGrantedMillis() != 0 ? GRANTED_MILLIS : 0)
            | (wholeSeconds ? ENDS_SECONDS : 0)
            | (others.equals(USUAL_OTHERS) ? 0 : OTHERS);
    out.writeUInt32NoTag(parts);
    out.writeStringNoTag(grant.getScope());
    out.writeUInt32NoTag(grant.getApp());
    if ((parts & NUMBER) != 0) {
      out.writeSInt32NoTag(grant.getNumber() - before.getNumber());
    }
    if ((parts & GRANTED_MILLIS) != 0) {
      out.writeSInt64NoTag(grant.getGrantedMillis() - before.getGrantedMillis());
    }
    if ((parts & ENDS_SECONDS) != 0) {
      out.writeSInt64NoTag(grant.getEndsMicros() / MICROS - before.getEndsMicros() / MICROS);
    }
    if ((parts & OTHERS) != 0) {
      out.writeMessageNoTag(others);
    }
  }

  private static GrantRow readGrant(GrantRow before, CodedInputStream in) throws IOException {
    int parts = in.readUInt32();
    GrantRow.Builder grant =
        GrantRow.newBuilder().setScope(in.readString()).setApp(in.readUInt32());
    grant.setNumber(
        (parts & NUMBER) != 0 ? before.getNumber() + in.readSInt32() : Epochs.NO_NUMBER);
    if ((parts & GRANTED_MILLIS) != 0) {
      grant.setGrantedMillis(before.getGrantedMillis() + in.readSInt64());
    }
    if ((parts & ENDS_SECONDS) != 0) {
      grant.setEndsMicros((before.getEndsMicros() / MICROS + in.readSInt64()) * MICROS);
    }
    if ((parts & OTHERS) == 0) {
      return grant.setGrantedIn(0).build();
    }
    in.readMessage(grant, ExtensionRegistryLite.getEmptyRegistry());
    return grant.build();
  }

  /** Takes one that has its grant's row. Its time and its grant's number are left to its key. */
  static byte[] ending(Ending ending) {
    GrantRow grant = ending.getRow();
    GrantRow others =
        grant.toBuilder()
            .clearApp()
            .clearNumber()
            .clearEndsMicros()
            .clearGrantedMillis()
            .clearUnrecordedUntil()
            .build();
    String patient = ending.getTarget().getPatient();
    int text = endsInUuid(patient) ? patient.length() - UUID_LENGTH : patient.length();
    return write(out -> {
      out.writeMessageNoTag(others.equals(USUAL_OTHERS) ? GrantRow.getDefaultInstance() : others);
      out.writeStringNoTag(patient.substring(0, text));
      out.writeStringNoTag(ending.getTarget().getScope());
      out.writeUInt32NoTag(grant.getApp());
      if (text < patient.length()) {
        UUID uuid = UUID.fromString(patient.substring(text));
        out.writeFixed64NoTag(uuid.getMostSignificantBits());
        out.writeFixed64NoTag(uuid.getLeastSignificantBits());
      }
    });
  }

  static Ending ending(long micros, int number, byte[] stored, IntFunction<String> appName) {
    if (!isPacked(stored)) {
      return Rows.parse(Ending.parser(), stored);
    }
    return read(
        stored,
        in -> {
          GrantRow.Builder grant = GrantRow.newBuilder().setGrantedIn(0);
          in.readMessage(grant, ExtensionRegistryLite.getEmptyRegistry());
          String text = in.readString();
          Target.Builder target = Target.newBuilder().setScope(in.readString());
          grant.setApp(in.readUInt32()).setNumber(number).setEndsMicros(micros);
          target.setApp(appName.apply(grant.getApp()));
          target.setPatient(
              in.isAtEnd() ? text : text + new UUID(in.readFixed64(), in.readFixed64()));
          return Ending.newBuilder()
              .setTarget(target)
              .setGrant(number)
              .setEndsMicros(micros)
              .setRow(grant)
              .build();
        });
  }

  /** Only in the one form that {@link UUID#toString} gives back. */
  private static boolean endsInUuid(String name) {
    int start = name.length() - UUID_LENGTH;
    for (int i = 0; start >= 0 && i < UUID_LENGTH; i++) {
      char c = name.charAt(start + i);
      boolean dash = i == 8 || i == 13 || i == 18 || i == 23;
      if (dash ? c != '-' : !((c >= '0' && c <= '9') || (c >= 'a' && c <= 'f'))) {
        return false;
      }
    }
    return start >= 0;
  }

  private static byte[] write(Writing writing) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream(128);
    CodedOutputStream out = CodedOutputStream.newInstance(bytes, 128);
    try {
      out.write(MARK);
      writing.to(out);
      out.flush();
    } catch (IOException e) {
      throw new AssertionError("memory cannot fail a write", e);
    }
    return bytes.toByteArray();
  }

  private static <T> T read(byte[] stored, Reading<T> reading) {
    try {
      return reading.from(CodedInputStream.newInstance(stored, 1, stored.length - 1));
    } catch (IOException e) {
      throw new IllegalStateException("a row of the ledger is damaged", e);
    }
  }
}

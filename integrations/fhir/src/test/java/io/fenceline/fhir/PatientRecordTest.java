package io.fenceline.fhir;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Clock;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class PatientRecordTest {
  private static final Instant NOW = Instant.parse("2027-01-01T00:00:00Z");
  private static final String PATIENT_IN_FORMAT_1 =
      "1:eJy1ksFugzAMht/FZ9ggoKnlIdbLpElDHFzijkiQRElKVyHefQ5ttwltp2qCQ2z//u18ygSt0Z508F"
          + "BNkIsilQrdOQZKQvUjk4DFoFh5yXI8kvPK6KjVx2FPDiqRwNFKDBR7RSae0qxMs/wly6rlf+O2a3mCg3"
          + "I+fOmKRbf91vX4d3WeeR1nRhUXwB6qA/ae2JtaJe93Z3Nyg4pQ6gkCuncK0XNNAK3l842Pb40ljq+qx9"
          + "3ekxs5MPrBEcroS1r6ZWyZ88w1GuwVxjLMTQInFTrp8MSA6yZeTSu+5LLRZS43hPMykU/00ZINS/XeLR"
          + "v+1nwnTrQ9quEfkFjTdlCleQKd6ePD2b0+ww1V/TurJhLyGN9onealEJui2IpNM38CcY7XIA==";
  private static final String ID_IN_FORMAT_1 =
      "1:eJx1jssKgCAURP9l1gY3iyC/o1U7wxsEJpK6Ev+9Bz1WwcDAzGGYDK/jwi4GqIxaNqe5tE68QUmB5I"
          + "2ObKAgSXYVtRXVA5G6NELgrjPmZQvx5ZqL6z/O6v+2lCLAqz+OHFMuWSsQUvDszBOUHah9MC8=";

  private final Consent consent =
      new ConsentReader(Clock.fixed(NOW, ZoneOffset.UTC))
          .read(
              new Element(
                  "Consent",
                  Samples.consent(
                      "/meta={'versionId':'2','lastUpdated':'2026-04-01T00:00:00Z'}",
                      "/policyRule={'coding':[{'system':'http://terminology.hl7.org/CodeSystem/v3-ActCode','code':'OPTOUT'}]}")),
              ConsentReader.Envelope.NONE);
  private final PatientRecord known =
      PatientRecord.EMPTY.with(List.of(consent), SourceFacts.NONE, NOW);

  @Test
  void storedRecordsOpenWholeAndALaterFormatIsRefused() {
    assertThat(RecordStore.decode(PATIENT_IN_FORMAT_1, PatientRecord.class)).isEqualTo(known);
    assertThat(RecordStore.decode(ID_IN_FORMAT_1, IdRecord.class))
        .isEqualTo(IdRecord.EMPTY.with(consent));
    assertThatThrownBy(() -> RecordStore.decode("4:", IdRecord.class))
        .hasMessageContaining("later release");
  }

  @Test
  void onlyADeletionFromAPartOfAnExportNeedsTheThirdFormat() {
    Consent deletion = Consent.empty(consent.id(), "", consent.version(), false);
    SourceFacts part =
        new SourceFacts((id, grant) -> false, id -> false, SourceFacts.Source.LACKS_PAGES, false);
    IdRecord deleted = IdRecord.EMPTY.with(deletion, part);
    assertThat(RecordStore.encode(deleted)).startsWith("3:");
    assertThat(RecordStore.decode(RecordStore.encode(deleted), IdRecord.class)).isEqualTo(deleted);
    assertThat(RecordStore.encode(deleted.with(deletion)))
        .isEqualTo(RecordStore.encode(IdRecord.EMPTY.with(deletion)))
        .startsWith("1:");
    assertThat(RecordStore.encode(known.fromAPart(Set.of(consent.id()), true))).startsWith("1:");
  }

  @Test
  void afterARestoreItDeniesButGivesNothingUntilItIsLoadedAgain() {
    PatientRecord restored = known.afterRestore(NOW);
    assertThat(restored.inEffect(NOW)).flatMap(Consent::permits).isEmpty();
    assertThat(restored.inEffect(NOW)).flatMap(Consent::denials).isEqualTo(consent.denials());
    assertThat(restored.with(List.of(consent), SourceFacts.NONE, NOW)).isEqualTo(known);
  }
}

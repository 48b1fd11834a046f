package io.fenceline.fhir;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Clock;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import org.junit.jupiter.api.Test;

class PatientRecordTest {
  private static final Instant NOW = Instant.parse("2027-01-01T00:00:00Z");
  private static final String PATIENT_IN_FORMAT_1 =
      "1:eJy1UMtuwyAQ/Jc9263tRJXKT/TSUywfCGyalWxAQJxGyP/ehSR9RO0pquDA7s7ODJNAWRPQxAAiQd"
          + "utak3Sn3JBGsS3TgVORmLkucv1jD6QNRlrDtMWPYiugoPTMmLe7ZruqW7WddO+No0od8Nrl3GCHfkQP3"
          + "Grgnv+wo3y7+mysB1vZ8oG5AhiJ8eAzI2K9P3sTI5+ohxKnyBK/4Yxc94mIJ3j9zWfoKxDri+ox5dtQD"
          + "9zYc2DR6kzLxodiuy6Zc2f0SxDBUeKe+3lkVPth/wfQ/yzYuMsxjrxVGT4he8KXSzTe60NfG5DTdxQo6"
          + "TpH3JwVu1B1O01kv73TLKtDzPXy2U=";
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
  private final PatientRecord known = PatientRecord.EMPTY.with(List.of(consent), id -> false, NOW);

  @Test
  void storedRecordsOpenWholeAndALaterFormatIsRefused() {
    assertThat(RecordStore.decode(PATIENT_IN_FORMAT_1, PatientRecord.class)).isEqualTo(known);
    assertThat(RecordStore.decode(ID_IN_FORMAT_1, IdRecord.class))
        .isEqualTo(IdRecord.EMPTY.with(consent));
    assertThatThrownBy(() -> RecordStore.decode("2:", IdRecord.class))
        .hasMessageContaining("later release");
  }

  @Test
  void afterARestoreItDeniesButGivesNothingUntilItIsLoadedAgain() {
    PatientRecord restored = known.afterRestore(NOW);
    assertThat(restored.inEffect(NOW)).flatMap(Consent::permits).isEmpty();
    assertThat(restored.inEffect(NOW)).flatMap(Consent::denials).isEqualTo(consent.denials());
    assertThat(restored.with(List.of(consent), id -> false, NOW)).isEqualTo(known);
  }
}

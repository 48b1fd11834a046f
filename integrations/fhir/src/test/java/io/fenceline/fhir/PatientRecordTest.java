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
      "1:eJy1UE1PwzAM/S8+t9B2ExL5E1w4UfXgJR6z1KZRknVMVf87TrYBquA0oeTgj+fn5zeDHm0gGwOoGe"
          + "pmUxpGf04JG1A/KgU4jCzIS1XyiXzg0SasPQ478qCaAo7OYKQ021TNU1lty6p+rSqV/5uMXdsz7NmH+I"
          + "XbZNzzN67Hv7vLInL8OHESgD2oPfaBhJs0m/vZhZz8wMmUdoaI/p1i4lw7gM5JfPMn6NGR5FfU48sukJ"
          + "8kGe2DJzSJl6wJee22lp1ra7BnTG1YugJOHA/G40kMbrt0mmU5Miu67JWBeM4bJaIPTS7m7r0qO3lrf2"
          + "cp6B55+AdL3KgPoMr65k77uz1J1idjSM5d";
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

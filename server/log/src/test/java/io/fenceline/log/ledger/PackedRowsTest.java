package io.fenceline.log.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.protocol.pb.Ending;
import io.fenceline.protocol.pb.GrantRow;
import io.fenceline.protocol.pb.PatientRow;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PackedRowsTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void everyPatientComesBackAsItWasFromEitherForm() {
    for (int i = 0; i < 5_000; i++) {
      PatientRow.Builder others =
          PatientRow.newBuilder().setCanonical(true).setRevokes(oneOf(0, 7));
      if (random.nextInt(4) == 0) {
        others.setEarlyRevokes(true).addHoldsBuilder().setId(9).setCaseReference("case");
      }
      List<GrantRow> grants = Stream.generate(this::anyGrant).limit(random.nextInt(5)).toList();
      PatientRow whole = others.clone().addAllGrants(grants).build();

      assertThat(PackedRows.patient(PackedRows.patient(others, grants))).isEqualTo(whole);
      assertThat(PackedRows.patient(whole.toByteArray())).isEqualTo(whole);
    }
  }

  @Test
  void everyEndKeepsItsTargetAndItsEpoch() {
    for (int i = 0; i < 5_000; i++) {
      String uuid = new UUID(oneOf(0L, random.nextLong()), random.nextLong()).toString();
      String patient =
          oneOf(
              uuid,
              "Patient/" + uuid,
              uuid.toUpperCase(Locale.ROOT),
              uuid + "0",
              uuid.substring(1),
              uuid.replace('-', 'a'),
              "Zo\u00eb");
      GrantRow grant =
          anyGrant().toBuilder().clearScope().clearGrantedRuns().setGrantedIn(oneOf(0, 3)).build();
      Ending.Builder ending =
          Ending.newBuilder()
              .setGrant(grant.getNumber())
              .setEndsMicros(grant.getEndsMicros())
              .setRow(grant);
      ending.getTargetBuilder().setPatient(patient).setApp("app" + grant.getApp()).setScope("labs");

      byte[] packed = PackedRows.ending(ending.build());

      ending.getRowBuilder().clearGrantedMillis().clearUnrecordedUntil();
      assertThat(
              PackedRows.ending(
                  grant.getEndsMicros(), grant.getNumber(), packed, app -> "app" + app))
          .isEqualTo(ending.build());
    }
  }

  private GrantRow anyGrant() {
    GrantRow.Builder grant =
        GrantRow.newBuilder()
            .setApp(oneOf(0, 1_999_999))
            .setScope(oneOf("labs", "caf\u00e9", "s".repeat(4_096)))
            .setNumber(oneOf(0, 1, Epochs.NO_NUMBER, 1_999_999_999))
            .setGrantedMillis(oneOf(0L, 1_800_000_000_123L))
            .setEndsMicros(
                oneOf(
                    0L,
                    1L,
                    1_900_000_000_000_000L,
                    1_900_000_000_000_500L,
                    253_402_300_799_000_000L));
    return switch (random.nextInt(4)) {
      case 0 -> grant.build();
      case 1 ->
          grant
              .setGrantedIn(5)
              .setBase(2)
              .setOffset(-9)
              .addGrantedRuns(4)
              .addGrantedRuns(5)
              .setUnrecordedUntil(1)
              .build();
      default -> grant.setGrantedIn(0).build();
    };
  }

  @SafeVarargs
  private <T> T oneOf(T... values) {
    return values[random.nextInt(values.length)];
  }
}

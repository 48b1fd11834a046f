package io.fenceline.fhir;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.receipt.Target;
import java.time.Clock;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConsentReaderTest {
  private static final Target OBSERVATIONS = new Target("123", "diary", "patient/Observation.read");
  private static final String OPT_OUT =
      "/policyRule={'coding':[{'system':'http://terminology.hl7.org/CodeSystem/v3-ActCode','code':'OPTOUT'}]}";

  private final ConsentReader reader =
      new ConsentReader(
          Clock.fixed(Instant.parse("2027-01-01T00:00:00Z"), ZoneId.of("Asia/Tokyo")));

  @ParameterizedTest
  @CsvSource({
    "2040-12-31, 2040-12-31T15:00:00Z",
    "2040-02, 2040-02-29T15:00:00Z",
    "2040, 2040-12-31T15:00:00Z",
    "2040-06-01T12:00:00.5-04:00, 2040-06-01T16:00:00.5Z",
    "9999-12-31,"
  })
  void aPermitLastsThroughItsEnd(String end, Instant expected) {
    assertThat(read("/provision/period/end='" + end + "'").permits())
        .containsExactly(new Consent.Permit(OBSERVATIONS, expected, ""));
  }

  @ParameterizedTest
  @CsvSource(
      quoteCharacter = '"',
      value = {
        "/status='inactive'",
        "/status='rejected'",
        "/status='entered-in-error'",
        "/provision/period/end='2026-04'"
      })
  void aPermitThatIsOverWithdrawsOnlyItsOwnGrants(String change) {
    Consent consent = read(change, "/meta={'lastUpdated':'2026-06-01T00:00:00Z'}");
    assertThat(consent.permits()).isEmpty();
    assertThat(consent.denials()).isEmpty();
    assertThat(consent.withdrawn()).containsExactly(OBSERVATIONS);
  }

  @Test
  void aDraftOrAnotherKindOfConsentDoesNothing() {
    assertThat(read("/id", "/status='proposed'").identified()).isEmpty();
    assertThat(read("/id", "/scope/coding/0/code='adr'", "/provision/purpose=[{}]").identified())
        .isEmpty();
  }

  @Test
  void aDenialIsAsWideAsItSays() {
    String deny = "/provision/type='deny'";
    assertThat(read(deny, "/provision/period").denials())
        .containsExactly(new Denial("diary", "Observation", List.of()));
    assertThat(read(deny, "/provision/period", "/provision/class").denials())
        .containsExactly(new Denial("diary", "", List.of()));
    assertThat(read(OPT_OUT, "/provision").denials())
        .containsExactly(new Denial("", "", List.of()));
    assertThat(read(deny, "/status='inactive'").denials()).isEmpty();
  }

  @Test
  void anExceptionToDenyingEveryoneIsGrantedAndAllElseIsDenied() {
    Consent nested =
        read(
            "/provision/provision=[{'type':'permit','period':{'end':'2040'}}]",
            "/provision/provision/0/actor=/provision/actor",
            "/provision/provision/0/class=/provision/class",
            "/provision/type='deny'",
            "/provision/period",
            "/provision/actor",
            "/provision/class");
    for (Consent consent : List.of(nested, read(OPT_OUT))) {
      assertThat(consent.permits())
          .containsExactly(
              new Consent.Permit(OBSERVATIONS, Instant.parse("2040-12-31T15:00:00Z"), ""));
      assertThat(consent.denials()).containsExactly(new Denial("", "", List.of(OBSERVATIONS)));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          /resourceType='Patient' | resourceType
          /status | status
          /scope/coding/0/code='research' | scope
          /modifierExtension=[{}] | modifierExtension
          /implicitRules='x' | implicitRules
          /verification=[{'verified':false}] | verification.verified
          /patient/reference='https://elsewhere.example/Patient/123' | patient.reference
          /dateTime='2026-03-01T09:00:00' | dateTime
          /provision | provision
          /provision=[] | provision
          /provision/type | provision.type
          /provision/type='deny' | provision.period
          /provision/purpose=[{}] | provision.purpose
          /provision/securityLabel=[{}] | provision.securityLabel
          /provision/dataPeriod={} | provision.dataPeriod
          /provision/data=[{}] | provision.data
          /provision/code=[{}] | provision.code
          /provision/Class=[{}] | provision.Class
          /provision/class=[] | provision.class
          /provision/class=null | provision.class
          /provision/class/0/system='urn:ietf:bcp:13' | provision.class
          /provision/action=[{'text':'collect'}] | provision.action
          /provision/actor | provision.actor
          /provision/actor/0/modifierExtension=[{}] | provision.actor.modifierExtension
          /provision/actor/0/role/coding/0/code='CST' | provision.actor.role
          /provision/actor/0/reference={'reference':'Group/1'} | provision.actor.reference
          /provision/actor/0/reference={'display':'Diary'} | provision.actor.reference
          /provision/actor/0/reference/type='Group' | provision.actor.reference
          /provision/actor/0/reference/reference='Organization?name=diary' | provision.actor.reference
          /provision/actor/0/reference/reference='https://x.example/Device/1' | provision.actor.reference
          /provision/actor/0/reference/reference='urn:uuid:1' | provision.actor.reference
          /provision/actor/0/reference/reference='#diary' | provision.actor.reference
          /provision/actor/0/reference/reference='Organization/diary/' | provision.actor.reference
          /provision/actor/0/reference/reference='organization/diary' | provision.actor.reference
          /patient/reference='Patient/123?x=1' | patient.reference
          /patient/reference='Patient/123#x' | patient.reference
          /id='a/b' | id
          /meta={'lastUpdated':'2026'} | meta.lastUpdated
          /meta={'tag':[{'code':'SUBSETTED'}]} | meta.tag
          /dateTime='2027-01-02' | dateTime
          /provision/period={'_end':{}} | provision.period._end
          /provision/period/end='' | provision.period.end
          /provision/period/start='2030' | provision.period
          /provision/provision=[{'type':'deny'}] | provision.provision
          /provision/provision=[{'type':'permit','provision':[{}]}] | provision.provision.provision
          """)
  void whatCannotBeRepresentedIsRefusedByName(String change, String element) {
    assertThatThrownBy(() -> read(change))
        .isInstanceOf(UnsupportedConsentException.class)
        .hasMessageStartingWith("Consent." + element + " ");
  }

  @Test
  void aRefusedDenialKeepsARecoveryFromConfirmingWhatItMayCover() {
    ConsentBatch export = new ConsentBatch(Clock.systemUTC(), new Outcome() {});
    export.add("permit", Samples.consent());
    assertThat(export.standing(Instant.now())).singleElement().matches(row -> row.since() != null);
    export.add("denial", Samples.consent("/id='no'", "/provision/type='deny'"));
    assertThat(export.standing(Instant.now())).singleElement().matches(row -> row.since() == null);
  }

  private Consent read(String... changes) {
    return reader.read(
        new Element("Consent", Samples.consent(changes)), ConsentReader.Envelope.NONE);
  }
}
